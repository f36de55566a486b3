package io.roost.storage.store;

import static software.amazon.awssdk.utils.StringUtils.isNotBlank;

import io.roost.storage.store.StoreException.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Decides what a reply proves, for SDK requests, ranged reads and STS.
 *
 * <p>A status alone proves nothing, because a proxy or a server that is shutting down can send any.
 * A success needs the result that S3 specifies for its operation, and a definite failure needs an
 * S3 error code. Every other reply is {@link Kind#UNAVAILABLE}.
 */
final class S3Replies {
  private static final Set<String> EXPIRED_CREDENTIALS_CODES =
      Set.of("ExpiredToken", "TokenRefreshRequired");
  private static final Set<String> REVOKED_CREDENTIALS_CODES =
      Set.of("InvalidAccessKeyId", "InvalidToken", "SignatureDoesNotMatch");

  /** The request was damaged or delayed on its way, or the service failed. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "BadDigest",
          "XAmzContentSHA256Mismatch",
          "IncompleteBody",
          "RequestTimeout",
          "InternalError",
          "IDPCommunicationError");

  private static final Pattern DIGEST_ETAG = Pattern.compile("\\p{XDigit}{32}");
  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes \\d+-\\d+/(\\d{1,18})");

  /** A 2xx reply without the requested result. */
  private static final class MissingResultException extends SdkClientException {
    private final Kind kind;

    MissingResultException(Kind kind, String message) {
      super(SdkClientException.builder().message(message));
      this.kind = kind;
    }
  }

  private S3Replies() {}

  static Kind classifyFailure(Exception failure) {
    if (failure instanceof MissingResultException missing) {
      return missing.kind;
    }
    if (!(failure instanceof AwsServiceException error)) {
      return Kind.UNAVAILABLE;
    }
    if (error.isThrottlingException() || error.statusCode() == 503) {
      return Kind.THROTTLED;
    }
    String code = getErrorCode(error);
    if (code.isEmpty()
        || error.isClockSkewException()
        || EXPIRED_CREDENTIALS_CODES.contains(code)
        || TRANSIENT_CODES.contains(code)) {
      return Kind.UNAVAILABLE;
    }
    return switch (error.statusCode()) {
      case 301, 400, 401, 403, 405, 411, 413 -> Kind.REJECTED;
      case 404 ->
          switch (code) {
            case "NoSuchKey", "NoSuchUpload" -> Kind.NOT_FOUND;
            case "NoSuchBucket" -> Kind.REJECTED;
            default -> Kind.UNAVAILABLE;
          };
      case 409 -> Kind.CONFLICT;
      case 412 -> Kind.PRECONDITION_FAILED;
      case 416 -> Kind.INVALID_RANGE;
      // This includes an error after a 200, a new bucket's 307, and MinIO's 499 at a shutdown,
      // which it also sends for writes that it applies.
      default -> Kind.UNAVAILABLE;
    };
  }

  /** Returns the kind of a PUT's failure. S3 answers If-Match on a missing key with NoSuchKey. */
  static Kind classifyPutFailure(Kind kind, WriteCondition condition) {
    if (kind != Kind.NOT_FOUND) {
      return kind;
    }
    return condition.expectedEtag() == null ? Kind.UNAVAILABLE : Kind.PRECONDITION_FAILED;
  }

  static boolean isAccessDenied(StoreException failure) {
    return failure.getCause() instanceof AwsServiceException error
        && failure.getKind() == Kind.REJECTED
        && getErrorCode(error).equals("AccessDenied");
  }

  /** Returns the headers of the 304 that caused {@code failure}, if one did. */
  static Optional<SdkHttpResponse> findNotModified(StoreException failure) {
    return failure.getCause() instanceof AwsServiceException error && error.statusCode() == 304
        ? Optional.of(error.awsErrorDetails().sdkHttpResponse())
        : Optional.empty();
  }

  /** A 304 confirms the ETag that it names. Ceph names none, but a proxy has no request id. */
  static boolean confirmsEtag(SdkHttpResponse notModified, String etag) {
    List<String> etags = notModified.matchingHeaders("ETag");
    return etags.isEmpty()
        ? notModified.firstMatchingHeader("x-amz-request-id").isPresent()
        : etags.contains(etag);
  }

  /**
   * Returns {@code reply} if it has its operation's result. The SDK accepts any 2xx, even empty.
   */
  static <T extends S3Response> T checkResult(T reply) {
    SdkHttpResponse http = reply.sdkHttpResponse();
    boolean hasResult =
        switch (reply) {
          case DeleteObjectResponse _, AbortMultipartUploadResponse _ -> http.statusCode() == 204;
          case S3Response _ when http.statusCode() != 200 -> false;
          case GetObjectResponse object -> hasObjectEtag(http) && object.lastModified() != null;
          case PutObjectResponse _, UploadPartResponse _ -> hasObjectEtag(http);
          case CreateMultipartUploadResponse upload -> isNotBlank(upload.uploadId());
          case CompleteMultipartUploadResponse upload -> isNotBlank(upload.eTag());
          case ListObjectsV2Response page ->
              hasContinuation(page.isTruncated(), page.nextContinuationToken())
                  && page.contents().stream().allMatch(S3Replies::isEntryComplete);
          case ListObjectVersionsResponse page ->
              hasContinuation(page.isTruncated(), page.nextKeyMarker());
          case ListMultipartUploadsResponse page ->
              hasContinuation(page.isTruncated(), page.nextUploadIdMarker());
          default -> throw new IllegalArgumentException("no rule for " + reply.getClass());
        };
    if (!hasResult) {
      throw new MissingResultException(
          Kind.UNAVAILABLE,
          "status " + http.statusCode() + " without the ETag or result that S3 specifies");
    }
    return reply;
  }

  /** Fails unless {@code contentRange}, the header of a 2xx reply, names the requested bytes. */
  static void checkRange(@Nullable String contentRange, long offset, long length) {
    String range = offset + "-" + (offset + length - 1);
    if (contentRange != null && contentRange.startsWith("bytes " + range + "/")) {
      return;
    }
    Matcher matcher = CONTENT_RANGE.matcher(String.valueOf(contentRange));
    if (matcher.matches() && Long.parseLong(matcher.group(1)) < offset + length) {
      throw new MissingResultException(Kind.INVALID_RANGE, "it has no byte range " + range);
    }
    throw new MissingResultException(
        Kind.UNAVAILABLE, "the reply has no Content-Range for bytes " + range);
  }

  /** Returns whether the credentials have expired, or were revoked or replaced. */
  static boolean hasExpiredCredentials(Exception failure) {
    return failure instanceof AwsServiceException error
        && (EXPIRED_CREDENTIALS_CODES.contains(getErrorCode(error))
            || REVOKED_CREDENTIALS_CODES.contains(getErrorCode(error)));
  }

  /** A web server's static page, such as a maintenance notice, has an ETag that is no digest. */
  private static boolean hasObjectEtag(SdkHttpResponse http) {
    String etag = http.firstMatchingHeader("ETag").orElse("");
    boolean isHtml = http.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html");
    return isHtml ? DIGEST_ETAG.matcher(etag).find() : isNotBlank(etag.replace("\"", ""));
  }

  /** Returns whether a page of a listing says that it is the last, or where the next one starts. */
  private static boolean hasContinuation(@Nullable Boolean isTruncated, @Nullable String token) {
    return isTruncated != null && (!isTruncated || isNotBlank(token));
  }

  private static boolean isEntryComplete(S3Object entry) {
    return entry.key() != null
        && entry.size() != null
        && entry.eTag() != null
        && entry.lastModified() != null;
  }

  private static String getErrorCode(AwsServiceException error) {
    return error.awsErrorDetails() == null
        ? ""
        : Objects.toString(error.awsErrorDetails().errorCode(), "");
  }
}
