package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;

/**
 * Answers many ids of one version. The ids of a page wait as one group, and nearby pages share a
 * read, so the cost depends on the pages and not on the ids. Confined to the cache thread.
 *
 * <p>Invariant: every id before {@code nextIndex} is answered or belongs to a pending read. A
 * read's weight is its length in {@link #WEIGHT_UNIT_BYTES}, and no read starts while the pending
 * ones weigh {@code maxWeight}. See journal/cold-batches.md.
 */
final class BatchLoad {
  private static final int WEIGHT_UNIT_BYTES = 64 << 10;

  /** Longer reads would compete with scans for the long buffers of the fetch pool. */
  private static final int MAX_READ_BYTES = 252 << 10;

  /** A read may span this many consecutive pages that no id needs. */
  private static final int MAX_GAP_PAGE_COUNT = 2;

  private static final class PendingRead {
    int weight;
    int pageCount;
  }

  private final CacheController controller;
  private final SegmentVersion version;
  private final int[] ids;
  private final int maxWeight;
  private final Priority priority;
  private final boolean[] members;
  private final CompletableFuture<boolean[]> result;
  private int nextIndex;

  /** The ids before this index have been counted as probes. */
  private int nextCountedIndex;

  private int pendingWeight;
  private boolean isAdvancing;
  private boolean isOpening;
  private boolean hasOpened;

  /** {@code ids} must be in unsigned order. */
  BatchLoad(
      CacheController controller,
      SegmentVersion version,
      int[] ids,
      int maxWeight,
      Priority priority,
      CompletableFuture<boolean[]> result) {
    this.controller = controller;
    this.version = version;
    this.ids = ids;
    this.maxWeight = maxWeight;
    this.priority = priority;
    this.result = result;
    this.members = new boolean[ids.length];
  }

  /** Starts reads up to the weight limit, and completes the result once every id is answered. */
  void startRequests() {
    if (isAdvancing) {
      return;
    }
    isAdvancing = true;
    try {
      while (!result.isDone()
          && !isOpening
          && nextIndex < ids.length
          && pendingWeight < maxWeight) {
        int key = ids[nextIndex] >>> 16;
        CachedVersion cached = controller.index.findCovering(version, key, key);
        if (cached != null) {
          countProbes(cached);
          answerNextPages(cached);
        } else {
          openVersion(key);
        }
      }
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
    isAdvancing = false;
    if (nextIndex == ids.length && pendingWeight == 0) {
      result.complete(members);
    }
  }

  /** The first table covers this reader's partitions. A second one covers all the remaining ids. */
  private void openVersion(int key) {
    int lastKey = hasOpened ? ids[ids.length - 1] >>> 16 : key;
    isOpening = true;
    hasOpened = true;
    controller.openVersion(
        version,
        key,
        lastKey,
        priority,
        result,
        this::countProbes,
        _ -> {
          isOpening = false;
          startRequests();
        });
  }

  /**
   * Counts all the ids that the table covers at once, so that a slow batch is still one burst. The
   * next batch of an ordered campaign starts in the first or the last page, so these are pinned.
   */
  private void countProbes(CachedVersion cached) {
    PageTable table = cached.table;
    boolean isFirstCall = nextCountedIndex == 0;
    while (nextCountedIndex < ids.length) {
      int key = ids[nextCountedIndex] >>> 16;
      int entry = table.findEntry(key);
      int startIndex = nextCountedIndex;
      if (key < table.getFirstKey(entry)) {
        nextCountedIndex = skipKeysBelow(startIndex, table.getFirstKey(entry));
      } else if (table.isPage(entry)) {
        nextCountedIndex = skipKeysBelow(startIndex, table.getLastKey(entry) + 1);
        int idCount = nextCountedIndex - startIndex;
        controller.counter.countProbes(cached, key, idCount, idCount);
        if (startIndex == 0 || nextCountedIndex == ids.length) {
          controller.missWindow.pinPage(table.getOrCreatePage(entry));
        }
      } else {
        break;
      }
    }
    if (isFirstCall) {
      controller.observeMiss(cached);
    }
  }

  /** Handles the page of the next id and the pages that share its read. */
  private void answerNextPages(CachedVersion cached) {
    PageTable table = cached.table;
    int firstEntry = table.findEntry(ids[nextIndex] >>> 16);
    if (ids[nextIndex] >>> 16 < table.getFirstKey(firstEntry)) {
      nextIndex = skipKeysBelow(nextIndex, table.getFirstKey(firstEntry));
      return;
    }
    int lastEntry = findReadEnd(table, firstEntry);
    if (lastEntry > firstEntry) {
      var _ = controller.pageLoader.fetchPages(cached, firstEntry, lastEntry, priority);
    }
    var read = new PendingRead();
    read.weight = Math.ceilDiv(table.getRangeLength(firstEntry, lastEntry), WEIGHT_UNIT_BYTES);
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      int startIndex = skipKeysBelow(nextIndex, table.getFirstKey(entry));
      nextIndex = skipKeysBelow(startIndex, table.getLastKey(entry) + 1);
      if (startIndex < nextIndex) {
        answerPage(cached, entry, startIndex, nextIndex, read);
      }
    }
    pendingWeight += read.pageCount > 0 ? read.weight : 0;
  }

  /** Returns the last page that is worth reading together with {@code firstEntry}. */
  private int findReadEnd(PageTable table, int firstEntry) {
    int lastEntry = firstEntry;
    int index = nextIndex;
    for (int entry = firstEntry;
        entry - lastEntry <= MAX_GAP_PAGE_COUNT + 1
            && table.needsRead(entry)
            && table.getRangeLength(firstEntry, entry) <= MAX_READ_BYTES;
        entry++) {
      index = skipKeysBelow(index, table.getFirstKey(entry));
      if (index < ids.length && ids[index] >>> 16 <= table.getLastKey(entry)) {
        lastEntry = entry;
      }
    }
    return lastEntry;
  }

  /** Returns false if the page's memory has been released. */
  private boolean tryProbePage(CachedPage page, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      byte answer = controller.store.probe(page, ids[i]);
      if (answer == PageStore.NOT_CACHED) {
        return false;
      }
      members[i] = answer == PageStore.PRESENT;
    }
    return true;
  }

  private void answerPage(
      CachedVersion cached, int entry, int startIndex, int endIndex, PendingRead read) {
    CachedPage page = cached.table.getPage(entry);
    if (page != null && page.isCached() && tryProbePage(page, startIndex, endIndex)) {
      return;
    }
    read.pageCount++;
    controller.pageLoader.readPage(
        cached,
        entry,
        priority,
        result,
        (bytes, offset) -> {
          for (int i = startIndex; i < endIndex; i++) {
            members[i] = Page.contains(bytes, offset, ids[i]);
          }
          if (--read.pageCount == 0) {
            pendingWeight -= read.weight;
            startRequests();
          }
        });
  }

  /** Returns the first index from {@code startIndex} whose id has at least {@code key}. */
  private int skipKeysBelow(int startIndex, int key) {
    int index = startIndex;
    while (index < ids.length && ids[index] >>> 16 < key) {
      index++;
    }
    return index;
  }
}
