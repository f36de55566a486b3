package io.roost.client.rpc;

import java.time.Duration;

/**
 * The instant at which a call and all its attempts fail, on the scale of {@link System#nanoTime}.
 */
public record Deadline(long nanos) {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public long getRemainingNanos(long nowNanos) {
    return nanos - nowNanos;
  }

  public boolean isExpired(long nowNanos) {
    return getRemainingNanos(nowNanos) <= 0;
  }
}
