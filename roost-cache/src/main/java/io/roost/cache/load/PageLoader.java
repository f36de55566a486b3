package io.roost.cache.load;

import static java.util.Objects.requireNonNull;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.PageRanker;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads runs of adjacent pages, offers them to the cache and answers the requests that wait for
 * them. A waiter is answered from the fetched bytes, whether or not the page is cached. Confined to
 * the cache thread.
 *
 * <p>The reads of a surge arrive together, and converting their pages takes several times as long
 * as reading them. So long reads are offered in slices, between which misses are answered. See
 * journal/decisions/replaced-audiences.md.
 */
public final class PageLoader {
  /**
   * A read that is older than this is queued or throttled. A more urgent request does not join it,
   * and it is cancelled if nobody waits for it. A younger read continues, so that callers with
   * timeouts below the store's latency still get their pages cached.
   */
  private static final int MAX_PROMPT_READ_TICKS = 2;

  /** A read is worth the hits of this period, after which a later read could have replaced it. */
  static final int HORIZON_SECONDS = 2;

  /** About what the cache thread can verify, convert and copy. */
  private static final double MAX_BYTES_PER_SECOND = 256 << 20;

  /** Offering these pages to the cache takes under a millisecond. */
  private static final int SLICE_PAGE_COUNT = 4;

  /** Receives a verified page, whose bytes are valid only during the call. */
  public interface PageVisitor {
    void visitPage(MemorySegment source, long offset);
  }

  private record Waiter(
      CachedPage page, Priority priority, CompletableFuture<?> request, PageVisitor visitor) {}

  /** One unfinished read. It refers to no table, since tables are replaced as they grow. */
  private static final class Fetch {
    final PageRequest request;
    final List<CachedPage> pages;
    final int startTick;
    final CompletableFuture<FetchedRange> read;
    final List<Waiter> waiters = new ArrayList<>();
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** Null until the bytes have arrived. */
    @Nullable FetchedRange range;

    int offeredPageCount;
    @Nullable RuntimeException offerFailure;

    Fetch(
        PageRequest request,
        List<CachedPage> pages,
        int startTick,
        CompletableFuture<FetchedRange> read) {
      this.request = request;
      this.pages = pages;
      this.startTick = startTick;
      this.read = read;
    }

    MemorySegment getBytes() {
      return requireNonNull(range).getBytes();
    }
  }

  private final PageSource pageSource;
  private final Executor cacheThread;
  private final CacheClock clock;
  private final PageRanker ranker;
  private final Map<CachedPage, Fetch> fetchesByPage = new HashMap<>();
  private final Set<Fetch> demandFetches = new LinkedHashSet<>();
  private final Set<Fetch> awaitedFetches = new LinkedHashSet<>();

  /** The reads with pages left to offer. One task for the first is queued unless it is empty. */
  private final Queue<Fetch> arrivedFetches = new ArrayDeque<>();

  private LongSupplier nanoClock = () -> 0;
  private ToDoubleFunction<String> rateLimits = _ -> Double.POSITIVE_INFINITY;

  public PageLoader(
      PageSource pageSource, Executor cacheThread, CacheClock clock, PageRanker ranker) {
    this.pageSource = pageSource;
    this.cacheThread = cacheThread;
    this.clock = clock;
    this.ranker = ranker;
  }

  /** Sets the clock that times the cache thread's tasks. By default they take no time. */
  public void setNanoClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public void setRateLimits(ToDoubleFunction<String> rateLimits) {
    this.rateLimits = rateLimits;
  }

  /**
   * Returns the length of the aligned blocks in which the version should be read, a power of two,
   * or 0 unless the store limits requests.
   */
  public int getBlockLength(CachedVersion version) {
    double length = MAX_BYTES_PER_SECOND / rateLimits.applyAsDouble(version.version.getObjectKey());
    return Integer.highestOneBit((int) Math.min(length, RangeFetcher.MAX_LENGTH));
  }

