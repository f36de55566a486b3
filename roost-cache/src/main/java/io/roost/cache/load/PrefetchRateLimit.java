package io.roost.cache.load;

import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.EvictionQueue;

/**
 * Limits the bytes per tick of prefetches that are not urgent, because bursts of fill traffic delay
 * the checks that share the network. Confined to the cache thread.
 *
 * <p>The limit is four times as high while a cache with free space has no latency to protect, as it
 * gets no probes or misses too many, and after a replaced version has freed its space.
 */
final class PrefetchRateLimit {
  private static final int MIN_BYTES_PER_SECOND = 8 << 20;

  /** The limit allows reading the cache's capacity in at most this time. */
  private static final int MAX_FILL_SECONDS = 300;

  private static final int FAST_FILL_FACTOR = 4;

  /** At about two probes a check, this puts the store's latency near p99. */
  private static final double HIGH_MISS_RATIO = 0.004;

  /** Gives the miss ratio a time constant of 5 s. */
  private static final double DECAY_PER_TICK = 0.98;

  /** A request counts as this many more bytes. */
  private static final int REQUEST_COST_BYTES = 32 << 10;

  private final EvictionQueue queue;
  private final long bytesPerTick;
  private long remainingBytes;
  private long refillBytes;
  private double recentProbeCount;
  private double recentMissCount;

  PrefetchRateLimit(EvictionQueue queue) {
    this.queue = queue;
    bytesPerTick =
        Math.max(MIN_BYTES_PER_SECOND, queue.getCapacityBytes() / MAX_FILL_SECONDS)
            / CacheClock.TICKS_PER_SECOND;
    remainingBytes = bytesPerTick;
  }

  /** Takes the probes and misses of the last tick. */
  void startTick(long probeCount, long missCount) {
    recentProbeCount = DECAY_PER_TICK * recentProbeCount + (double) probeCount;
    recentMissCount = DECAY_PER_TICK * recentMissCount + (double) missCount;
    boolean isFast =
        queue.getFreeBytes() > queue.getCapacityBytes() / 100
            && (refillBytes > 0 || recentMissCount >= HIGH_MISS_RATIO * recentProbeCount);
    long addedBytes = (isFast ? FAST_FILL_FACTOR : 1) * bytesPerTick;
    refillBytes = Math.max(0, refillBytes - addedBytes);
    remainingBytes = Math.min(remainingBytes, 0) + addedBytes;
  }

  void allowRefill(long storedBytes) {
    refillBytes = Math.max(refillBytes, storedBytes);
  }

  boolean allowsRead() {
    return remainingBytes > 0;
  }

  void recordRead(int length) {
    remainingBytes -= length + REQUEST_COST_BYTES;
  }
}
