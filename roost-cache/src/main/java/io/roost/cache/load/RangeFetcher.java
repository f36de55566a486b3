package io.roost.cache.load;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads byte ranges of immutable objects into bounded off-heap buffers. Thread-safe. */
public interface RangeFetcher {
  /** The largest {@code length} of one fetch. */
  int MAX_LENGTH = 2 << 20;

  /** Request classes, most urgent first. */
  enum Priority {
    CHECK,
    BATCH,
    PREFETCH,
    SCAN;

    /** Returns the expected hits of a read for which the caller has no estimate. */
    public double getDefaultHits() {
      return switch (this) {
        case CHECK -> 1;
        case BATCH -> 0.5;
        case PREFETCH -> 0.25;
        case SCAN -> 0;
      };
    }
  }

  /** Verified bytes. Closing returns the buffer to the pool, exactly once. */
  interface FetchedRange extends AutoCloseable {
    /** Returns a range whose first {@link #close} runs {@code releaser}. */
    static FetchedRange of(Supplier<MemorySegment> bytes, Runnable releaser) {
      var isClosed = new AtomicBoolean();
      return new FetchedRange() {
        @Override
        public MemorySegment getBytes() {
          return bytes.get();
        }

        @Override
        public void close() {
          if (!isClosed.getAndSet(true)) {
            releaser.run();
          }
        }
      };
    }

    /** Returns exactly the requested bytes, valid until {@link #close}. */
    MemorySegment getBytes();

    @Override
    void close();
  }

  /**
   * Starts a read without blocking. The future completes on a thread that is not an event loop,
   * unless it is refused at once. Cancelling it drops the request and releases its buffer.
   *
   * <p>It fails with a {@code RoostException}: {@code overloaded} when it cannot start in time,
   * {@code store_unavailable} when retries are exhausted, {@code version_expired} when the object
   * is missing, and {@code corrupt_data} when {@code verifier} throws for repeated reads.
   *
   * @param expectedHits orders the reads that wait
   */
  CompletableFuture<FetchedRange> fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      double expectedHits,
      Consumer<MemorySegment> verifier);

  /** As above, with the priority's default hits. */
  default CompletableFuture<FetchedRange> fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      Consumer<MemorySegment> verifier) {
    return fetch(objectKey, offset, length, priority, priority.getDefaultHits(), verifier);
  }
}