  /** Estimates the cost of a miss of {@code key}. Any thread may call this. */
  public ReadCost getReadCost(@Nullable CachedVersion version, int key) {
    if (version == null) {
      return ReadCost.STORE;
    }
    PageTable table = version.table;
    int entry = table.findEntry(key);
    return table.isPage(entry) && !table.needsRead(entry) ? ReadCost.NONE : ReadCost.STORE;
  }

  private static PageEntry getEntry(PageTable table, int entry) {
    return new PageEntry(
        table.getFirstKey(entry),
        table.getLastKey(entry),
        table.getOffset(entry),
        table.getLength(entry),
        table.getChecksum(entry));
  }

  /** Passes an uncached page to {@code visitor} once it is read, or fails {@code request}. */
  public void readPage(
      CachedVersion version,
      int entry,
      Priority priority,
      CompletableFuture<?> request,
      PageVisitor visitor) {
    CachedPage page = version.table.getOrCreatePage(entry);
    Fetch fetch = fetchesByPage.get(page);
    var waiter = new Waiter(page, priority, request, visitor);
    if (fetch != null && fetch.range != null) {
      answerWaiter(fetch, waiter);
      return;
    }
    if (fetch == null || shouldOvertake(fetch, version, priority)) {
      fetch = startFetch(version, entry, entry, priority);
    }
    fetch.waiters.add(waiter);
    awaitedFetches.add(fetch);
  }

  /** Starts one read of the entries {@code firstEntry..lastEntry} of the version's table. */
  public CompletableFuture<Void> fetchPages(
      CachedVersion version, int firstEntry, int lastEntry, Priority priority) {
    return startFetch(version, firstEntry, lastEntry, priority).completion;
  }

  /** Cancels the reads of batches, and other delayed reads, whose requests have all ended. */
  public void cancelAbandonedReads() {
    // No budget covers an ended request, and its read may continue for another.
    awaitedFetches.forEach(fetch -> fetch.waiters.removeIf(waiter -> waiter.request.isDone()));
    for (Fetch fetch : demandFetches) {
      if ((fetch.request.priority() == Priority.BATCH || isDelayed(fetch))
          && fetch.waiters.stream().allMatch(waiter -> waiter.request.isDone())) {
        fetch.read.cancel(false);
      }
    }
  }

  /** While the store limits requests, a second read starts sooner only with more expected hits. */
  private boolean shouldOvertake(Fetch fetch, CachedVersion version, Priority priority) {
    return priority.compareTo(fetch.request.priority()) < 0
        && isDelayed(fetch)
        && (fetch.request.expectedHits() < priority.getDefaultHits()
            || getBlockLength(version) == 0);
  }

  private boolean isDelayed(Fetch fetch) {
    return clock.getTick() - fetch.startTick > MAX_PROMPT_READ_TICKS;
  }

