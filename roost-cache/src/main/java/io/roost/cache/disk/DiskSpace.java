package io.roost.cache.disk;

import java.util.List;
import java.util.function.IntSupplier;

/** Frees blocks and index entries by rank. Confined to the filler's thread. */
final class DiskSpace {
  /** A run displaces only those with under half its hits per byte, which limits rewrites. */
  private static final int EVICTION_MARGIN = 3;

  /** One pass over the index frees this share of the space beyond what is needed. */
  private static final double EVICTED_SHARE = 0.005;

  /** Data that could displace nothing leaves this share free, so that new versions seldom evict. */
  private static final double RESERVED_SHARE = 0.02;

  private final BlockStore store;
  private final DiskIndex index;

  DiskSpace(BlockStore store) {
    this.store = store;
    index = store.index;
  }

  /** Evicts runs that rank well below {@code rank}, and returns whether the new blocks fit. */
  boolean freeBlocks(int blockCount, int rank) {
    while (true) {
      long missingCount =
          (long) index.blocks.getUsedCount() + blockCount - store.getCapacityBlocks();
      double targetCount = Math.max(1, missingCount + EVICTED_SHARE * store.getCapacityBlocks());
      long evictableCount = 0;
      int maxRank = -1;
      while (evictableCount < targetCount && maxRank < rank - EVICTION_MARGIN) {
        evictableCount += index.getBlockCount(++maxRank);
      }
      if (evictableCount == 0) {
        return hasSpace(blockCount, RESERVED_SHARE);
      } else if (hasSpace(blockCount, 0) || evictableCount < missingCount) {
        return hasSpace(blockCount, 0);
      }
      evictRuns(blockCount, maxRank);
    }
  }

  private boolean hasSpace(int blockCount, double freeShare) {
    return index.blocks.getUsedCount() + blockCount <= (1 - freeShare) * store.getCapacityBlocks()
        && index.getHeapShare() < 1 - freeShare;
  }

  /** Evicts all runs below {@code maxRank}, and as many of that rank as the new blocks need. */
  private void evictRuns(int blockCount, int maxRank) {
    IntSupplier evictedRank = () -> hasSpace(blockCount, EVICTED_SHARE) ? maxRank - 1 : maxRank;
    index.forEachObject(
        evictedRank,
        object -> {
          for (BlockRun run : object.getRuns()) {
            if (run.rank() <= evictedRank.getAsInt()) {
              index.replaceRuns(object.getId(), List.of(run), List.of());
            }
          }
        });
  }
}
