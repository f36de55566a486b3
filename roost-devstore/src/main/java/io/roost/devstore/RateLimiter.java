package io.roost.devstore;

import java.util.function.LongSupplier;

/**
 * Token buckets with one second of burst: one for all requests, and one per hash of a key prefix. A
 * bucket is stored as the time at which it will be full again.
 */
final class RateLimiter {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final long[] prefixFullNanos = new long[1 << 16];
  private long totalFullNanos;

  RateLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.startNanos = nanoClock.getAsLong();
  }

  /** Takes a token from both buckets or from neither. A rate of 0 is unlimited. */
  synchronized boolean tryAcquire(String prefix, int totalRate, int prefixRate) {
    long now = nanoClock.getAsLong() - startNanos;
    int index = Math.floorMod(prefix.hashCode(), prefixFullNanos.length);
    long nextTotal = takeToken(totalFullNanos, totalRate, now);
    long nextPrefix = takeToken(prefixFullNanos[index], prefixRate, now);
    if (Math.max(nextTotal, nextPrefix) - now > NANOS_PER_SECOND) {
      return false;
    }
    totalFullNanos = nextTotal;
    prefixFullNanos[index] = nextPrefix;
    return true;
  }

  private static long takeToken(long fullNanos, int rate, long now) {
    return rate == 0 ? now : Math.max(fullNanos, now) + NANOS_PER_SECOND / rate;
  }
}
