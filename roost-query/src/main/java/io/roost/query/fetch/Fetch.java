package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.store.StoreException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One requested range and its attempts. Mutable fields are guarded by the scheduler's lock. */
final class Fetch {
  /** Corruption in transit does not repeat this often, so the stored bytes are corrupt. */
  private static final int MAX_CORRUPT_READ_COUNT = 4;

  final String objectKey;
  final long offset;
  final int length;
  final Priority priority;
  final FetchLimits limits;
  final StoreReadQueue.Read<Fetch> read;
  final Consumer<MemorySegment> verifier;
  final CompletableFuture<FetchedRange> result = new CompletableFuture<>();
  final List<Attempt> attempts = new ArrayList<>(2);
  int failureCount;

  /** Whether a buffer was granted. The fetch or one of its attempts then always owns one. */
  boolean hasBuffer;

  /** When the backoff after the last failure ends. */
  long retryNanos = System.nanoTime();

  private @Nullable MemorySegment idleBuffer;
  private long timeoutStartNanos;
  private int corruptReadCount;
  private @Nullable Throwable lastFailure;

  Fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      double expectedHits,
      Consumer<MemorySegment> verifier) {
    if (offset < 0 || length < 1 || length > RangeFetcher.MAX_LENGTH) {
      throw new IllegalArgumentException("invalid range: offset " + offset + ", length " + length);
    }
    this.objectKey = objectKey;
    this.offset = offset;
    this.length = length;
    this.priority = priority;
    this.limits = FetchLimits.of(priority);
    this.verifier = verifier;
    this.read = new StoreReadQueue.Read<>(this, objectKey, priority, expectedHits);
  }

  void startTimeout(long now) {
    timeoutStartNanos = now;
  }

  /** Returns when this fetch must have started or, once it has a buffer, ended. */
  long getDeadlineNanos() {
    return timeoutStartNanos + getTimeout().toNanos();
  }

  private Duration getTimeout() {
    return hasBuffer ? limits.totalTimeout() : limits.startTimeout();
  }

  /** Keeps {@code buffer} for the next response. Returns false if one is kept already. */
  boolean offerBuffer(MemorySegment buffer) {
    if (idleBuffer != null) {
      return false;
    }
    idleBuffer = buffer;
    attempts.forEach(Attempt::resume);
    return true;
  }

  /** Transfers the kept buffer to the caller, or returns null if there is none. */
  @Nullable MemorySegment takeBuffer() {
    MemorySegment buffer = idleBuffer;
    idleBuffer = null;
    return buffer;
  }

  /** Returns the error that ends this fetch, or null if it should be retried. */
  @Nullable RoostException recordFailure(Throwable failure) {
    failureCount++;
    lastFailure = failure;
    ErrorCode code;
    if (failure instanceof StoreException storeFailure) {
      code =
          switch (storeFailure.getKind()) {
            case NOT_FOUND -> ErrorCode.VERSION_EXPIRED;
            case INVALID_RANGE -> ErrorCode.CORRUPT_DATA;
            default -> storeFailure.isTransient() ? null : ErrorCode.STORE_UNAVAILABLE;
          };
    } else {
      code = ErrorCode.INTERNAL;
    }
    return code == null ? null : createError(code, "failed");
  }

  /** Like {@link #recordFailure}, for a failure of the verifier. */
  @Nullable RoostException recordCorruptRead(Throwable failure) {
    failureCount++;
    lastFailure = failure;
    return ++corruptReadCount < MAX_CORRUPT_READ_COUNT
        ? null
        : createError(ErrorCode.CORRUPT_DATA, "failed verification " + corruptReadCount + " times");
  }

  RoostException createTimeoutError() {
    long millis = getTimeout().toMillis();
    return hasBuffer
        ? createError(ErrorCode.STORE_UNAVAILABLE, "timed out after " + millis + " ms")
        : createError(
            ErrorCode.OVERLOADED,
            "got no buffer, connection or share of the store's request rate in " + millis + " ms");
  }

  RoostException createError(ErrorCode code, String outcome) {
    ObjectKey key = ObjectKey.parse(objectKey).orElse(null);
    if (code == ErrorCode.VERSION_EXPIRED && key != null) {
      String message =
          "%s@%d has expired: the store no longer has its object %s"
              .formatted(key.segment(), key.version(), objectKey);
      return new RoostException(code, message, lastFailure);
    }
    String cause = lastFailure == null ? "" : ": " + lastFailure.getMessage();
    String range = length + " bytes at offset " + offset + " of " + objectKey;
    return new RoostException(code, "the read of " + range + " " + outcome + cause, lastFailure);
  }
}
