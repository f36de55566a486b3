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
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Loads the pages that are worth more than those they would displace, best first and in large
 * ranges, and the directories of rated versions. This one rule fills a cold cache, loads a new
 * version, takes over partitions and reads ahead. Confined to the cache thread.
 *
 * <p>The store's queue decides when a read is sent. This class bounds the bytes outstanding, and
 * paces rarely hit pages in proportion to their hits per byte, because bursts of fill traffic delay
 * checks. After a failure a version has one read at a time, so that a slow or damaged object cannot
 * attract all prefetch. See journal/decisions/prefetch.md.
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

  /** The slowest pace, unless that would not read the cache's capacity in the time below. */
  private static final int MIN_BYTES_PER_SECOND = 16 << 20;

  private static final int MAX_FILL_SECONDS = 100;

  /** The bytes on each side of a miss. Together they add at most 9 ms at 90 MB/s. */
  private static final int MAX_EXTENSION_BYTES = 12 * Page.MAX_LENGTH;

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

  private final AtomicLong prefetchedBytes = new AtomicLong();
  private final VersionIndex index;
  private final PageRanker ranker;
  private final EvictionQueue queue;
  private final PageLoader loader;
  private final Function<CachedVersion, CompletableFuture<?>> openVersion;
  private int pendingBytes;
  private int pendingReadCount;

  /**
   * The time that the paced reads so far take at their pace. More may start while it is below 1.
   */
  private double pacedTicks;

  /** Set by a refused read until the next tick. */
  private boolean isPaused;

  private boolean isStartingReads;

  /** {@code openVersion} adds the pages in which this reader has a role to a version's table. */
  public Prefetcher(
      VersionIndex index,
      PageRanker ranker,
      EvictionQueue queue,
      PageLoader loader,
      Function<CachedVersion, CompletableFuture<?>> openVersion) {
    this.index = index;
    this.ranker = ranker;
    this.queue = queue;
    this.loader = loader;
    this.openVersion = openVersion;
  }

  public long getPrefetchedBytes() {
    return prefetchedBytes.get();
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
    PageTable table = version.table;
    if (!table.needsRead(entry) || version.isDerivable || version.hasFailedPrefetch()) {
      return;
    }
    int blockLength = loader.getBlockLength(version);
    boolean readsBlock = blockLength > 2 * MAX_EXTENSION_BYTES;
    int startOffset =
        readsBlock
            ? table.getOffset(entry) & -blockLength
            : table.getOffset(entry) - MAX_EXTENSION_BYTES;
    int endOffset =
        readsBlock ? startOffset + blockLength : table.getOffset(entry + 1) + MAX_EXTENSION_BYTES;
    int minRank =
        Math.max(readsBlock || pacedTicks < 1 ? 1 : MIN_URGENT_RANK, getMinRank(Role.REPLICA));
    IntPredicate isSelected = next -> ranker.getPrefetchRank(version, next) >= minRank;
    // A block has the pages that start in it, as far as one read can hold them.
    IntPredicate isReadable =
        next ->
            table.isReplicaPage(next)
                && !table.isBeingRead(next)
                && table.getOffset(next) >= startOffset
                && table.getOffset(next) < endOffset;
    int maxGapBytes = readsBlock ? blockLength : 0;
    int firstEntry = findRangeEnd(table, entry, -1, maxGapBytes, isReadable, isSelected);
    int lastEntry = findRangeEnd(table, entry, 1, maxGapBytes, isReadable, isSelected);
    while (table.getRangeLength(firstEntry, lastEntry) > RangeFetcher.MAX_LENGTH) {
      if (lastEntry > entry) {
        lastEntry--;
      } else {
        firstEntry++;
      }
    }
    if (firstEntry < lastEntry) {
      if (!readsBlock) {
        int rank = ranker.getPrefetchRank(version, firstEntry < entry ? firstEntry : lastEntry);
        paceRead(rank, table.getRangeLength(firstEntry, lastEntry));
      }
      var _ = loader.fetchPages(version, firstEntry, lastEntry, Priority.CHECK);
    }
  }

  /**
   * Returns the farthest selected entry in direction {@code step} that one read from {@code entry}
   * reaches. The read bridges up to {@code maxGapBytes} of other pages between selected ones.
   */
  private static int findRangeEnd(
      PageTable table,
      int entry,
      int step,
      int maxGapBytes,
      IntPredicate isReadable,
      IntPredicate isSelected) {
    int end = entry;
    int gapBytes = 0;
    for (int next = entry + step;
        gapBytes <= maxGapBytes && next >= 0 && isReadable.test(next);
        next += step) {
      if (isSelected.test(next)) {
        end = next;
        gapBytes = 0;
      } else {
        gapBytes += table.getLength(next);
      }
    }
    return end;
  }

  /** Reloads the pages that a segment's second version or a resize has displaced. */
  public void considerAllVersions() {
    index.listVersions().forEach(this::considerVersion);
  }

  /** A queued job retains its version, which the metadata budget no longer counts once removed. */
  public void dropJobsOfRemovedVersions() {
    jobs.removeIf(job -> job.key.version.isRemoved);
    jobsByKey.keySet().removeIf(key -> key.version.isRemoved);
  }

  public int getJobCount() {
    return jobs.size();
  }

  public void startTick() {
    isPaused = false;
    pacedTicks = Math.max(0, pacedTicks - 1);
  }

  /** Starts reads until the jobs, the pace or the budget for reads in flight run out. */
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
          && (isUrgent(jobs.element()) || pacedTicks < 1)) {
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

  /** Queues what the job has skipped. After a failure, the end of a read or a sweep does that. */
  private void finishJob(Job job) {
    CachedVersion version = job.key.version;
    version.raisePrefetchRank(job.key.role, job.bestSkippedRank);
    if (jobsByKey.remove(job.key, job) && !version.hasFailedPrefetch()) {
      considerRole(version, job.key.role);
    }
  }

  private static boolean isUrgent(Job job) {
    return job.priority >= MIN_URGENT_RANK;
  }

  /** The pace reaches {@link #MAX_PENDING_BYTES} a tick at {@link #MIN_URGENT_RANK}. */
  private void paceRead(int rank, int length) {
    if (rank < MIN_URGENT_RANK) {
      double bytesPerTick =
          Math.max(
              MAX_PENDING_BYTES
                  * EvictionQueue.getHitRatePerByte(Math.max(0, rank))
                  / EvictionQueue.getHitRatePerByte(MIN_URGENT_RANK),
              Math.max(MIN_BYTES_PER_SECOND, (double) queue.getCapacityBytes() / MAX_FILL_SECONDS)
                  / CacheClock.TICKS_PER_SECOND);
      // A small read costs the reader about as much as a page.
      pacedTicks += (length + Page.MAX_LENGTH) / bytesPerTick;
    }
  }

  /** Returns false if the job has nothing left to read. */
  private boolean startNextRead(Job job) {
    CachedVersion version = job.key.version;
    PageTable table = version.table;
    int minRank = Math.max(getMinRank(job.key.role), job.rank - JOB_RANK_RANGE);
    int firstEntry = -1;
    if (version.hasFailedPrefetch()) {
      job.bestSkippedRank = job.rank;
      if (version.pendingPrefetchCount > 0) {
        return false;
      }
      // The pages after a damaged one must get their turn.
      firstEntry =
          findFirstEntry(job, Math.max(job.nextKey, version.failedPrefetchKey + 1), minRank);
    }
    if (firstEntry < 0) {
      firstEntry = findFirstEntry(job, job.nextKey, minRank);
    }
    if (firstEntry < 0) {
      return false;
    } else if (!table.isPage(firstEntry)) {
      readDirectory(job);
      return false;
    }
    int offset = table.getOffset(firstEntry);
    int maxLength = isUrgent(job) ? RangeFetcher.MAX_LENGTH : MAX_PACED_READ_BYTES;
    int lastEntry =
        findRangeEnd(
            table,
            firstEntry,
            1,
            Math.max(REQUEST_COST_BYTES, loader.getBlockLength(version)),
            next ->
                table.isPage(next)
                    && table.getRole(next) == job.key.role
                    && table.getFirstKey(next) <= job.lastKey
                    && table.getOffset(next + 1) - offset <= maxLength,
            next -> selectEntry(job, next, minRank));
    job.nextKey = table.getLastKey(lastEntry) + 1;
    trackRead(
        job,
        table.getLastKey(lastEntry),
        table.getRangeLength(firstEntry, lastEntry),
        loader.fetchPages(version, firstEntry, lastEntry, Priority.PREFETCH));
    return table.getFirstKey(lastEntry + 1) <= job.lastKey;
  }

  /** Returns the job's first selected entry from {@code firstKey}, or -1. */
  private int findFirstEntry(Job job, int firstKey, int minRank) {
    PageTable table = job.key.version.table;
    for (int entry = firstKey > job.lastKey ? table.getEntryCount() : table.findEntry(firstKey);
        table.getFirstKey(entry) <= job.lastKey;
        entry++) {
      if (selectEntry(job, entry, minRank)) {
        return entry;
      }
    }
    return -1;
  }

  private void readDirectory(Job job) {
    CachedVersion version = job.key.version;
    ObjectDescriptor object = version.version.object();
    version.includesStandbyPages |= job.key.role == Role.STANDBY;
    version.isOpening = true;
    trackRead(
        job,
        PageTable.MAX_KEY,
        CachedVersion.isReadWhole(version.version) ? object.length() : object.directoryLength(),
        openVersion.apply(version).whenComplete((_, _) -> version.isOpening = false));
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
    if (rank >= minRank) {
      return true;
    }
    job.bestSkippedRank = Math.max(job.bestSkippedRank, rank);
    return false;
  }

  private void trackRead(Job job, int lastKey, int length, CompletableFuture<?> read) {
    CachedVersion version = job.key.version;
    paceRead(job.priority, length);
    pendingBytes += length;
    pendingReadCount++;
    version.pendingPrefetchCount++;
    var _ =
        read.whenComplete((_, failure) -> {
          pendingBytes -= length;
          pendingReadCount--;
          version.pendingPrefetchCount--;
          if (failure != null) {
            recordFailure(job, lastKey, RoostException.from(failure).getCode());
          } else {
            prefetchedBytes.addAndGet(length);
            if (version.hasFailedPrefetch()) {
              version.failedPrefetchKey = CachedVersion.NO_FAILURE;
              considerVersion(version);
            }
          }
          startReads();
        });
  }

  /** A refused or urgent read is repeated in the next tick if it may then succeed. */
  private void recordFailure(Job job, int lastKey, ErrorCode code) {
    CachedVersion version = job.key.version;
    version.raisePrefetchRank(job.key.role, job.rank);
    if (code != ErrorCode.OVERLOADED) {
      version.failedPrefetchKey = lastKey;
    }
    if (code == ErrorCode.OVERLOADED || (code.isRetryable() && isUrgent(job))) {
      isPaused = true;
      considerVersion(version);
    }
  }
}
