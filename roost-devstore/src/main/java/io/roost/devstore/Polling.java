package io.roost.devstore;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Lets tests wait for state that another thread or process changes. */
public final class Polling {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private Polling() {}

  /**
   * Evaluates {@code condition} on the calling thread until it is true.
   *
   * @throws AssertionError after 60 s, or if the thread is interrupted
   */
  public static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (Thread.currentThread().isInterrupted()) {
        throw new AssertionError("condition was false when the thread was interrupted");
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("condition was false for " + TIMEOUT.toSeconds() + " s");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
