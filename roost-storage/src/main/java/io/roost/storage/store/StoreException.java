package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/** A failed store request. Transient kinds have the code {@code store_unavailable}. */
public final class StoreException extends RoostException {
  /** The cause, which tells the caller what is safe to do next. */
  public enum Kind {
    /** The store's error code says that the object or multipart upload does not exist. */
    NOT_FOUND,
    /** The object is shorter than the requested range. */
    INVALID_RANGE,
    /** 412: this attempt was not applied, though an earlier attempt may have been. */
    PRECONDITION_FAILED,
    /** 409: a concurrent conditional write interfered. Transient. */
    CONFLICT,
    /** 503, 429 or a throttling code such as SlowDown. Transient. */
    THROTTLED,
    /**
     * A timeout, I/O error, 5xx, damaged request, outdated signature or reply that proves nothing.
     * Transient; the outcome of a write is unknown.
     */
    UNAVAILABLE,
    /** Bad credentials, a missing bucket or another refusal: this attempt was not applied. */
    REJECTED;

    /** Returns whether repeating the same request may succeed. */
    public boolean isTransient() {
      return this == CONFLICT || this == THROTTLED || this == UNAVAILABLE;
    }
  }

  private final Kind kind;
  private volatile boolean areRetriesExhausted;

  public StoreException(Kind kind, String message) {
    this(kind, message, null);
  }

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(kind.isTransient() ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.INTERNAL, message, cause);
    this.kind = kind;
  }

  /** Tells enclosing retry loops that this failure has already outlasted the retry timeout. */
  public StoreException markRetriesExhausted() {
    areRetriesExhausted = true;
    return this;
  }

  public boolean areRetriesExhausted() {
    return areRetriesExhausted;
  }

  public Kind getKind() {
    return kind;
  }

  public boolean isTransient() {
    return kind.isTransient();
  }

  /** Returns whether the store answered 507, as MinIO does for a full disk. That is transient. */
  public boolean isStorageFull() {
    return getCause() instanceof AwsServiceException error && error.statusCode() == 507;
  }
}
