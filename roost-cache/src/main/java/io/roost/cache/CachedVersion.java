package io.roost.cache;

import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import org.jspecify.annotations.Nullable;

/** The cache's record of one segment version. Only {@link #recordHit} runs on any thread. */
final class CachedVersion extends HitHistory {
  /** This object, its table's headers, its {@link SegmentVersion}, the name and the map entry. */
  private static final int FIXED_HEAP_BYTES = 420;

  /** The version's own count stops here, so that a hot version's cache line stays shared. */
  private static final int MAX_HIT_COUNT = 64;

  /** A page's first hits mark a campaign's arrival if this many come in quick succession. */
  private static final int ARRIVAL_HIT_COUNT = 3;

  private static final int MAX_ARRIVAL_GAP_TICKS = 2;

  final SegmentVersion version;
  private final int layout;
  private final CacheEnvironment environment;

  volatile PageTable table;

  /** The next older cached version of the same segment. */
  volatile @Nullable CachedVersion older;

  /** The size that {@link VersionIndex} has charged to the metadata budget. */
  long chargedHeapBytes;

  /** The page reads in flight. A version is removed only when there is none. */
  int pendingReadCount;

  boolean isRemoved;
  boolean isQueuedForPrefetch;
  PrefetchBackoff backoff = PrefetchBackoff.NONE;

  /** Whether a newer version exists, and the tick from which only pinned queries use this one. */
  boolean isReplaced;

  int retirementTick;

  /** The tick since which the pages' counts were collected. */
  int historyStartTick;

  /** The tick of the {@link Popularity} estimate in the next fields. Rates are per tick. */
  int estimateTick;

  /** The hints applied since all pages were last rated. */
  int unratedHintCount;

  float hitRate;
  float cachedHitRate;

  /** The hit rate per stored byte of the pages with fewer than {@link #minOutlierCount} hits. */
  float backgroundRate;

  int minOutlierCount = Integer.MAX_VALUE;

  /** The share of outliers among the probed pages: the chance that a first hit finds another. */
  float outlierShare;

  /** Whether the background has had more hits than loading all of it takes reads. */
  boolean isWorthFilling;

  int surgeStartTick;
  int surgeMissCount;

  /** The object offset up to which this reader has sent read-ahead hints, and since when. */
  int readAheadEndOffset;

  int readAheadTick;

  CachedVersion(SegmentVersion version, PageTable table, CacheEnvironment environment) {
    this.environment = environment;
    this.version = version;
    this.layout = version.getLayout();
    this.table = table;
  }

  /** Returns whether {@code other}, a version of the same segment, names the same object. */
  boolean matches(SegmentVersion other) {
    return version.version() == other.version() && version.nonce() == other.nonce();
  }

  int getSlot(int key) {
    return Partitioning.getSlot(version.segment(), layout, environment.getReaderCount(), key << 16);
  }

  /** Returns the last chunk key of the partition that holds {@code key}. */
  int getPartitionEnd(int key) {
    return key | ((1 << (Partitioning.getShift(layout, environment.getReaderCount()) - 16)) - 1);
  }

  /** Counts a probe. Returns whether it shows that a campaign has just reached the page. */
  boolean recordHit(CachedPage page, int tick) {
    recordHitTime(tick);
    if (hitCount < MAX_HIT_COUNT) {
      hitCount++;
    }
    page.recordHitTime(tick);
    return ++page.hitCount == ARRIVAL_HIT_COUNT
        && page.longestGapTicks <= MAX_ARRIVAL_GAP_TICKS
        && !DirectoryLoader.isReadWhole(version);
  }

  /** Orders versions for the metadata budget. A table alone only shortens misses. */
  double getRetentionValue() {
    return (cachedHitRate + hitRate / 16.0) / getHeapBytes();
  }

  long getHeapBytes() {
    return FIXED_HEAP_BYTES + table.getHeapBytes();
  }
}
