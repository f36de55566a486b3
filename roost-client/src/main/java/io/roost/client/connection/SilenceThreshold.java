package io.roost.client.connection;

import java.util.function.IntSupplier;

/**
 * The number of silent timer ticks after which the connections of one event loop bypass a reader.
 * Confined to that event loop.
 *
 * <p>Bypassing a reader that is merely short of CPU time turns its hits into misses elsewhere,
 * which makes further readers silent. So two silences that end by themselves double the threshold,
 * which then decays exponentially. With stalls of any length, that settles at two false positives
 * per half-life. Every reader is a caller too, so the half-life grows with the fleet. See
 * journal/fleet-scale.md.
 */
final class SilenceThreshold {
  static final int MIN_TICKS = 5;
  static final int MAX_TICKS = 150;

  private static final long HALF_LIFE_NANOS_PER_READER = 100_000_000;
  private static final long MIN_HALF_LIFE_NANOS = 2_000_000_000;
  private static final long MAX_HALF_LIFE_NANOS = 16_000_000_000L;
  private static final double MAX_EXPONENT = Math.log((double) MAX_TICKS / MIN_TICKS) / Math.log(2);

  private final IntSupplier readerCount;

  /** The threshold at {@code updateNanos} is {@code MIN_TICKS} times 2 to this power. */
  private double exponent;

  private long updateNanos;

  SilenceThreshold(IntSupplier readerCount, long nowNanos) {
    this.readerCount = readerCount;
    this.updateNanos = nowNanos;
  }

  int getTickCount(long nowNanos) {
    return (int) Math.round(MIN_TICKS * Math.pow(2, computeExponent(nowNanos)));
  }

  /** Records that a reader answered after it had been reported as silent. */
  void recordFalsePositive(long nowNanos) {
    exponent = Math.min(computeExponent(nowNanos) + 0.5, MAX_EXPONENT);
    updateNanos = nowNanos;
  }

  private double computeExponent(long nowNanos) {
    long halfLifeNanos =
        Math.min(
            Math.max(readerCount.getAsInt() * HALF_LIFE_NANOS_PER_READER, MIN_HALF_LIFE_NANOS),
            MAX_HALF_LIFE_NANOS);
    return Math.max(0, exponent - (double) (nowNanos - updateNanos) / halfLifeNanos);
  }
}
