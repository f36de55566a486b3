package io.roost.client;

import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Limits a client to 20,000 retries per second, plus one for each reply, by postponing them.
 * Without a limit, an overload that lasts for the check timeout multiplies the request rate, and
 * the retries alone then sustain the overload. Replies show that the fleet has recovered, so that
 * the backlog need not time out in the client. Thread-safe.
 */
final class RetryPacer {
  static final long INTERVAL_NANOS = 50_000;

  private long nextPermitNanos;

  /** Whether the permits may reach into the future. Without a backlog, a reply takes no lock. */
  private volatile boolean hasBacklog;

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
    hasBacklog = true;
    return OptionalLong.of(delayNanos);
  }

  /** Frees one permit of the backlog. Permits are not saved for a later overload. */
  void recordReply(LongSupplier nanoClock) {
    if (hasBacklog) {
      releasePermit(nanoClock.getAsLong());
    }
  }

  private synchronized void releasePermit(long nowNanos) {
    nextPermitNanos -= INTERVAL_NANOS;
    hasBacklog = nextPermitNanos - nowNanos > 0;
  }
}
