package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import io.roost.storage.ObjectKey;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One requested range and its attempts. Mutable fields are guarded by the scheduler's lock. */
final class Fetch {

  /** The time that a fetch has left if it starts as late as it may. */
  private static final long TRANSFER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The {@link #bufferRequest} of a fetch that is not deferred. */
  static final CompletableFuture<?> NOW = CompletableFuture.allOf();

  /** One GET in flight. Only its thread changes it. */
  static final class Attempt {
    enum Phase {
      SENT,
      WAITING_FOR_BUFFER,
      RECEIVING
    }

    /** Whether it was sent while its fetch was deferred. */
    final boolean isEarly;

    final Thread thread;
    final long sentNanos = System.nanoTime();

    /** {@link #sentNanos} plus the wait for a buffer. */
    volatile long startNanos = sentNanos;

    volatile Phase phase = Phase.SENT;

    Attempt(boolean isEarly, Consumer<Attempt> body) {
      this.isEarly = isEarly;
      this.thread = VirtualThreads.createUnstarted(() -> body.accept(this));
    }
  }

  final String objectKey;
  final long offset;
  final int length;
  final Priority priority;
  final CompletableFuture<?> bufferRequest;
  final StoreReadQueue.Read<Fetch> read;
  final Consumer<MemorySegment> verifier;
  final CompletableFuture<FetchedRange> result = new CompletableFuture<>();
  final List<Attempt> attempts = new ArrayList<>(2);
  int failureCount;

  /** When the backoff after the last failure ends. */
  long retryNanos = System.nanoTime();

  long timeoutStartNanos = retryNanos;

  private int corruptReadCount;
  private @Nullable Throwable lastFailure;

  Fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      double expectedHits,
      CompletableFuture<?> bufferRequest,
      Consumer<MemorySegment> verifier) {
    if (offset < 0 || length < 1 || length > RangeFetcher.MAX_LENGTH) {
      throw new IllegalArgumentException("invalid range: offset " + offset + ", length " + length);
    }
    this.objectKey = objectKey;
    this.offset = offset;
    this.length = length;
    this.priority = priority;
    this.bufferRequest = bufferRequest;
    this.verifier = verifier;
    this.read = new StoreReadQueue.Read<>(this, objectKey, priority, expectedHits);
  }

  long getStartDeadlineNanos() {
    return timeoutStartNanos + read.getStartTimeoutNanos();
  }

  long getDeadlineNanos() {
    return getStartDeadlineNanos() + TRANSFER_TIMEOUT_NANOS;
  }

  boolean hasAttempt(Attempt.Phase phase) {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).phase == phase) {
        return true;
      }
    }
    return false;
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
    } else if (failure instanceof ExecutionException refusal) {
      return RoostException.from(refusal);
    } else {
      code = failure instanceof InterruptedException ? null : ErrorCode.INTERNAL;
    }
    return code == null ? null : createError(code, "failed");
  }

  /** Like {@link #recordFailure}, for a failure of the verifier. */
  @Nullable RoostException recordCorruptRead(Throwable failure) {
    failureCount++;
    lastFailure = failure;
    return ++corruptReadCount < StoreRetrier.MAX_CORRUPT_READ_COUNT
        ? null
        : createError(ErrorCode.CORRUPT_DATA, "failed verification " + corruptReadCount + " times");
  }

  RoostException createTimeoutError() {
    long millis = (getDeadlineNanos() - timeoutStartNanos) / 1_000_000;
    return hasAttempt(Attempt.Phase.WAITING_FOR_BUFFER)
        ? Overload.createRefusal("a store read got no buffer in " + millis + " ms")
        : createError(ErrorCode.STORE_UNAVAILABLE, "timed out after " + millis + " ms");
  }

  /** Callers bypass a reader that gets no response from the store, but not an overloaded one. */
  RoostException createQueueRefusal(boolean isResponseOverdue) {
    if (isResponseOverdue) {
      return createError(ErrorCode.STORE_UNAVAILABLE, "was not sent, since the store answers none");
    }
    long millis = read.getStartTimeoutNanos() / 1_000_000;
    return Overload.createRefusal(
        "a store read gets no connection or share of the request rate in " + millis + " ms");
  }

  private RoostException createError(ErrorCode code, String outcome) {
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
