package io.roost.cache.index;

import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.storage.SegmentVersion;
import org.jspecify.annotations.Nullable;

/** The record of one segment version. Other threads than the cache thread only look up pages. */
public final class CachedVersion {
  /** This object, its history, its table's headers, its {@link SegmentVersion} and a map entry. */
  private static final int FIXED_HEAP_BYTES = 440;

  /** An object up to this size is read whole, which spares the second request for 1.5 ms. */
  private static final int MAX_WHOLE_OBJECT_BYTES = 128 << 10;

  public static final int NO_FAILURE = -1;

  public final SegmentVersion version;
  public final VersionHistory history = new VersionHistory();

  /** Omits all pages until the directory has been read. */
  public volatile PageTable table;

  /** The next older cached version of the same segment. */
  public volatile @Nullable CachedVersion older;

  /** The number of readers that share the checks of each page. */
  public float copyCount = 1;

  public boolean isByRange;

  /** The page reads in flight. A version is removed only when there is none. */
  public int pendingReadCount;

  /** The prefetches in flight, of pages or of the directory. */
  public short pendingPrefetchCount;

  /** The last key of the prefetch that ended last, if the store failed that one. */
  public int failedPrefetchKey = NO_FAILURE;

  /** The sum of its pages' pins. */
  public int pinCount;

  public boolean isRemoved;

  /** Whether a prefetch of the directory is in flight. */
  public boolean isOpening;

  /** Whether it is receiving pages through a change set, or has passed them to its successor. */
  public boolean isDerivable;

  /** Whether its change set has been requested. */
  public boolean isDerivationStarted;

  public volatile @Nullable Successor successor;

  /** Whether a newer version exists. */
  public boolean isReplaced;

  /** Whether it was replaced so long ago that only queries that name this version use it. */
  public boolean isRetired;

  /** Whether standby copies have been worth loading, so that the table should list them. */
  public boolean includesStandbyPages;

  /** The probes of batches since the policy last reset this. Any thread adds, without locking. */
  public int newBatchProbeCount;

  /** Whether it is an operand of an announced send. */
  public boolean isAnnounced;

  /** Whether the announcement names this very version, and so keeps it after it is replaced. */
  public boolean isAnnouncedPin;

  /** The announcement's budget covers the replica pages that start below this chunk key. */
  public int announcedKeyCount;

  /** The factor of its hit rates in its pages' ranks, which is below 1 only around a switch. */
  public float rankWeight = 1;

  public int lastProbeTick;
  public int nextRatingTick;

  /** The part of the expected hit rate that falls on cached pages. */
  public float cachedHitRate;

  // Upper bounds of the ranks of what is left to prefetch in each role.
  private short replicaPrefetchRank;
  private short standbyPrefetchRank;

  /** The size that {@link VersionIndex} has charged to the metadata budget. */
  int chargedHeapBytes;

  CachedVersion(SegmentVersion version) {
    this.version = version;
    table = new PageTable(this);
  }

  /** Returns whether one read fetches the object's directory and all its pages. */
  public static boolean isReadWhole(SegmentVersion version) {
    return version.object().length() <= MAX_WHOLE_OBJECT_BYTES;
  }

  /** Returns whether {@code other}, a version of the same segment, names the same object. */
  boolean matches(SegmentVersion other) {
    return version.version() == other.version() && version.nonce() == other.nonce();
  }

  /** Returns this version or the next older one whose directory has been read, if any. */
  public @Nullable CachedVersion findNewestOpened() {
    CachedVersion cached = this;
    while (cached != null && !cached.table.hasDirectory()) {
      cached = cached.older;
    }
    return cached;
  }

  public boolean hasFailedPrefetch() {
    return failedPrefetchKey != NO_FAILURE;
  }

  public int getPrefetchRank(Role role) {
    return role == Role.REPLICA ? replicaPrefetchRank : standbyPrefetchRank;
  }

  public void setPrefetchRank(Role role, int rank) {
    if (role == Role.REPLICA) {
      replicaPrefetchRank = (short) rank;
    } else if (role == Role.STANDBY) {
      standbyPrefetchRank = (short) rank;
    }
  }

  public void raisePrefetchRank(Role role, int rank) {
    setPrefetchRank(role, Math.max(rank, getPrefetchRank(role)));
  }

  /** Orders versions for the metadata budget. A table alone only shortens misses. */
  public double getRetentionValue() {
    return (cachedHitRate + history.hitRate / 16.0) / getHeapBytes();
  }

  int getHeapBytes() {
    Successor next = successor;
    return FIXED_HEAP_BYTES + table.getHeapBytes() + (next == null ? 0 : next.getHeapBytes());
  }
}
