package io.roost.cache;

/**
 * The chunk keys of one version that are not prefetched before {@code endTick}. Pages that fail to
 * load stay worth loading, so without this a slow part of the store attracts all prefetch.
 */
record PrefetchBackoff(int firstKey, int lastKey, int endTick) {
  static final PrefetchBackoff NONE = new PrefetchBackoff(0, 0, Integer.MIN_VALUE);
  static final int DURATION_TICKS = 30 * Popularity.TICKS_PER_SECOND;

  PrefetchBackoff addFailure(int failedFirstKey, int failedLastKey, int tick) {
    boolean isActive = tick < endTick;
    return new PrefetchBackoff(
        isActive ? Math.min(firstKey, failedFirstKey) : failedFirstKey,
        isActive ? Math.max(lastKey, failedLastKey) : failedLastKey,
        tick + DURATION_TICKS);
  }

  boolean excludesKey(int key, int tick) {
    return tick < endTick && key >= firstKey && key <= lastKey;
  }
}
