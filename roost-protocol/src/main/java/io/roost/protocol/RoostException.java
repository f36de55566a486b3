package io.roost.protocol;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable {@link ErrorCode}. */
public class RoostException extends RuntimeException {
  public static final int DEFAULT_RETRY_AFTER_MILLIS = 100;

  private final ErrorCode code;
  private final int retryAfterMillis;
  private final Map<String, Long> versions;

  public RoostException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public RoostException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, message, code.isRetryable() ? DEFAULT_RETRY_AFTER_MILLIS : 0, Map.of(), cause);
  }

  /** Creates an error. A retryable one has no stack trace, so that load shedding stays cheap. */
  public RoostException(
      ErrorCode code,
      String message,
      int retryAfterMillis,
      Map<String, Long> versions,
      @Nullable Throwable cause) {
    super(message, cause, true, !code.isRetryable());
    this.code = code;
    this.retryAfterMillis = retryAfterMillis;
    this.versions = Map.copyOf(versions);
  }

  /** Unwraps the failure of a future. A failure without a code becomes {@code internal}. */
  public static RoostException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    return failure instanceof RoostException error
        ? error
        : new RoostException(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the retry hint, which is positive for every retryable code. */
  public int getRetryAfterMillis() {
    return retryAfterMillis;
  }

  /**
   * Returns the tombstone version of a deleted segment by name, or an empty map. Its tag is {@link
   * TaggedVersion#TOMBSTONE_TAG}.
   */
  public Map<String, Long> getVersions() {
    return versions;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  /** Returns {@code names} without those that this error reports as deleted, or throws this. */
  public List<String> removeDeletedSegments(List<String> names) {
    List<String> remaining =
        names.stream().filter(name -> !getVersions().containsKey(name)).toList();
    if (getCode() != ErrorCode.SEGMENT_NOT_FOUND || remaining.size() == names.size()) {
      throw this;
    }
    return remaining;
  }
}
