package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import java.util.Objects;
import java.util.Set;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/**
 * Maps the failures of SDK requests, ranged reads and STS to the kinds of {@link StoreException}.
 */
final class S3Failures {
  private static final Set<String> EXPIRED_CREDENTIALS_CODES =
      Set.of("ExpiredToken", "TokenRefreshRequired");

  /** The request was damaged or delayed on its way, or the service failed. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "BadDigest",
          "XAmzContentSHA256Mismatch",
          "IncompleteBody",
          "RequestTimeout",
          "InternalError",
          "IDPCommunicationError");

  private S3Failures() {}

  static Kind classifyFailure(Exception failure) {
    if (!(failure instanceof AwsServiceException error)) {
      return Kind.UNAVAILABLE;
    }
    if (error.isThrottlingException()) {
      return Kind.THROTTLED;
    }
    String code = getErrorCode(error);
    if (error.isClockSkewException()
        || hasExpiredCredentials(error)
        || TRANSIENT_CODES.contains(code)) {
      return Kind.UNAVAILABLE;
    }
    return switch (error.statusCode()) {
      // A multipart completion can fail after its status line. A new bucket redirects for a while.
      case 200, 307, 408 -> Kind.UNAVAILABLE;
      case 404 -> code.equals("NoSuchBucket") ? Kind.REJECTED : Kind.NOT_FOUND;
      case 409 -> Kind.CONFLICT;
      case 412 -> Kind.PRECONDITION_FAILED;
      case 416 -> Kind.INVALID_RANGE;
      case 503 -> Kind.THROTTLED;
      default -> error.statusCode() >= 500 ? Kind.UNAVAILABLE : Kind.REJECTED;
    };
  }

  static boolean hasExpiredCredentials(Exception failure) {
    return failure instanceof AwsServiceException error
        && EXPIRED_CREDENTIALS_CODES.contains(getErrorCode(error));
  }

  private static String getErrorCode(AwsServiceException error) {
    return error.awsErrorDetails() == null
        ? ""
        : Objects.toString(error.awsErrorDetails().errorCode(), "");
  }
}
