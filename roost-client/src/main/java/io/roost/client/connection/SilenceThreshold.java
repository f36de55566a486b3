package io.roost.client.connection;

/**
 * The number of silent timer ticks after which the connections of one event loop bypass a reader.
 * Confined to that event loop.
 *
 * <p>Bypassing a reader that is merely short of CPU time turns its hits into misses elsewhere,
 * which makes further readers silent. So every silence that ends by itself raises the threshold by
 * a fixed factor, and the threshold then decays exponentially. On a network with stalls of any
 * length, that settles at one false positive in about 8 s. A fleet without stalls keeps the
 * minimum. See journal/fleet-scale.md.
 */
final class SilenceThreshold {
  static final int MIN_TICKS = 5;
  static final int MAX_TICKS = 150;
  static final long HALF_LIFE_NANOS = 16_000_000_000L;

  /** Two false positives double the threshold. */
  private static final long NANOS_PER_FALSE_POSITIVE = HALF_LIFE_NANOS / 2;

  private static final long MAX_DECAY_NANOS =
      (long) (HALF_LIFE_NANOS * Math.log((double) MAX_TICKS / MIN_TICKS) / Math.log(2));

  /** The time at which the threshold has decayed to {@link #MIN_TICKS}. */
  private long decayEndNanos;

  SilenceThreshold(long nowNanos) {
    decayEndNanos = nowNanos;
  }

  int getTickCount(long nowNanos) {
    long remainingNanos = getRemainingNanos(nowNanos);
    return remainingNanos == 0
        ? MIN_TICKS
        : (int) Math.round(MIN_TICKS * Math.pow(2, (double) remainingNanos / HALF_LIFE_NANOS));
  }

  /** Records that a reader answered after it had been reported as silent. */
  void recordFalsePositive(long nowNanos) {
    decayEndNanos =
        nowNanos
            + Math.min(getRemainingNanos(nowNanos) + NANOS_PER_FALSE_POSITIVE, MAX_DECAY_NANOS);
  }

  private long getRemainingNanos(long nowNanos) {
    return Math.max(0, decayEndNanos - nowNanos);
  }
}
