package io.roost.cache.load;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.EvictionQueue;
import io.roost.cache.policy.PageRanker;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Loads the pages that are worth more than those they would displace, best first and in large
 * ranges, and the directories of rated versions. This one rule fills a cold cache, loads a new
 * version, takes over partitions and reads ahead. Confined to the cache thread.
 *
 * <p>A page that a check would soon read anyway is loaded at once, and so is a new version. The
 * others are subject to the {@link PrefetchRateLimit}.
 */
public final class Prefetcher {
  /** A prefetched page must be worth about 1.4 times its victims, so that noise causes no churn. */
  private static final int RANK_MARGIN = 2;

  /** The rank of a full page with a hit every 30 s. */
  private static final int MIN_URGENT_RANK = EvictionQueue.getRank(1.0 / 30 / Page.MAX_LENGTH);

  /** A standby copy is as urgent as a replica's page with a sixteenth of its hits. */
  private static final int STANDBY_RANK_DISCOUNT = 16;

  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int MAX_PENDING_READS = 96;
  private static final int MAX_PACED_READ_BYTES = 1 << 20;

  /** The pages on each side of a miss. Together they add at most 9 ms at 90 MB/s. */
  private static final int MAX_EXTENSION_PAGE_COUNT = 12;

  /** The stored size of a page is seldom more than this multiple of its cached size. */
  public static final int MAX_COMPRESSION_RATIO = 4;

  /** A store request is as scarce as this many bytes of bandwidth. */
  private static final int REQUEST_COST_BYTES = 256 << 10;

  /** A job leaves the pages that are this far below its rank to a later job. */
  private static final int JOB_RANK_RANGE = 8;

  /** A pass over the entries of one version that have one role. */
  private static final class Job {
    final JobKey key;
    final int rank;
    final int priority;
    final int lastKey;
    int nextKey;
    int bestSkippedRank;

    Job(JobKey key, int rank, int firstKey, int lastKey) {
      this.key = key;
      this.rank = rank;
      this.nextKey = firstKey;
      this.lastKey = lastKey;
      CachedVersion older = key.version.older;
      boolean precedesSwitch = older != null && !older.isRetired;
      int readRank = getReadRank(key.version, rank);
      priority =
          key.role == Role.STANDBY
              ? readRank - STANDBY_RANK_DISCOUNT
              : Math.max(readRank, precedesSwitch ? MIN_URGENT_RANK : 0);
    }

    /** Lowers a rank by the cost of a request, so that tiny objects do not precede hotter ones. */
    private int getReadRank(CachedVersion version, int pageRank) {
      ObjectDescriptor object = version.version.object();
      double readBytes = Math.min(object.length(), RangeFetcher.MAX_LENGTH);
      boolean isDirectoryRank =
          key.role == Role.REPLICA && PageRanker.needsDirectoryOnly(version, 0);
      double rankedBytes = isDirectoryRank ? object.directoryLength() : readBytes;
      return pageRank
          + EvictionQueue.getRank(rankedBytes / (readBytes + REQUEST_COST_BYTES))
          - EvictionQueue.getRank(1);
    }
  }

  private record JobKey(CachedVersion version, Role role) {}

  private final PriorityQueue<Job> jobs =
      new PriorityQueue<>(Comparator.comparingInt(job -> -job.priority));

  /** The queued jobs that cover a whole version. */
  private final Map<JobKey, Job> jobsByKey = new HashMap<>();

  private final Map<CachedVersion, PrefetchBackoff> backoffs = new HashMap<>();

  /** The keys of {@link #backoffs} for which the store has failed an urgent replica read. */
  private final Set<CachedVersion> urgentFailures = new LinkedHashSet<>();

  private final AtomicLong prefetchedBytes = new AtomicLong();
  private final CacheClock clock;
  private final VersionIndex index;
  private final PageRanker ranker;
  private final EvictionQueue queue;
  private final PageLoader loader;
  private final Function<CachedVersion, CompletableFuture<?>> openVersion;
  private final PrefetchRateLimit rateLimit;
  private int pendingBytes;
  private int pendingReadCount;

