package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants buffers and connections to the fetches that the {@link StoreReadQueue} releases. Guarded
 * by the scheduler's lock.
 */
final class FetchDispatcher {
  /** For checks and batches. */
  static final int MAX_CHECK_REQUESTS = 160;

  /** For prefetches and scans. */
  static final int MAX_BACKGROUND_REQUESTS = 96;

  /** GETs sent before they have a buffer. Each can fill a socket buffer of 256 KiB. */
  static final int MAX_EARLY_REQUESTS = 64;

  private static final long SCAN_STARVATION_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SCAN_DEADLOCK_NANOS = Duration.ofSeconds(1).toNanos();

  /** The fetches that have a buffer, and so are in flight, in backoff or queued again. */
  final SequencedSet<Fetch> startedFetches = new LinkedHashSet<>();

  /** Deferred fetches that have neither requested a buffer nor sent a GET. */
  private final SequencedSet<Fetch> deferredFetches = new LinkedHashSet<>();

  /** Fetches that have sent a GET and have no buffer yet. */
  private final Set<Fetch> earlyFetches = new HashSet<>();

  /** The attempts that are not suspended, by priority. */
  private final Map<Priority, Integer> requestCounts = new EnumMap<>(Priority.class);

  private final StoreReadQueue<Fetch> queue;
  private final BufferPool pool;
  private final FetchCounters counters;
  private final BiConsumer<Fetch, Attempt> attemptBody;

  /** The first queued scan read, if it has found no buffer or connection. */
  private @Nullable Fetch blockedScan;

  private long scanBlockedNanos;

  FetchDispatcher(
      StoreReadQueue<Fetch> queue,
      BufferPool pool,
      FetchCounters counters,
      BiConsumer<Fetch, Attempt> attemptBody) {
    this.queue = queue;
    this.pool = pool;
    this.counters = counters;
    this.attemptBody = attemptBody;
  }

  void deferFetch(Fetch fetch) {
    deferredFetches.add(fetch);
    dispatchWaiting();
  }

  /** Queues a new or deferred fetch. Returns false if a new one cannot start in time. */
  boolean requestBuffer(Fetch fetch) {
    long now = System.nanoTime();
    fetch.startTimeout(now);
    if (deferredFetches.remove(fetch) || earlyFetches.contains(fetch)) {
      queue.requeueRead(fetch.read, fetch.getDeadlineNanos(), now);
    } else if (!queue.offerRead(fetch.read, fetch.getDeadlineNanos(), now)) {
      return false;
    }
    dispatchWaiting();
    return true;
  }

  void removeFetch(Fetch fetch) {
    queue.removeRead(fetch.read);
    startedFetches.remove(fetch);
    deferredFetches.remove(fetch);
    earlyFetches.remove(fetch);
    if (fetch.equals(blockedScan)) {
      blockedScan = null;
    }
    MemorySegment buffer = fetch.takeBuffer();
    if (buffer != null) {
      pool.releaseBuffer(buffer);
    }
  }

  void dispatchWaiting() {
    long now = System.nanoTime();
    queue.startReads(now, fetch -> tryDispatchFetch(fetch, now));
    while (!deferredFetches.isEmpty()
        && earlyFetches.size() < MAX_EARLY_REQUESTS
        && hasConnection(Priority.SCAN, now)
        && Double.isInfinite(queue.getRateLimit(deferredFetches.getFirst().objectKey, now))) {
      Fetch fetch = deferredFetches.removeFirst();
      earlyFetches.add(fetch);
      queue.recordStart(fetch.read, now);
      startAttempt(fetch);
    }
  }

  /**
   * Returns the scan read that has long blocked all others, or null. The pool may be so fragmented
   * by the buffers of waiting scans that it never fits.
   */
  @Nullable Fetch findBlockedScanFetch(long now) {
    return getScanWaitNanos(now) > SCAN_DEADLOCK_NANOS && hasConnection(Priority.SCAN, now)
        ? blockedScan
        : null;
  }

  /**
   * Batches leave a fifth of their connections to single checks. While a scan waits for a buffer,
   * batches and then prefetches use few connections, because their reads could fill the pool.
   */
  private boolean hasConnection(Priority priority, long now) {
    int ownCount = getRequestCount(priority);
    boolean hasCheckConnection =
        getRequestCount(Priority.CHECK) + getRequestCount(Priority.BATCH) < MAX_CHECK_REQUESTS;
    boolean hasBackgroundConnection =
        getRequestCount(Priority.PREFETCH) + getRequestCount(Priority.SCAN)
            < MAX_BACKGROUND_REQUESTS;
    return switch (priority) {
      case CHECK -> hasCheckConnection;
      case BATCH ->
          hasCheckConnection
              && ownCount
                  < (blockedScan != null && hasBackgroundConnection
                      ? MAX_CHECK_REQUESTS / 4
                      : MAX_CHECK_REQUESTS * 4 / 5);
      case PREFETCH ->
          hasBackgroundConnection
              && (ownCount == 0 || getScanWaitNanos(now) <= SCAN_STARVATION_NANOS);
      case SCAN -> hasBackgroundConnection;
    };
  }

  private int getRequestCount(Priority priority) {
    return requestCounts.getOrDefault(priority, 0);
  }

  private long getScanWaitNanos(long now) {
    return blockedScan == null ? 0 : now - scanBlockedNanos;
  }

  private boolean tryDispatchFetch(Fetch fetch, long now) {
    boolean isDispatched = tryGrantResources(fetch, now);
    if (fetch.priority == Priority.SCAN) {
      scanBlockedNanos = blockedScan == null ? now : scanBlockedNanos;
      blockedScan = isDispatched ? null : fetch;
    }
    return isDispatched;
  }

  /** A retry or hedge lacks only a GET, an early fetch only a buffer, and any other fetch both. */
  private boolean tryGrantResources(Fetch fetch, long now) {
    boolean needsRequest = fetch.hasBuffer || fetch.attempts.isEmpty();
    if (needsRequest && !hasConnection(fetch.priority, now)) {
      return false;
    }
    if (!fetch.hasBuffer) {
      MemorySegment buffer = pool.tryAllocate(fetch.length, fetch.priority);
      if (buffer == null) {
        return false;
      }
      fetch.hasBuffer = fetch.offerBuffer(buffer);
      earlyFetches.remove(fetch);
      startedFetches.add(fetch);
    }
    if (needsRequest) {
      startAttempt(fetch);
    }
    return true;
  }

  private void startAttempt(Fetch fetch) {
    var attempt =
        new Attempt(
            change -> requestCounts.merge(fetch.priority, change, Integer::sum),
            self -> attemptBody.accept(fetch, self));
    fetch.attempts.add(attempt);
    counters.addCount(fetch.priority, FetchStatistics.Counter.REQUESTS, 1);
    counters.inFlightCount++;
    attempt.thread.start();
  }
}
