package io.roost.cache.disk;

import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides what to load and what to evict, by hits per byte. Confined to the filler's thread. */
final class FillPlan {
  /** A replaced version is still served for 2 s, so its files outlast this many listings. */
  static final int MAX_UNLISTED_COUNT = 2;

  /** Bounds the heap. The next listing finds the shares that did not fit. */
  private static final int MAX_CANDIDATE_COUNT = 4096;

  /** An extent displaces only those with less than its rank over this, which limits rewrites. */
  private static final int EVICTION_MARGIN = 2;

  private final ExtentFiles files;
  private final ExtentIndex index;
  private final FillEnvironment environment;
  private final long maxExtentCount;

  /** Incomplete shares in ascending rank. */
  private final NavigableSet<VersionShare> candidates =
      new TreeSet<>(
          Comparator.<VersionShare>comparingDouble(share -> share.rank)
              .thenComparing(share -> share.version.segment())
              .thenComparingLong(share -> share.version.version()));

  /** Extents in ascending rank, or null if ranks have changed since they were sorted. */
  private @Nullable Deque<Extent> evictionOrder;

  FillPlan(ExtentFiles files, FillEnvironment environment, long indexBytes) {
    this.files = files;
    this.environment = environment;
    index = files.index;
    maxExtentCount = indexBytes / Extent.HEAP_BYTES;
  }

  /**
   * Ranks every version in the catalog, and deletes the extents of other objects.
   *
   * @throws io.roost.protocol.RoostException if the catalog cannot be listed
   */
  void rankCatalog() {
    List<SegmentVersion> versions = environment.catalog().apply("");
    candidates.clear();
    evictionOrder = null;
    for (Extent extent : index.getExtents()) {
      extent.unlistedCount++;
      if (extent.isDamaged) {
        files.deleteExtent(extent);
      }
    }
    while (!versions.isEmpty()) {
      versions.forEach(this::rankVersion);
      versions = environment.catalog().apply(versions.getLast().segment());
    }
    for (Extent extent : index.getExtents()) {
      if (extent.unlistedCount > MAX_UNLISTED_COUNT) {
        files.deleteExtent(extent);
      } else if (extent.unlistedCount > 0) {
        extent.rank = 0;
      }
    }
  }

  /** Queues a new version, and makes its predecessors the first to be evicted. */
  void replaceVersion(SegmentVersion version) {
    candidates.removeIf(share -> share.version.segment().equals(version.segment()));
    for (Extent extent : index.getSegmentExtents(version.segment())) {
      extent.rank = 0;
      evictionOrder = null;
    }
    rankVersion(version);
  }

  /** Queues a share again if it has missing pages. */
  void resumeShare(VersionShare share) {
    if (share.hasMissingPages()) {
      candidates.add(share);
    }
  }

  /** Removes and returns the incomplete share with the highest rank. */
  @Nullable VersionShare pollCandidate() {
    return candidates.pollLast();
  }

  int getCandidateCount() {
    return candidates.size();
  }

  void invalidateEvictionOrder() {
    evictionOrder = null;
  }

  /** Evicts extents that rank well below {@code rank}, and returns whether the new ones fit. */
  boolean freeSpace(long diskBytes, int extentCount, float rank) {
    while (index.getUsedBytes() + diskBytes > files.getCapacityBytes()
        || index.getExtentCount() > maxExtentCount - extentCount) {
      if (evictionOrder == null) {
        evictionOrder =
            new ArrayDeque<>(
                index.getExtents().stream()
                    .sorted(Comparator.comparingDouble(extent -> extent.rank))
                    .toList());
      }
      if (evictionOrder.isEmpty() || evictionOrder.getFirst().rank * EVICTION_MARGIN >= rank) {
        return false;
      }
      files.deleteExtent(evictionOrder.removeFirst());
    }
    return true;
  }

  private void rankVersion(SegmentVersion version) {
    var share = new VersionShare(version, environment);
    share.rankExtents(index);
    if (!share.isComplete(index)
        && candidates.add(share)
        && candidates.size() > MAX_CANDIDATE_COUNT) {
      candidates.removeFirst();
    }
  }
}
