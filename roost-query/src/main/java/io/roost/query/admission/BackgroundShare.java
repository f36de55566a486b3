package io.roost.query.admission;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The fraction of its full speed at which a reader's background work may run. Thread-safe.
 *
 * <p>The scheduler divides too few cores equally among the threads, and most of those fill caches
 * or collect the garbage of the fills. So the share halves whenever an event loop has stalled, and
 * grows back with time. A lower thread priority would delay safepoints and the holders of locks.
 * See journal/decisions/collapse-after-a-fault.md.
 */
public final class BackgroundShare {
  /** Half of the latency that checks should keep. */
  private static final Duration MAX_STALL = Duration.ofMillis(5);

  /** With 100 samples a second, the share settles where 2% of them exceed {@link #MAX_STALL}. */
  private static final Duration DOUBLING_TIME = Duration.ofMillis(500);

  /** Fills end the misses, so they continue even on a machine that is always busy. */
  private static final int MAX_HALVING_COUNT = 3;

  private final LongSupplier nanoClock;

  /** The instant at which the share reaches 1. */
  private volatile long recoveryNanos;

  public BackgroundShare(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    recoveryNanos = nanoClock.getAsLong();
  }

  /** Records a sample of the time for which an event loop had work, but did not run. */
  public synchronized void recordStall(long stallNanos) {
    if (stallNanos > MAX_STALL.toNanos()) {
      long nowNanos = nanoClock.getAsLong();
      long remainingNanos = Math.max(0, recoveryNanos - nowNanos) + DOUBLING_TIME.toNanos();
      recoveryNanos =
          nowNanos + Math.min(remainingNanos, MAX_HALVING_COUNT * DOUBLING_TIME.toNanos());
    }
  }

  /** Returns how long a background thread must pause after it has worked for {@code busyNanos}. */
  public long getPauseNanos(long busyNanos) {
    return (long) ((double) busyNanos * (1 / getShare() - 1));
  }

  /** Returns a number from 1/8 to 1. */
  public double getShare() {
    long remainingNanos = Math.max(0, recoveryNanos - nanoClock.getAsLong());
    return Math.pow(0.5, (double) remainingNanos / (double) DOUBLING_TIME.toNanos());
  }
}