  /** Set by a refused read until the next tick. */
  private boolean isPaused;

  private boolean isStartingReads;

  /** {@code openVersion} adds the pages in which this reader has a role to a version's table. */
  public Prefetcher(
      CacheClock clock,
      VersionIndex index,
      PageRanker ranker,
      EvictionQueue queue,
      PageLoader loader,
      Function<CachedVersion, CompletableFuture<?>> openVersion) {
    this.clock = clock;
    this.index = index;
    this.ranker = ranker;
    this.queue = queue;
    this.loader = loader;
    this.openVersion = openVersion;
    rateLimit = new PrefetchRateLimit(queue);
  }

  public long getPrefetchedBytes() {
    return prefetchedBytes.get();
  }

  /** Ends the backoff of the urgent replica reads that the store has failed. */
  public void resumeUrgentReads() {
    backoffs.keySet().removeAll(urgentFailures);
    urgentFailures.forEach(this::considerVersion);
    urgentFailures.clear();
  }

  /** Returns the lowest rank at which a page is prefetched in {@code role}. */
  public int getMinRank(Role role) {
    // In a small cache, counting all reads in flight would exclude even the hottest pages.
    long readBytes =
        Math.min(MAX_PACED_READ_BYTES, Math.max(Page.MAX_LENGTH, queue.getCapacityBytes() / 200));
    long displacedBytes = Math.min(pendingBytes + readBytes, queue.getCapacityBytes() / 4);
    int rank = queue.findAdmissionRank(displacedBytes, role == Role.STANDBY);
    if (role == Role.STANDBY && queue.getFreeBytes() < queue.getCapacityBytes() / 2) {
      rank = Math.max(rank, queue.findStandbyRetentionRank());
    }
    return Math.min(rank + RANK_MARGIN, EvictionQueue.MAX_RANK);
  }

  /** Queues the version in each role in which its prefetch rank is high enough. */
  public void considerVersion(CachedVersion version) {
    considerRole(version, Role.REPLICA);
    considerRole(version, Role.STANDBY);
  }

  /** Queues the pinned pages of {@code firstKey..lastKey} before everything else. */
  public void loadPinnedPages(CachedVersion version, int firstKey, int lastKey) {
    jobs.add(new Job(new JobKey(version, Role.REPLICA), EvictionQueue.MAX_RANK, firstKey, lastKey));
  }

  /**
   * Reads a missed page together with the neighbours that are worth prefetching. Misses outrank
   * prefetches, so a store that limits requests would otherwise fill a cache a page at a time.
   */
  public void extendMiss(CachedVersion version, int entry) {
    if (!version.table.needsRead(entry) || version.isDerivable || backoffs.containsKey(version)) {
      return;
    }
    int blockLength = loader.getBlockLength(version);
    if (blockLength > 2 * MAX_EXTENSION_PAGE_COUNT * Page.MAX_LENGTH) {
      readBlock(version, entry, blockLength);
      return;
    }
    int minRank = Math.max(rateLimit.allowsRead() ? 1 : MIN_URGENT_RANK, getMinRank(Role.REPLICA));
    int firstEntry = findExtensionEnd(version, entry, -1, minRank);
    int lastEntry = findExtensionEnd(version, entry, 1, minRank);
    if (firstEntry < lastEntry) {
      if (rateLimit.allowsRead()) {
        rateLimit.recordRead(version.table.getRangeLength(firstEntry, lastEntry));
      }
      var _ = loader.fetchPages(version, firstEntry, lastEntry, Priority.CHECK);
    }
  }

