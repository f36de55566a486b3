package io.roost.query.version;

import io.roost.storage.TimeSource;
import java.util.concurrent.TimeUnit;

/**
 * A reading of both clocks. The monotonic clock omits suspension and the wall clock can jump
 * backward, so a timestamp's age is the larger of the two elapsed times.
 */
record Timestamp(long nanos, long millis) {
  /** Older than every limit. */
  static final Timestamp NEVER = new Timestamp(0, Long.MIN_VALUE / 2);

  static Timestamp read(TimeSource time) {
    return new Timestamp(time.nanoTime(), time.currentTimeMillis());
  }

  Timestamp minusMillis(long elapsedMillis) {
    return new Timestamp(nanos - elapsedMillis * 1_000_000, millis - elapsedMillis);
  }

  long getAgeMillis(Timestamp now) {
    return Math.max(TimeUnit.NANOSECONDS.toMillis(now.nanos - nanos), now.millis - millis);
  }

  boolean isYoungerThan(long limitMillis, Timestamp now) {
    return isYoungerThan(limitMillis, now.nanos, now.millis);
  }

  boolean isYoungerThan(long limitMillis, long nowNanos, long nowMillis) {
    return nowNanos - nanos < limitMillis * 1_000_000 && nowMillis - millis < limitMillis;
  }

  /** Orders timestamps by the monotonic clock. */
  boolean isBefore(Timestamp other) {
    return equals(NEVER) || (!other.equals(NEVER) && nanos - other.nanos < 0);
  }

  Timestamp selectLater(Timestamp other) {
    return other.isBefore(this) ? this : other;
  }
}
