package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageSource;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A reader's cache of verified pages, which keeps those with the most hits per byte. Thread-safe;
 * no method blocks on I/O.
 *
 * <p>A probe takes no lock, allocates nothing and writes only unsynchronized counters. Every change
 * of the content runs on one cache thread, so an event loop never waits for eviction or encoding.
 * {@link #offerPage} and {@link #exportHints} borrow that thread's role by taking its lock, and
 * must not be called from an event loop.
 */
public final class SegmentCache {
  public static final byte ABSENT = 0;
  public static final byte PRESENT = 1;
  public static final byte NOT_CACHED = 2;

  private final Object controllerLock = new Object();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder backgroundLoadCount = new LongAdder();
  private final PageStore store;
  private final Executor cacheThread;
  private final CacheController controller;
  private final VersionIndex index;
  private long lastProbeCount;

  private static final ThreadLocal<@Nullable CachedPage[]> PAGE_BUFFERS =
      ThreadLocal.<@Nullable CachedPage[]>withInitial(() -> new CachedPage[0]);

  public SegmentCache(CacheSettings settings, PageSource pageSource, CacheEnvironment environment) {
    this(
        settings,
        new PageArena(settings.dataBytes()),
        pageSource,
        environment,
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("roost-cache").daemon().factory()));
  }

  /**
   * Creates a cache whose {@code executor} runs tasks in order and never inside {@code execute}.
   */
  public SegmentCache(
      CacheSettings settings,
      PageStore store,
      PageSource pageSource,
      CacheEnvironment environment,
      Executor executor) {
    this.store = store;
    cacheThread =
        task ->
            executor.execute(() -> {
              synchronized (controllerLock) {
                task.run();
              }
            });
    controller = new CacheController(settings, store, pageSource, environment, cacheThread);
    index = controller.index;
  }

  /**
   * Returns {@link #PRESENT}, {@link #ABSENT}, or {@link #NOT_CACHED} if {@link #load} is needed.
   */
  public byte probe(SegmentVersion version, int id) {
    CachedVersion cached = index.findVersion(version);
    CachedPage page = cached == null ? null : cached.table.findPage(id >>> 16);
    if (cached == null || page == null) {
      return NOT_CACHED;
    }
    byte result = page.cardinality == 0 ? ABSENT : store.probe(page, id);
    if (result != NOT_CACHED) {
      hitCount.increment();
      controller.recordHit(cached, page);
    }
    return result;
  }

  /**
   * Sets {@code results[i]} to the {@link #probe} of {@code ids[i]} in {@code versions[i]}. It
   * finds all pages before it reads any, so that the DRAM misses overlap.
   */
  @SuppressWarnings("ReferenceEquality")
  public void probeAll(SegmentVersion[] versions, int[] ids, int count, byte[] results) {
    @Nullable CachedPage[] pages = PAGE_BUFFERS.get();
    if (pages.length < count) {
      pages = new CachedPage[ids.length];
      PAGE_BUFFERS.set(pages);
    }
    for (int start = 0, end; start < count; start = end) {
      CachedVersion cached = index.findVersion(versions[start]);
      // Page records miss the CPU's caches too, so they are found in a short loop of their own.
      for (end = start; end < count && versions[end] == versions[start]; end++) {
        pages[end] = cached == null ? null : cached.table.findPage(ids[end] >>> 16);
      }
      for (int i = start; i < end; i++) {
        CachedPage page = pages[i];
        results[i] = page != null && page.cardinality == 0 ? ABSENT : NOT_CACHED;
        if (cached != null && page != null && page.isCached) {
          controller.recordHit(cached, page);
        } else {
          pages[i] = null;
        }
      }
    }
    store.probeAll(pages, ids, count, results);
    int answeredCount = 0;
    for (int i = 0; i < count; i++) {
      answeredCount += results[i] == NOT_CACHED ? 0 : 1;
    }
    hitCount.add(answeredCount);
  }

  /** Answers a probe that missed. The store read is shared, and no waiter can cancel it. */
  public CompletableFuture<Boolean> load(SegmentVersion version, int id) {
    missCount.increment();
    return submit(() -> controller.answerMiss(version, id));
  }

  /** As {@link #load}, for a page that no check waits for, so it counts no miss. */
  public CompletableFuture<Boolean> loadInBackground(SegmentVersion version, int id) {
    backgroundLoadCount.increment();
    return submit(() -> controller.answerMiss(version, id));
  }

  /**
   * Answers many probes that missed, with one store read for nearby pages.
   *
   * @param sortedIds in unsigned order
   * @param maxReadCount limits the reads in flight, of which a long one counts as several
   */
  public CompletableFuture<boolean[]> loadAll(
      SegmentVersion version, int[] sortedIds, int maxReadCount) {
    missCount.add(sortedIds.length);
    return submit(
        () -> new BatchLoad(controller, store, version, sortedIds, maxReadCount).startRequests());
  }

  /** Loads the pages of a newly published version whose predecessors were worth caching. */
  public void onNewVersion(SegmentVersion version) {
    if (index.findNewest(version.segment()) != null) {
      cacheThread.execute(() -> controller.warmNewVersion(version));
    }
  }

  /** Frees a deleted segment's pages. */
  public void onDelete(String segment) {
    if (index.findNewest(segment) != null) {
      cacheThread.execute(() -> controller.removeSegment(segment));
    }
  }

  /** Returns the directory if it is cached. */
  public @Nullable PageDirectory findDirectory(SegmentVersion version) {
    return controller.directoryLoader.findDirectory(version);
  }

  /** Returns the verified directory, shared and cached. */
  public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    PageDirectory directory = controller.directoryLoader.findDirectory(version);
    return directory != null
        ? CompletableFuture.completedFuture(directory)
        : submit(() -> controller.getDirectory(version));
  }

  /** Returns whether the page whose first chunk key is {@code firstKey} is cached. */
  public boolean hasPage(SegmentVersion version, int firstKey) {
    CachedPage page = index.findPage(version, firstKey);
    return page != null && page.isCached;
  }

  /** Writes a cached page in its stored form, without counting a hit. False if not cached. */
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    CachedPage page = index.findPage(version, firstKey);
    return page != null && store.copyPage(page, destination);
  }

  /** Offers a page that a scan has verified. It is kept only if it displaces nothing. */
  public void offerPage(
      SegmentVersion version, PageDirectory directory, int pageIndex, MemorySegment page) {
    if (controller.queue.getFreeBytes() >= Page.MAX_LENGTH) {
      synchronized (controllerLock) {
        controller.keepScannedPage(version, directory, pageIndex, page);
      }
    }
  }

  /** Describes what is cached in the matching slots, most valuable first, for a handover. */
  public List<WarmHint> exportHints(IntPredicate slots) {
    synchronized (controllerLock) {
      return controller.exportHints(slots);
    }
  }

  /** Loads the hinted range from the store, as far as it is worth more than what is cached. */
  public CompletableFuture<Void> warm(SegmentVersion version, WarmHint hint) {
    return submit(() -> controller.applyHint(version, hint));
  }

  /** Reports that {@link CacheEnvironment#ownsSlot} has changed. */
  public void onPlacementChange() {
    cacheThread.execute(controller::updateOwnedSlots);
  }

  /** Drives aging, eviction order and prefetch. Call it every 100 ms. */
  public void runMaintenance() {
    cacheThread.execute(() -> {
      long probeCount = hitCount.sum() + missCount.sum();
      controller.runMaintenance(probeCount != lastProbeCount);
      lastProbeCount = probeCount;
    });
  }

  public CacheStatistics getStatistics() {
    EvictionQueue queue = controller.queue;
    return new CacheStatistics(
        hitCount.sum(),
        missCount.sum(),
        backgroundLoadCount.sum(),
        queue.getCachedBytes(),
        store.getCapacityBytes(),
        index.getHeapBytes(),
        queue.getPageCount(),
        queue.getEvictionCount(),
        controller.pageLoader.getPrefetchedBytes());
  }

  private <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, cacheThread);
  }
}
