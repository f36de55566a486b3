package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The missed ids of one batch in one version, whose reads the {@link BatchLoader} plans. The ids of
 * a page wait as one group, and are answered from the fetched bytes. Confined to the cache thread.
 */
final class BatchLoad {
  /** Orders the loads. */
  final long tag;

  private final CacheController controller;
  private final SegmentVersion version;
  private final int[] ids;
  private final boolean[] members;
  private final CompletableFuture<boolean[]> result;

  /** The indexes of the ids that are neither answered nor waiting for a read in flight. */
  private final BitSet openIndexes = new BitSet();

  /** The ids before this index have been counted as probes. */
  private int nextCountedIndex;

  private int unansweredCount;
  private boolean hasOpened;

  /** {@code ids} must be in unsigned order. */
  BatchLoad(
      CacheController controller,
      SegmentVersion version,
      int[] ids,
      long tag,
      CompletableFuture<boolean[]> result) {
    this.controller = controller;
    this.version = version;
    this.ids = ids;
    this.tag = tag;
    this.result = result;
    this.members = new boolean[ids.length];
    this.unansweredCount = ids.length;
    openIndexes.set(0, ids.length);
    recordAnswers(0);
  }

  boolean needsReads() {
    return !result.isDone() && !openIndexes.isEmpty();
  }

  boolean needsKeys(int firstKey, int lastKey) {
    int index = findIndex(firstKey);
    return openIndexes.get(index) && ids[index] >>> 16 <= lastKey && !result.isDone();
  }

  int getNextKey() {
    return ids[openIndexes.nextSetBit(0)] >>> 16;
  }

  /**
   * Handles the next ids that need no new read. Returns the version if {@link #getNextKey} then
   * needs one, or null if the load needs no more reads or waits for the version's directory.
   */
  @Nullable CachedVersion advanceToNextRead() {
    try {
      while (needsReads()) {
        int key = getNextKey();
        CachedVersion cached = controller.index.findCovering(version, key, key);
        if (cached == null) {
          openVersion(key);
          return null;
        }
        countProbes(cached);
        int entry = cached.table.findEntry(key);
        if (key < cached.table.getFirstKey(entry)) {
          int startIndex = openIndexes.nextSetBit(0);
          int endIndex = findIndex(key + 1);
          openIndexes.clear(startIndex, endIndex);
          recordAnswers(endIndex - startIndex);
        } else if (cached.table.needsRead(entry)) {
          return cached;
        } else {
          var _ = requestPages(cached, entry, entry);
        }
      }
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
    return null;
  }

  /** Answers the ids of pages that are cached or being read, and returns the number of pages. */
  int requestPages(CachedVersion cached, int firstEntry, int lastEntry) {
    PageTable table = cached.table;
    int pageCount = 0;
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      if (needsKeys(table.getFirstKey(entry), table.getLastKey(entry))) {
        pageCount++;
        requestPage(
            cached,
            entry,
            findIndex(table.getFirstKey(entry)),
            findIndex(table.getLastKey(entry) + 1));
      }
    }
    return pageCount;
  }

  /** The first table covers this reader's partitions. A second one covers all the remaining ids. */
  private void openVersion(int key) {
    int lastKey = hasOpened ? ids[ids.length - 1] >>> 16 : key;
    hasOpened = true;
    controller.openVersion(
        version,
        key,
        lastKey,
        Priority.BATCH,
        result,
        this::countProbes,
        _ -> controller.batchLoader.resumeLoad(this));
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
        nextCountedIndex = findIndex(table.getFirstKey(entry));
      } else if (table.isPage(entry)) {
        nextCountedIndex = findIndex(table.getLastKey(entry) + 1);
        int idCount = nextCountedIndex - startIndex;
        cached.newBatchProbeCount += ids.length > 1 ? idCount : 0;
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

  private void requestPage(CachedVersion cached, int entry, int startIndex, int endIndex) {
    openIndexes.clear(startIndex, endIndex);
    CachedPage page = cached.table.getPage(entry);
    if (page != null && page.isCached() && tryProbePage(page, startIndex, endIndex)) {
      recordAnswers(endIndex - startIndex);
      return;
    }
    controller.pageLoader.readPage(
        cached,
        entry,
        Priority.BATCH,
        result,
        (bytes, offset) -> {
          for (int i = startIndex; i < endIndex; i++) {
            members[i] = Page.contains(bytes, offset, ids[i]);
          }
          recordAnswers(endIndex - startIndex);
        });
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

  private void recordAnswers(int idCount) {
    unansweredCount -= idCount;
    if (unansweredCount == 0) {
      result.complete(members);
    }
  }

  /** Returns the first index whose id has at least {@code key}. */
  private int findIndex(int key) {
    int low = 0;
    for (int high = ids.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ids[middle] >>> 16 < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
