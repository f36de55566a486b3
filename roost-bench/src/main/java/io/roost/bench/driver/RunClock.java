package io.roost.bench.driver;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Monotonic time since second 0 of a run, which all drivers derive from one wall-clock time. */
final class RunClock {
  private final long startNanos;

  RunClock(Instant start) {
    startNanos = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
  }

  static int toSecond(long timeNanos) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(timeNanos);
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
