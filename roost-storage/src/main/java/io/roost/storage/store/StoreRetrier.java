package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Repeats idempotent store requests after transient failures. */
public interface StoreRetrier {
  /** Makes one attempt. */
  StoreRetrier NONE = Supplier::get;

  int MAX_CORRUPT_READ_COUNT = 4;

  /** Returns the first successful result of {@code request}, or throws its last failure. */
  <T> T call(Supplier<T> request);

  /** Like {@link #call}, for a request without a result. */
  default void run(Runnable request) {
    call(() -> {
      request.run();
      return true;
    });
  }

  /** Like {@link #call}, and repeats a read whose bytes may have been damaged in transit. */
  default <T> T readVerified(Supplier<T> read) {
    for (int readCount = 1; ; readCount++) {
      try {
        return call(read);
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA || readCount == MAX_CORRUPT_READ_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** As above. {@code read} gets {@code store}, or a view of it that verifies its checksums. */
  default <T> T readVerified(ObjectStore store, Function<ObjectStore, T> read) {
    return readVerified(() -> read.apply(store));
  }

  /** Returns a retrier on the system clock that starts no attempt after {@code timeout}. */
  static StoreRetrier withBackoff(Duration timeout) {
    return new StoreRetrier() {
      @Override
      public <T> T call(Supplier<T> request) {
        long deadline = System.nanoTime() + timeout.toNanos();
        for (int failureCount = 1; ; failureCount++) {
          try {
            return request.get();
          } catch (StoreException failure) {
            Duration backoff = computeBackoff(failureCount, ThreadLocalRandom.current());
            if (!failure.isTransient() || deadline - System.nanoTime() < backoff.toNanos()) {
              throw failure;
            }
            try {
              Thread.sleep(backoff);
            } catch (InterruptedException _) {
              Thread.currentThread().interrupt();
              throw failure;
            }
          }
        }
      }
    };
  }

  /** Returns a jittered delay: 5-20 ms after the first failure, doubling up to 0.25-1 s. */
  static Duration computeBackoff(int failureCount, RandomGenerator random) {
    long limitMillis = Math.min(1000, 10L << Math.min(failureCount, 7));
    return Duration.ofMillis(random.nextLong(limitMillis / 4, limitMillis + 1));
  }
}
