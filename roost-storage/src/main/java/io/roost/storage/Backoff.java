package io.roost.storage;

import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.function.Supplier;

/** Paces the attempts of one step until the environment's retry timeout. Not thread-safe. */
public final class Backoff {
  /** A process that was paused past its timeout still retries a few times. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private final StorageEnvironment environment;
  private final long deadlineNanos;
  private int failureCount;

  public Backoff(StorageEnvironment environment) {
    this.environment = environment;
    this.deadlineNanos = environment.time().nanoTime() + environment.retryTimeout().toNanos();
  }

  /**
   * Sleeps for a jittered, growing delay. Throws {@code failure} after the timeout of this step or
   * of one nested in it.
   */
  public void sleepOrThrow(StoreException failure) {
    boolean isTimedOut = environment.time().nanoTime() - deadlineNanos >= 0;
    if (failure.areRetriesExhausted() || (++failureCount >= MIN_ATTEMPT_COUNT && isTimedOut)) {
      throw failure.markRetriesExhausted();
    }
    environment.time().sleep(StoreRetrier.computeBackoff(failureCount, environment.random()));
  }

  /**
   * Repeats an idempotent read-modify-write until it succeeds. It must be idempotent because a
   * failed write may have been applied.
   */
  public static <T> T retryConditionalWrite(StorageEnvironment environment, Supplier<T> attempt) {
    Backoff backoff = new Backoff(environment);
    while (true) {
      try {
        return attempt.get();
      } catch (StoreException failure) {
        if (!failure.isTransient()
            && failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
          throw failure;
        }
        // A write that lost every race may succeed later, so it is reported as transient.
        backoff.sleepOrThrow(
            failure.isTransient()
                ? failure
                : new StoreException(StoreException.Kind.CONFLICT, failure.getMessage(), failure));
      }
    }
  }
}
