package io.roost.cache.load;

import io.roost.cache.policy.CacheClock;

/**
 * The chunk keys of one version that are not prefetched before {@code endTick}. Pages that fail to
 * load stay worth loading, so without this a slow part of the store attracts all prefetch.
 */
record PrefetchBackoff(int firstKey, int lastKey, int endTick) {
  static final int DURATION_TICKS = 30 * CacheClock.TICKS_PER_SECOND;

  PrefetchBackoff mergeLater(PrefetchBackoff later) {
    return new PrefetchBackoff(
        Math.min(firstKey, later.firstKey), Math.max(lastKey, later.lastKey), later.endTick);
  }

  boolean excludesKey(int key) {
    return key >= firstKey && key <= lastKey;
  }
}
