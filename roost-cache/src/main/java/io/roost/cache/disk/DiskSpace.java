package io.roost.cache.disk;

import java.util.function.IntSupplier;

/** Frees blocks and index entries by rank. Confined to the filler's thread. */
final class DiskSpace {
  /** A run displaces only those with under half its hits per byte, which limits rewrites. */
  private static final int EVICTION_MARGIN = 3;

  /** One pass over the index frees this share of the space beyond what is needed. */
  private static final double EVICTED_SHARE = 0.005;

  /**
   * New data must leave this share free or with runs that it could displace. A new version then
   * needs no eviction, whose victims would be loaded again once its predecessor is freed.
   */
  private static final double RESERVED_SHARE = 0.02;

  private final BlockStore store;
  private final DiskIndex index;

  DiskSpace(BlockStore store) {
    this.store = store;
    index = store.index;
  }

  /** Evicts runs that rank well below {@code rank}, and returns whether the new blocks fit. */
  boolean freeBlocks(int blockCount, int rank) {
    long missingCount = countMissingBlocks(blockCount, RESERVED_SHARE);
    int maxRank = rank - EVICTION_MARGIN;
    if (!hasSpace(blockCount, RESERVED_SHARE) && findEvictedRank(missingCount) > maxRank) {
      return false;
    }
    while (!hasSpace(blockCount, 0)) {
      if (findEvictedRank(1) > maxRank) {
        return false;
      }
      evictRuns(
          blockCount,
          Math.min(maxRank, findEvictedRank(countMissingBlocks(blockCount, EVICTED_SHARE))));
    }
    return true;
  }

  /**
   * Returns the lowest rank up to which the runs have {@code blockCount} blocks, and at least one.
   */
  private int findEvictedRank(long blockCount) {
    int rank = 0;
    for (long remaining = Math.max(1, blockCount); rank < VersionShare.RANK_COUNT; rank++) {
      remaining -= index.getBlockCount(rank);
      if (remaining <= 0) {
        break;
      }
    }
    return rank;
  }

  private long countMissingBlocks(int blockCount, double freeShare) {
    return index.blocks.getUsedCount()
        + blockCount
        - (long) ((1 - freeShare) * store.getCapacityBlocks());
  }

  private boolean hasSpace(int blockCount, double freeShare) {
    return countMissingBlocks(blockCount, freeShare) <= 0 && index.getHeapShare() < 1 - freeShare;
  }

  /** Evicts all runs below {@code maxRank}, and as many of that rank as the new blocks need. */
  private void evictRuns(int blockCount, int maxRank) {
    // The runs of one object are removed together, so their blocks are still counted as used.
    int[] selectedCount = {0};
    IntSupplier evictedRank =
        () -> hasSpace(blockCount - selectedCount[0], EVICTED_SHARE) ? maxRank - 1 : maxRank;
    index.forEachObject(
        evictedRank,
        object -> {
          index.removeRuns(
              object.getId(),
              run -> {
                boolean isEvicted = run.rank() <= evictedRank.getAsInt();
                selectedCount[0] += isEvicted ? run.blockCount() : 0;
                return isEvicted;
              });
          selectedCount[0] = 0;
        });
  }
}
