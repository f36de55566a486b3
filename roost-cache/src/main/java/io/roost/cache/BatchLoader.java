package io.roost.cache;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Plans the reads of all waiting batches together. Confined to the cache thread.
 *
 * <p>A read is planned only when it can be sent. It starts from the next page of the first batch,
 * grows over the nearby pages that any batch needs, and answers them all. So the more batches wait,
 * the fewer reads each one costs. Batches go in the order of arrival, which a small one may advance
 * by the ids that it has less. See journal/decisions/cold-batches.md.
 */
final class BatchLoader {
  /** Slightly more than the store connections of batches. */
  private static final int MAX_PENDING_READS = 136;

  private static final int MAX_PENDING_BYTES = 24 << 20;
  private static final int MAX_READ_BYTES = 1 << 20;

  /**
   * Unneeded bytes within a read. At this length, MAX_PENDING_BYTES and the connections run out
   * together.
   */
  private static final int MAX_GAP_BYTES = 128 << 10;

  private final CacheController controller;
  private final Map<SegmentVersion, List<BatchLoad>> loadsByVersion = new HashMap<>();

  /** The loads that wait only for their turn. */
  private final Queue<BatchLoad> queue =
      new PriorityQueue<>(Comparator.comparingLong(load -> load.tag));

  private long plannedPageCount;
  private int pendingReadCount;
  private int pendingBytes;

  BatchLoader(CacheController controller) {
    this.controller = controller;
  }

  /** Completes {@code result} with the answers for {@code ids}, which are in unsigned order. */
  void startLoad(SegmentVersion version, int[] ids, CompletableFuture<boolean[]> result) {
    var load = new BatchLoad(controller, version, ids, plannedPageCount + ids.length, result);
    loadsByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(load);
    resumeLoad(load);
  }

  /** Continues a load that is new, or whose version has been opened. */
  void resumeLoad(BatchLoad load) {
    if (load.advanceToNextRead() != null) {
      queue.add(load);
      startReads();
    }
  }

  /** No budget covers the ids of a load that has ended. */
  void removeEndedLoads() {
    queue.removeIf(load -> !load.needsReads());
    loadsByVersion.values().forEach(loads -> loads.removeIf(load -> !load.needsReads()));
    loadsByVersion.values().removeIf(List::isEmpty);
  }

  private void startReads() {
    while (pendingReadCount < MAX_PENDING_READS
        && pendingBytes < MAX_PENDING_BYTES
        && !queue.isEmpty()) {
      BatchLoad load = queue.remove();
      CachedVersion cached = load.advanceToNextRead();
      if (cached != null) {
        queue.add(load);
        startRead(cached, cached.table.findEntry(load.getNextKey()));
      }
    }
  }

  private void startRead(CachedVersion cached, int entry) {
    List<BatchLoad> loads = List.copyOf(loadsByVersion.getOrDefault(cached.version, List.of()));
    PageTable table = cached.table;
    int blockLength = controller.pageLoader.getBlockLength(cached);
    int lastEntry = extendRead(table, loads, entry, entry, 1, blockLength);
    int firstEntry = extendRead(table, loads, lastEntry, entry, -1, blockLength);
    int length = table.getRangeLength(firstEntry, lastEntry);
    CompletableFuture<Void> read =
        controller.pageLoader.fetchPages(cached, firstEntry, lastEntry, Priority.BATCH);
    pendingReadCount++;
    pendingBytes += length;
    for (BatchLoad load : loads) {
      plannedPageCount += load.requestPages(cached, firstEntry, lastEntry);
    }
    var _ =
        read.handle((_, _) -> {
          pendingReadCount--;
          pendingBytes -= length;
          startReads();
          return true;
        });
  }

  /**
   * Returns the farthest needed entry from {@code start} in the direction {@code step} that may
   * share a read with {@code oppositeEnd}. While the store limits requests, any gap is worth
   * reading. A read stays within one role, because the pages of another come from a peer.
   */
  private static int extendRead(
      PageTable table,
      List<BatchLoad> loads,
      int oppositeEnd,
      int start,
      int step,
      int blockLength) {
    int end = start;
    int gapBytes = 0;
    for (int entry = start + step;
        entry >= 0
            && gapBytes <= Math.max(MAX_GAP_BYTES, blockLength)
            && table.isPage(entry)
            && !table.isBeingRead(entry)
            && table.getRole(entry) == table.getRole(start)
            && table.getRangeLength(Math.min(entry, oppositeEnd), Math.max(entry, oppositeEnd))
                <= Math.max(MAX_READ_BYTES, blockLength);
        entry += step) {
      if (table.needsRead(entry) && isNeeded(table, entry, loads)) {
        end = entry;
        gapBytes = 0;
      } else {
        gapBytes += table.getLength(entry);
      }
    }
    return end;
  }

  private static boolean isNeeded(PageTable table, int entry, List<BatchLoad> loads) {
    for (BatchLoad load : loads) {
      if (load.needsKeys(table.getFirstKey(entry), table.getLastKey(entry))) {
        return true;
      }
    }
    return false;
  }
}
