package io.roost.writer;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounded waits for semaphores. */
public final class Permits {
  private Permits() {}

  /** Acquires {@code count} permits, or fails with {@code overloaded} after {@code timeout}. */
  public static void acquirePermits(
      Semaphore permits, int count, Duration timeout, String resource) {
    try {
      if (!permits.tryAcquire(count, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new RoostException(
            ErrorCode.OVERLOADED,
            "the load waited %d ms for other loads to release %s"
                .formatted(timeout.toMillis(), resource));
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new RoostException(
          ErrorCode.INTERNAL, "the wait for " + resource + " was interrupted", interrupt);
    }
  }
}
