package io.roost.cache.disk;

import java.util.IntSummaryStatistics;
import java.util.List;

/** Frees blocks and index entries by rank. Confined to the filler's thread. */
final class DiskSpace {
  /** A run displaces only those with about half its hits per byte, which limits rewrites. */
  private static final int EVICTION_MARGIN = 2;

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

  /** Call it after ranks have changed. */
  void findLowestRank() {
    evictRuns(0, -1);
  }

  /** Evicts runs that rank well below {@code rank}, and returns whether the new blocks fit. */
  boolean freeBlocks(int blockCount, int rank) {
    while (index.lowestRank <= rank - EVICTION_MARGIN) {
      if (hasSpace(blockCount, 0)) {
        return true;
      }
      evictRuns(blockCount, index.lowestRank);
    }
    return hasSpace(blockCount, RESERVED_SHARE);
  }

  private boolean hasSpace(int blockCount, double freeShare) {
    return index.blocks.getUsedCount() + blockCount <= (1 - freeShare) * store.getCapacityBlocks()
        && index.getHeapShare() < 1 - freeShare;
  }

  private void evictRuns(int blockCount, int maxRank) {
    var keptRanks = new IntSummaryStatistics();
    index.forEachObject(object -> {
      for (BlockRun run : object.getRuns()) {
        if (run.rank() <= maxRank && !hasSpace(blockCount, EVICTED_SHARE)) {
          index.replaceRuns(object.getId(), List.of(run), List.of());
        } else {
          keptRanks.accept(run.rank());
        }
      }
    });
    index.lowestRank = keptRanks.getMin();
  }
}
