package io.roost.cache;

import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.PageLoader.Fetch;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the uncached pages that are worth more than the pages they would displace, best first and
 * in large ranges. The same rule fills a cold cache, warms a new version, follows read-ahead
 * reservations and takes over slots. Confined to the cache thread.
 */
final class Prefetcher {
  /** A prefetched page must be worth about 1.7 times its victims, so that noise causes no churn. */
  private static final int RANK_MARGIN = 3;

  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int MAX_PENDING_READS = 96;

  /** A miss reads at most this much on each side of its page, which adds at most 6 ms. */
  private static final int MAX_MISS_EXTENSION_BYTES = 260 << 10;

  /** A walk over part of one version's table. */
  private static final class Job {
    final CachedVersion version;
    final int rank;
    final int lastKey;
    final boolean isHinted;
    final List<CompletableFuture<Void>> reads = new ArrayList<>();
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int nextKey;

    Job(CachedVersion version, int rank, int firstKey, int lastKey, boolean isHinted) {
      this.version = version;
      this.rank = rank;
      this.nextKey = firstKey;
      this.lastKey = lastKey;
      this.isHinted = isHinted;
    }
  }

  private final PriorityQueue<Job> jobs =
      new PriorityQueue<>(Comparator.comparingInt(job -> -job.rank));
  private final Popularity popularity;
  private final EvictionQueue queue;
  private final PageLoader loader;
  private final boolean fillsPopularPages;
  private int pendingBytes;
  private int pendingReadCount;

  Prefetcher(
      CacheSettings settings, Popularity popularity, EvictionQueue queue, PageLoader loader) {
    this.popularity = popularity;
    this.queue = queue;
    this.loader = loader;
    fillsPopularPages = settings.isEnabled(Feature.PREFETCH);
  }

  /** Queues the version if any of its pages is worth loading. */
  void considerVersion(CachedVersion version) {
    PageTable table = version.table;
    int bestRank = -1;
    for (int entry = 0; !version.isQueuedForPrefetch && entry < table.getEntryCount(); entry++) {
      bestRank = Math.max(bestRank, getPrefetchRank(version, table, entry, false));
    }
    if (bestRank >= getMinRank(0)) {
      version.isQueuedForPrefetch = true;
      jobs.add(new Job(version, bestRank, 0, Character.MAX_VALUE, false));
    }
  }

  /** Queues hinted pages. The future completes when each is loaded, declined or has failed. */
  CompletableFuture<Void> considerRange(CachedVersion version, int firstEntry, int lastEntry) {
    PageTable table = version.table;
    var job =
        new Job(
            version,
            popularity.getRank(version, table, firstEntry),
            table.getFirstKey(firstEntry),
            table.getLastKey(lastEntry),
            true);
    jobs.add(job);
    return job.completion;
  }

  /** Reads a missed page, together with the adjacent pages that are worth loading anyway. */
  Fetch fetchMissedPage(CachedVersion version, int entry) {
    int minRank = getMinRank(2 * MAX_MISS_EXTENSION_BYTES);
    return fetchPages(
        version,
        findRunEnd(version, entry, -1, MAX_MISS_EXTENSION_BYTES, minRank, false),
        findRunEnd(version, entry, 1, MAX_MISS_EXTENSION_BYTES, minRank, false),
        Priority.CHECK);
  }

  /** Starts reads until the jobs or the budget for reads in flight run out. */
  void startReads() {
    for (Job job;
        pendingBytes < MAX_PENDING_BYTES
            && pendingReadCount < MAX_PENDING_READS
            && (job = jobs.peek()) != null; ) {
      if (job.version.isRemoved || !startNextRead(job)) {
        finishJob(jobs.remove());
      }
    }
  }

  private boolean startNextRead(Job job) {
    CachedVersion version = job.version;
    PageTable table = version.table;
    int minRank = getMinRank(Math.min(version.version.object().length(), RangeFetcher.MAX_LENGTH));
    for (int entry = table.findEntry(job.nextKey);
        table.getFirstKey(entry) <= job.lastKey;
        entry++) {
      if (getPrefetchRank(version, table, entry, job.isHinted) >= minRank) {
        int lastEntry =
            findRunEnd(version, entry, 1, RangeFetcher.MAX_LENGTH, minRank, job.isHinted);
        int length = table.getRangeLength(entry, lastEntry);
        job.nextKey = table.getLastKey(lastEntry) + 1;
        pendingBytes += length;
        pendingReadCount++;
        job.reads.add(
            fetchPages(version, entry, lastEntry, Priority.PREFETCH)
                .completion
                .whenComplete((_, _) -> {
                  pendingBytes -= length;
                  pendingReadCount--;
                  startReads();
                }));
        return job.nextKey <= job.lastKey;
      }
    }
    return false;
  }

  /** Starts a read. If the store fails it, its keys are excluded from prefetch for a while. */
  private Fetch fetchPages(
      CachedVersion version, int firstEntry, int lastEntry, Priority priority) {
    int firstKey = version.table.getFirstKey(firstEntry);
    int lastKey = version.table.getLastKey(lastEntry);
    Fetch fetch = loader.fetchPages(version, firstEntry, lastEntry, priority);
    var _ =
        fetch.completion.whenComplete((_, failure) -> {
          if (failure != null
              && RoostException.from(failure).getCode() == ErrorCode.STORE_UNAVAILABLE) {
            version.backoff = version.backoff.addFailure(firstKey, lastKey, popularity.tick);
          }
        });
    return fetch;
  }

  private static void finishJob(Job job) {
    job.version.isQueuedForPrefetch &= job.isHinted;
    var _ =
        CompletableFuture.allOf(job.reads.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> job.completion.complete(null));
  }

  /** Returns the farthest entry from {@code start}, in direction {@code step}, for one read. */
  private int findRunEnd(
      CachedVersion version, int start, int step, int maxBytes, int minRank, boolean isHinted) {
    PageTable table = version.table;
    int end = start;
    int length = table.getLength(start);
    while (end + step >= 0
        && length + table.getLength(end + step) <= maxBytes
        && getPrefetchRank(version, table, end + step, isHinted) >= minRank) {
      end += step;
      length += table.getLength(end);
    }
    return end;
  }

  private int getMinRank(int byteCount) {
    // In a small cache, counting all reads in flight would exclude even the hottest pages.
    long displacedBytes =
        Math.min(
            pendingBytes + byteCount + 1L, (queue.getCachedBytes() + queue.getFreeBytes()) / 4);
    return Math.min(queue.findAdmissionRank(displacedBytes) + RANK_MARGIN, EvictionQueue.MAX_RANK);
  }

  /** Returns the page's rank, or -1 if it needs no read or its popularity is unproven. */
  private int getPrefetchRank(CachedVersion version, PageTable table, int entry, boolean isHinted) {
    CachedPage page = table.getPage(entry);
    if (!table.isPage(entry)
        || version.backoff.excludesKey(table.getFirstKey(entry), popularity.tick)
        || (page != null && (page.isCached || page.fetch != null))) {
      return -1;
    }
    boolean isReserved = page != null && page.reservedUntilTick > popularity.tick;
    boolean isProven =
        version.isWorthFilling
            || table.getHitCount(entry) >= version.minOutlierCount
            || (isHinted && page != null);
    boolean isRetiring = version.isReplaced && version.historyStartTick < version.retirementTick;
    return !isRetiring && (isReserved || (isProven && fillsPopularPages))
        ? popularity.getRank(version, table, entry)
        : -1;
  }
}
