package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;

/**
 * Answers many ids of one version. The ids of a page wait as one group, and nearby pages share a
 * read, so the cost depends on the pages and not on the ids. Confined to the cache thread.
 *
 * <p>Invariant: every id before {@code nextIndex} is answered or belongs to a pending request. A
 * request's weight is its length in {@link #WEIGHT_UNIT_BYTES}, and no request starts while the
 * pending ones weigh {@code maxWeight}. See journal/cold-batches.md.
 */
final class BatchLoad {
  private static final int WEIGHT_UNIT_BYTES = 64 << 10;

  /** Longer reads would compete with scans for the long buffers of the fetch pool. */
  private static final int MAX_READ_BYTES = 252 << 10;

  /** A read may span this many consecutive pages that no id needs. */
  private static final int MAX_GAP_PAGE_COUNT = 2;

  private final CacheController controller;
  private final PageStore store;
  private final SegmentVersion version;
  private final int[] ids;
  private final int maxWeight;
  private final boolean[] members;
  private final CompletableFuture<boolean[]> result = new CompletableFuture<>();
  private int nextIndex;
  private int pendingWeight;
  private boolean isAdvancing;
  private boolean isOpening;
  private boolean hasOpened;

  /** {@code ids} must be in unsigned order. */
  BatchLoad(
      CacheController controller,
      PageStore store,
      SegmentVersion version,
      int[] ids,
      int maxWeight) {
    this.controller = controller;
    this.store = store;
    this.version = version;
    this.ids = ids;
    this.maxWeight = maxWeight;
    this.members = new boolean[ids.length];
  }

  /** Starts requests up to the weight limit, and returns the answers in the order of the ids. */
  CompletableFuture<boolean[]> startRequests() {
    isAdvancing = true;
    try {
      while (!result.isDone()
          && !isOpening
          && nextIndex < ids.length
          && pendingWeight < maxWeight) {
        int key = ids[nextIndex] >>> 16;
        CachedVersion cached = controller.index.findCovering(version, key, key);
        if (cached != null) {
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
    return result;
  }

  /** The first table covers the owned partitions. A second one covers all the remaining ids. */
  private void openVersion(int key) {
    int lastKey = hasOpened ? ids[ids.length - 1] >>> 16 : key;
    isOpening = true;
    hasOpened = true;
    awaitRequest(
        1,
        controller.openVersion(
            version,
            key,
            lastKey,
            cached -> {
              answerNextPages(cached);
              isOpening = false;
              return CompletableFuture.completedFuture(true);
            }));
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
      controller.pageLoader.fetchPages(cached, firstEntry, lastEntry, Priority.CHECK);
    }
    awaitRequest(
        Math.ceilDiv(table.getRangeLength(firstEntry, lastEntry), WEIGHT_UNIT_BYTES),
        answerPages(cached, firstEntry, lastEntry));
  }

  /** Returns the last page that is worth reading together with {@code firstEntry}. */
  private int findReadEnd(PageTable table, int firstEntry) {
    int lastEntry = firstEntry;
    int index = nextIndex;
    for (int entry = firstEntry;
        entry - lastEntry <= MAX_GAP_PAGE_COUNT + 1
            && needsRead(table, entry)
            && table.getRangeLength(firstEntry, entry) <= MAX_READ_BYTES;
        entry++) {
      index = skipKeysBelow(index, table.getFirstKey(entry));
      if (index < ids.length && ids[index] >>> 16 <= table.getLastKey(entry)) {
        lastEntry = entry;
      }
    }
    return lastEntry;
  }

  private static boolean needsRead(PageTable table, int entry) {
    CachedPage page = table.getPage(entry);
    return table.isPage(entry) && (page == null || (!page.isCached && page.fetch == null));
  }

  private CompletableFuture<?> answerPages(CachedVersion cached, int firstEntry, int lastEntry) {
    PageTable table = cached.table;
    var pages = new CompletableFuture<?>[lastEntry - firstEntry + 1];
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      int startIndex = skipKeysBelow(nextIndex, table.getFirstKey(entry));
      nextIndex = skipKeysBelow(startIndex, table.getLastKey(entry) + 1);
      pages[entry - firstEntry] =
          startIndex == nextIndex
              ? CompletableFuture.allOf()
              : answerPage(cached, startIndex, nextIndex);
    }
    return CompletableFuture.allOf(pages);
  }

  /** The first id is an ordinary miss. The others count as probes and share its read, if any. */
  private CompletableFuture<?> answerPage(CachedVersion cached, int startIndex, int endIndex) {
    CompletableFuture<?> answered =
        controller.answerMiss(
            cached,
            ids[startIndex],
            (bytes, offset) -> {
              for (int i = startIndex; i < endIndex; i++) {
                members[i] = Page.contains(bytes, offset, ids[i]);
              }
            });
    CachedPage page = cached.table.getOrCreatePage(cached.table.findEntry(ids[startIndex] >>> 16));
    for (int i = startIndex; answered.isDone() && i < endIndex; i++) {
      byte answer = store.probe(page, ids[i]);
      if (answer == SegmentCache.NOT_CACHED) {
        throw new IllegalStateException(
            "page " + (int) page.firstKey + " was evicted during a task");
      }
      members[i] = answer == SegmentCache.PRESENT;
    }
    for (int i = startIndex + 1; i < endIndex; i++) {
      controller.recordHit(cached, page);
    }
    return answered;
  }

  /** Returns the first index from {@code startIndex} whose id has at least {@code key}. */
  private int skipKeysBelow(int startIndex, int key) {
    int index = startIndex;
    while (index < ids.length && ids[index] >>> 16 < key) {
      index++;
    }
    return index;
  }

  private void awaitRequest(int weight, CompletableFuture<?> request) {
    pendingWeight += weight;
    var _ =
        request.whenComplete((_, failure) -> {
          pendingWeight -= weight;
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (!isAdvancing) {
            var _ = startRequests();
          }
        });
  }
}
