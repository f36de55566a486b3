package io.roost.client;

import java.util.OptionalLong;

/**
 * Limits a client to 20,000 retries per second by postponing them. Without a limit, an overload
 * that lasts for the check timeout multiplies the request rate, and the retries alone then sustain
 * the overload. Thread-safe.
 */
final class RetryPacer {
  static final long INTERVAL_NANOS = 50_000;

  private long nextPermitNanos;

  RetryPacer(long nowNanos) {
    nextPermitNanos = nowNanos;
  }

  /** Returns the extra delay of one retry, or nothing if it would reach {@code maxDelayNanos}. */
  synchronized OptionalLong reserveDelay(long nowNanos, long maxDelayNanos) {
    long delayNanos = Math.max(0, nextPermitNanos - nowNanos);
    if (delayNanos >= maxDelayNanos) {
      return OptionalLong.empty();
    }
    nextPermitNanos = nowNanos + delayNanos + INTERVAL_NANOS;
    return OptionalLong.of(delayNanos);
  }
}
