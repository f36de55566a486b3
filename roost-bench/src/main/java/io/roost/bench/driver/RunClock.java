package io.roost.bench.driver;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.roost.cache.memory.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Monotonic time since second 0 of a run, which all drivers derive from one wall-clock time. */
final class RunClock {
  private static final int PR_SET_TIMERSLACK = 29;
  private static final long TIMER_SLACK_NANOS = 1_000;

  private final long startNanos;

  RunClock(Instant start) {
    startNanos = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
  }

  /** Removes the 50 us by which Linux may extend each sleep of the calling thread. */
  static void reduceTimerSlack() {
    if (Libc.IS_LINUX) {
      var descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG);
      var _ = Libc.callFunction("prctl", descriptor, PR_SET_TIMERSLACK, TIMER_SLACK_NANOS);
    }
  }

  static int toSecond(long timeNanos) {
    return (int) Math.floorDiv(timeNanos, TimeUnit.SECONDS.toNanos(1));
  }

  long getNanos() {
    return System.nanoTime() - startNanos;
  }

  int getSecond() {
    return toSecond(getNanos());
  }

  /** Returns the current time, once that is at least {@code timeNanos}. */
  long sleepUntil(long timeNanos) {
    long now = getNanos();
    while (now < timeNanos) {
      LockSupport.parkNanos(timeNanos - now);
      now = getNanos();
    }
    return now;
  }

  void sleepUntilSecond(int second) {
    sleepUntil(TimeUnit.SECONDS.toNanos(second));
  }
}
