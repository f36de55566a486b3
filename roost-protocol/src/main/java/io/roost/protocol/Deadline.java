package io.roost.protocol;

import java.time.Duration;

/**
 * The instant at which a call and all its attempts fail, on the scale of {@link System#nanoTime}.
 */
public record Deadline(long nanos) {
  /** 73 years, so that differences of instants do not overflow. */
  private static final long UNLIMITED_NANOS = Long.MAX_VALUE / 4;

  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  /** Returns the deadline of work that ends only by its result or by cancellation. */
  public static Deadline createUnlimited(long nowNanos) {
    return new Deadline(nowNanos + UNLIMITED_NANOS);
  }

  public long getRemainingNanos(long nowNanos) {
    return nanos - nowNanos;
  }

  public boolean isExpired(long nowNanos) {
    return getRemainingNanos(nowNanos) <= 0;
  }
}
