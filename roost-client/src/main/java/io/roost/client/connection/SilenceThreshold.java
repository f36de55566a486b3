package io.roost.client.connection;

/**
 * The number of silent timer ticks after which the connections of one event loop bypass a reader.
 * Confined to that event loop.
 *
 * <p>Bypassing a reader that is merely short of CPU time turns its hits into misses elsewhere,
 * which makes further readers silent. So every silence that ends by itself raises the threshold,
 * and the threshold then decays. A fleet without stalls keeps the minimum.
 */
final class SilenceThreshold {
  static final int MIN_TICKS = 5;
  static final int MAX_TICKS = 50;
  static final int TICKS_PER_FALSE_POSITIVE = 2;
  static final long DECAY_NANOS_PER_TICK = 500_000_000;

  /** The time at which the threshold has decayed to {@link #MIN_TICKS}. */
  private long decayEndNanos;

  SilenceThreshold(long nowNanos) {
    decayEndNanos = nowNanos;
  }

  int getTickCount(long nowNanos) {
    return MIN_TICKS
        + (int) ((getRemainingNanos(nowNanos) + DECAY_NANOS_PER_TICK - 1) / DECAY_NANOS_PER_TICK);
  }

  /** Records that a reader answered after it had been reported as silent. */
  void recordFalsePositive(long nowNanos) {
    decayEndNanos =
        nowNanos
            + Math.min(
                getRemainingNanos(nowNanos) + TICKS_PER_FALSE_POSITIVE * DECAY_NANOS_PER_TICK,
                (MAX_TICKS - MIN_TICKS) * DECAY_NANOS_PER_TICK);
  }

  private long getRemainingNanos(long nowNanos) {
    return Math.max(0, decayEndNanos - nowNanos);
  }
}
