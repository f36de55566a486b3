package io.roost.storage.store;

import io.roost.storage.store.StoreException.Kind;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Maps S3's errors to the kinds of {@link StoreException}. */
final class S3Failures {
  private S3Failures() {}

  static Kind classifyFailure(Exception failure) {
    if (!(failure instanceof S3Exception error)) {
      // The SDK has no exception type for missing credentials.
      return String.valueOf(failure.getMessage()).startsWith("Unable to load credentials")
          ? Kind.REJECTED
          : Kind.UNAVAILABLE;
    }
    String code = error.awsErrorDetails() == null ? null : error.awsErrorDetails().errorCode();
    return classifyResponse(error.statusCode(), code);
  }

  static Kind classifyResponse(int status, @Nullable String code) {
    return switch (status) {
      case 404 -> "NoSuchBucket".equals(code) ? Kind.REJECTED : Kind.NOT_FOUND;
      case 408 -> Kind.UNAVAILABLE;
      case 409 -> Kind.CONFLICT;
      case 412 -> Kind.PRECONDITION_FAILED;
      case 416 -> Kind.INVALID_RANGE;
      case 429, 503 -> Kind.THROTTLED;
      default ->
          status >= 500 || "RequestTimeout".equals(code) || "InternalError".equals(code)
              ? Kind.UNAVAILABLE
              : Kind.REJECTED;
    };
  }
}
