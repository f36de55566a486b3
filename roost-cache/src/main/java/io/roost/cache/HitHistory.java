package io.roost.cache;

/**
 * The probes of a page or a version, hits and misses alike. Event loops and the cache thread update
 * the fields without synchronization: a lost update only blurs an estimate.
 */
class HitHistory {
  private static final int MIN_BURST_COUNT = 8;
  private static final int MIN_IDLE_TICKS = 2 * Popularity.TICKS_PER_SECOND;

  /** Poisson arrivals exceed this multiple of their longest recent gap about once in 10,000. */
  private static final int IDLE_GAP_RATIO = 5;

  int hitCount;
  int lastHitTick;

  /** The longest of about the last 16 gaps between ticks with a hit. */
  int longestGapTicks;

  /** Call before counting a hit. */
  final void recordHitTime(int tick) {
    int gapTicks = tick - lastHitTick;
    if (gapTicks != 0) {
      longestGapTicks =
          hitCount == 0 ? 0 : Math.max(gapTicks, longestGapTicks - 1 - (longestGapTicks >> 4));
      lastHitTick = tick;
    }
  }

  /** Returns whether the hits have stopped for much longer than their own rhythm explains. */
  final boolean hasGoneIdle(int tick) {
    return hitCount >= MIN_BURST_COUNT
        && tick - lastHitTick > Math.max(MIN_IDLE_TICKS, IDLE_GAP_RATIO * longestGapTicks);
  }
}