  private Fetch startFetch(
      CachedVersion version, int firstEntry, int lastEntry, Priority priority) {
    PageTable table = version.table;
    List<PageEntry> entries = new ArrayList<>();
    List<CachedPage> pages = new ArrayList<>();
    double expectedHits = priority.getDefaultHits();
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      expectedHits +=
          table.needsRead(entry) ? HORIZON_SECONDS * ranker.getHitRate(version, entry) : 0;
      CachedPage page = table.getOrCreatePage(entry);
      pages.add(page);
      entries.add(getEntry(table, entry));
    }
    var request = new PageRequest(version.version, entries, priority, expectedHits);
    var fetch = new Fetch(request, pages, clock.getTick(), pageSource.readRange(request));
    version.pendingReadCount++;
    for (CachedPage page : pages) {
      page.pendingReadCount++;
      // A prefetch bridges pages that are being read, and their waiters stay with that read.
      fetchesByPage.merge(page, fetch, (old, _) -> priority == Priority.PREFETCH ? old : fetch);
    }
    if (priority != Priority.PREFETCH) {
      demandFetches.add(fetch);
    }
    var _ =
        fetch.read.whenCompleteAsync(
            (range, failure) -> receiveRange(fetch, range, failure), cacheThread);
    return fetch;
  }

  private void receiveRange(
      Fetch fetch, @Nullable FetchedRange range, @Nullable Throwable failure) {
    demandFetches.remove(fetch);
    awaitedFetches.remove(fetch);
    if (failure != null) {
      fetch.pages.getFirst().version.pendingReadCount--;
      fetch.pages.forEach(page -> releasePage(fetch, page));
      failFetch(fetch, RoostException.from(failure));
      return;
    }
    fetch.range = range;
    boolean isShort = fetch.pages.size() <= SLICE_PAGE_COUNT;
    if (isShort) {
      offerSlice(fetch);
    } else {
      arrivedFetches.add(fetch);
      if (arrivedFetches.size() == 1) {
        scheduleOffers();
      }
    }
    fetch.waiters.forEach(waiter -> answerWaiter(fetch, waiter));
    fetch.waiters.clear();
    if (isShort) {
      finishFetch(fetch);
    }
  }

  private static void answerWaiter(Fetch fetch, Waiter waiter) {
    try {
      waiter.visitor.visitPage(
          fetch.getBytes(), getOffset(fetch, fetch.pages.indexOf(waiter.page)));
    } catch (RuntimeException error) {
      waiter.request.completeExceptionally(error);
    }
  }

  private void scheduleOffers() {
    long queuedNanos = nanoClock.getAsLong();
    cacheThread.execute(() -> offerArrivedPages(nanoClock.getAsLong() - queuedNanos));
  }

  /**
   * Offers slices for as long as other tasks have delayed this one, and at least one. Only cached
   * pages end a flood of misses, so they must get half of a busy thread.
   */
  private void offerArrivedPages(long delayNanos) {
    long endNanos = nanoClock.getAsLong() + delayNanos;
    try {
      do {
        Fetch fetch = arrivedFetches.element();
        offerSlice(fetch);
        if (fetch.offeredPageCount == fetch.pages.size()) {
          finishFetch(arrivedFetches.remove());
        }
      } while (!arrivedFetches.isEmpty() && nanoClock.getAsLong() - endNanos < 0);
    } finally {
      if (!arrivedFetches.isEmpty()) {
        scheduleOffers();
      }
    }
  }

  private void offerSlice(Fetch fetch) {
    int endIndex = Math.min(fetch.pages.size(), fetch.offeredPageCount + SLICE_PAGE_COUNT);
    while (fetch.offeredPageCount < endIndex) {
      int pageIndex = fetch.offeredPageCount++;
      CachedPage page = fetch.pages.get(pageIndex);
      releasePage(fetch, page);
      try {
        ranker.offerPage(page, fetch.getBytes(), getOffset(fetch, pageIndex));
      } catch (RuntimeException error) {
        fetch.offerFailure = error;
      }
    }
  }

  private void releasePage(Fetch fetch, CachedPage page) {
    page.pendingReadCount--;
    fetchesByPage.remove(page, fetch);
  }

  private static void finishFetch(Fetch fetch) {
    fetch.pages.getFirst().version.pendingReadCount--;
    requireNonNull(fetch.range).close();
    if (fetch.offerFailure != null) {
      fetch.completion.completeExceptionally(fetch.offerFailure);
    } else {
      fetch.completion.complete(null);
    }
  }

  private static int getOffset(Fetch fetch, int pageIndex) {
    return fetch.request.pages().get(pageIndex).offset() - fetch.request.getOffset();
  }

  /**
   * A request must not fail because a read of another priority was refused, the read was cancelled
   * or a neighbouring page is corrupt, so its own page is then read again.
   */
  private void failFetch(Fetch fetch, RoostException failure) {
    boolean shouldRetrySinglePage =
        fetch.read.isCancelled()
            || (fetch.pages.size() > 1 && failure.getCode() == ErrorCode.CORRUPT_DATA);
    for (Waiter waiter : fetch.waiters) {
      if (!shouldRetrySinglePage && waiter.priority == fetch.request.priority()) {
        waiter.request.completeExceptionally(failure);
      } else if (!waiter.request.isDone()) {
        CachedVersion version = waiter.page.version;
        readPage(
            version,
            version.table.findEntry(waiter.page.firstKey),
            waiter.priority,
            waiter.request,
            waiter.visitor);
      }
    }
    fetch.completion.completeExceptionally(failure);
  }
}