  /** Reads the part of a missed page's aligned block that has the pages worth prefetching. */
  private void readBlock(CachedVersion version, int entry, int blockLength) {
    int minRank = Math.max(1, getMinRank(Role.REPLICA));
    int blockOffset = version.table.getOffset(entry) & -blockLength;
    int firstEntry = findBlockEnd(version, entry, -1, minRank, blockOffset, blockLength);
    int lastEntry = findBlockEnd(version, entry, 1, minRank, blockOffset, blockLength);
    if (firstEntry < lastEntry
        && version.table.getRangeLength(firstEntry, lastEntry) > RangeFetcher.MAX_LENGTH) {
      // The block's last page reaches into the next block.
      if (lastEntry > entry) {
        lastEntry--;
      } else {
        firstEntry = entry;
      }
    }
    if (firstEntry < lastEntry) {
      var _ = loader.fetchPages(version, firstEntry, lastEntry, Priority.CHECK);
    }
  }

  private int findBlockEnd(
      CachedVersion version, int entry, int step, int minRank, int blockOffset, int blockLength) {
    PageTable table = version.table;
    int end = entry;
    for (int next = entry + step;
        next >= 0
            && table.isReplicaPage(next)
            && (table.getOffset(next) & -blockLength) == blockOffset
            && !table.isBeingRead(next);
        next += step) {
      end = ranker.getPrefetchRank(version, next) >= minRank ? next : end;
    }
    return end;
  }

  private int findExtensionEnd(CachedVersion version, int entry, int step, int minRank) {
    int end = entry;
    while (Math.abs(end - entry) < MAX_EXTENSION_PAGE_COUNT
        && end + step >= 0
        && version.table.isReplicaPage(end + step)
        && ranker.getPrefetchRank(version, end + step) >= minRank) {
      end += step;
    }
    return end;
  }

  /** Quickly reloads the pages that a segment's second version or a resize has displaced. */
  public void allowRefill(long freedBytes) {
    rateLimit.allowRefill(MAX_COMPRESSION_RATIO * freedBytes);
    index.listVersions().forEach(this::considerVersion);
  }

  /** Takes the probes and misses of the last tick. */
  public void startTick(long probeCount, long missCount) {
    isPaused = false;
    rateLimit.startTick(probeCount, missCount);
    backoffs.values().removeIf(backoff -> backoff.endTick() <= clock.getTick());
    urgentFailures.retainAll(backoffs.keySet());
  }

  /** Starts reads until the jobs, the rate limit or the budget for reads in flight run out. */
  public void startReads() {
    if (isStartingReads) {
      return;
    }
    isStartingReads = true;
    try {
      while (!isPaused
          && pendingBytes < MAX_PENDING_BYTES
          && pendingReadCount < MAX_PENDING_READS
          && !jobs.isEmpty()
          && (isUrgent(jobs.element()) || rateLimit.allowsRead())) {
        Job job = jobs.remove();
        if (!job.key.version.isRemoved && !job.key.version.isDerivable && startNextRead(job)) {
          jobs.add(job);
        } else {
          finishJob(job);
        }
      }
    } finally {
      isStartingReads = false;
    }
  }

  private void considerRole(CachedVersion version, Role role) {
    int rank = version.getPrefetchRank(role);
    if (rank == 0 || version.isRemoved || version.isDerivable || rank < getMinRank(role)) {
      return;
    }
    var key = new JobKey(version, role);
    Job queued = jobsByKey.get(key);
    if (queued == null || rank > queued.rank + RANK_MARGIN) {
      if (queued != null) {
        queued.nextKey = queued.lastKey + 1;
      }
      version.setPrefetchRank(role, 0);
      var job = new Job(key, rank, 0, PageTable.MAX_KEY);
      jobsByKey.put(key, job);
      jobs.add(job);
    }
  }

  /** Queues what the job has skipped. After a failure, the next sweep of the versions does that. */
  private void finishJob(Job job) {
    CachedVersion version = job.key.version;

    version.raisePrefetchRank(job.key.role, job.bestSkippedRank);
    if (jobsByKey.remove(job.key, job) && !backoffs.containsKey(version)) {
      considerRole(version, job.key.role);
    }
  }

  private static boolean isUrgent(Job job) {
    return job.priority >= MIN_URGENT_RANK;
  }

  private static boolean isUrgentReplicaJob(Job job) {
    return job.key.role == Role.REPLICA && isUrgent(job);
  }

  /** Returns false if the job has nothing left to read. */
  private boolean startNextRead(Job job) {
    CachedVersion version = job.key.version;
    PageTable table = version.table;
    int minRank = Math.max(getMinRank(job.key.role), job.rank - JOB_RANK_RANGE);
    int firstEntry =
        job.nextKey > job.lastKey ? table.getEntryCount() : table.findEntry(job.nextKey);
    while (table.getFirstKey(firstEntry) <= job.lastKey && !selectEntry(job, firstEntry, minRank)) {
      firstEntry++;
    }
    if (table.getFirstKey(firstEntry) > job.lastKey) {
      return false;
    }
    if (!table.isPage(firstEntry)) {
      ObjectDescriptor object = version.version.object();
      int length =
          CachedVersion.isReadWhole(version.version) ? object.length() : object.directoryLength();
      version.includesStandbyPages |= job.key.role == Role.STANDBY;
      version.isOpening = true;
      trackRead(
          job,
          0,
          PageTable.MAX_KEY,
          length,
          openVersion.apply(version).whenComplete((_, _) -> version.isOpening = false));
      return false;
    }
    int maxLength = isUrgent(job) ? RangeFetcher.MAX_LENGTH : MAX_PACED_READ_BYTES;
    int lastEntry = firstEntry;
    // While the store limits requests, reading a cached page again costs less than a request.
    int blockLength = loader.getBlockLength(version);
    for (int entry = firstEntry + 1;
        table.isPage(entry) && table.getRangeLength(firstEntry, entry) <= maxLength;
        entry++) {
      if (selectEntry(job, entry, minRank)) {
        lastEntry = entry;
      } else if (table.getRangeLength(lastEntry + 1, entry) > blockLength
          || table.needsRead(entry)
          || table.isBeingRead(entry)) {
        break;
      }
    }
    job.nextKey = table.getLastKey(lastEntry) + 1;
    trackRead(
        job,
        table.getFirstKey(firstEntry),
        table.getLastKey(lastEntry),
        table.getRangeLength(firstEntry, lastEntry),
        loader.fetchPages(version, firstEntry, lastEntry, Priority.PREFETCH));
    return table.getFirstKey(lastEntry + 1) <= job.lastKey;
  }

  /** Returns whether the job should read the entry, and otherwise notes the entry's rank. */
  private boolean selectEntry(Job job, int entry, int minRank) {
    CachedVersion version = job.key.version;
    if (version.table.getRole(entry) != job.key.role
        || (!version.table.isPage(entry)
            && (version.isOpening || !index.hasTableBudget(version.version)))) {
      return false;
    }
    int rank = ranker.getPrefetchRank(version, entry);
    PrefetchBackoff backoff = backoffs.get(version);
    if (rank >= minRank
        && (backoff == null || !backoff.excludesKey(version.table.getFirstKey(entry)))) {
      return true;
    }
    job.bestSkippedRank = Math.max(job.bestSkippedRank, rank);
    return false;
  }

  private void trackRead(
      Job job, int firstKey, int lastKey, int length, CompletableFuture<?> read) {
    CachedVersion version = job.key.version;
    if (!isUrgent(job)) {
      rateLimit.recordRead(length);
    }
    pendingBytes += length;
    pendingReadCount++;

    var _ =
        read.whenComplete((_, failure) -> {
          pendingBytes -= length;
          pendingReadCount--;

          if (failure == null) {
            prefetchedBytes.addAndGet(length);
          } else {
            ErrorCode code = RoostException.from(failure).getCode();
            if (code == ErrorCode.STORE_UNAVAILABLE && isUrgentReplicaJob(job)) {
              urgentFailures.add(version);
            }
            if (code == ErrorCode.OVERLOADED) {
              isPaused = true;
            } else {
              backoffs.merge(
                  version,
                  new PrefetchBackoff(
                      firstKey, lastKey, clock.getTick() + PrefetchBackoff.DURATION_TICKS),
                  PrefetchBackoff::mergeLater);
            }
            version.raisePrefetchRank(job.key.role, job.rank);
            considerVersion(version);
          }
          startReads();
        });
  }
}
