package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.FetchStatistics.Counter;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants buffers and connections to waiting fetches by priority. Guarded by the scheduler's lock.
 */
final class FetchDispatcher {
  static final int MAX_CHECK_REQUESTS = 160;
  static final int MAX_BACKGROUND_REQUESTS = 96;

  /** GETs sent before they have a buffer. Each can fill a socket buffer of 256 KiB. */
  static final int MAX_EARLY_REQUESTS = 64;

  private static final long SCAN_STARVATION_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SCAN_DEADLOCK_NANOS = Duration.ofSeconds(1).toNanos();

  private final ConcurrencyLimit checkLimit = new ConcurrencyLimit(8, MAX_CHECK_REQUESTS, 1);
  private final ConcurrencyLimit backgroundLimit =
      new ConcurrencyLimit(2, MAX_BACKGROUND_REQUESTS, 2);
  private final FetchQueue checks =
      new FetchQueue(
          Priority.CHECK, checkLimit, 2048, Duration.ofSeconds(1), Duration.ofSeconds(3));
  private final FetchQueue batches =
      new FetchQueue(
          Priority.BATCH, checkLimit, 4096, Duration.ofSeconds(3), Duration.ofSeconds(3));
  private final FetchQueue prefetches =
      new FetchQueue(
          Priority.PREFETCH, backgroundLimit, 1024, Duration.ofSeconds(3), Duration.ofSeconds(5));
  private final FetchQueue scans =
      new FetchQueue(
          Priority.SCAN, backgroundLimit, 2048, Duration.ofSeconds(10), Duration.ofSeconds(12));

  /** Deferred fetches that have neither requested a buffer nor sent a GET. */
  private final SequencedSet<Fetch> deferredFetches = new LinkedHashSet<>();

  /** Fetches that have sent a GET and have no buffer yet. */
  private final Set<Fetch> earlyFetches = new HashSet<>();

  private final BufferPool pool;
  private final BiConsumer<Fetch, Attempt> attemptBody;

  FetchDispatcher(BufferPool pool, BiConsumer<Fetch, Attempt> attemptBody) {
    this.pool = pool;
    this.attemptBody = attemptBody;
  }

  FetchQueue getQueue(Priority priority) {
    return switch (priority) {
      case CHECK -> checks;
      case BATCH -> batches;
      case PREFETCH -> prefetches;
      case SCAN -> scans;
    };
  }

  void deferFetch(Fetch fetch) {
    deferredFetches.add(fetch);
    dispatchWaiting();
  }

  void requestBuffer(Fetch fetch) {
    deferredFetches.remove(fetch);
    fetch.startTimeout();
    if (fetch.queue.waiting.isEmpty()) {
      fetch.queue.lastProgressNanos = System.nanoTime();
    }
    fetch.queue.waiting.add(fetch);
    dispatchWaiting();
  }

  void removeFetch(Fetch fetch) {
    fetch.queue.waiting.remove(fetch);
    deferredFetches.remove(fetch);
    earlyFetches.remove(fetch);
    MemorySegment buffer = fetch.takeBuffer();
    if (buffer != null) {
      pool.releaseBuffer(buffer);
    }
  }

  void dispatchWaiting() {
    long now = System.nanoTime();
    dispatchQueue(checks, Integer.MAX_VALUE, now);
    dispatchQueue(batches, getMaxBatchRequestCount(), now);
    if (getScanWaitNanos(now) > SCAN_STARVATION_NANOS) {
      dispatchQueue(scans, Integer.MAX_VALUE, now);
      dispatchQueue(prefetches, 1, now);
    } else {
      dispatchQueue(prefetches, Integer.MAX_VALUE, now);
      dispatchQueue(scans, Integer.MAX_VALUE, now);
    }
    while (!deferredFetches.isEmpty()
        && earlyFetches.size() < MAX_EARLY_REQUESTS
        && backgroundLimit.hasCapacity()) {
      Fetch fetch = deferredFetches.removeFirst();
      earlyFetches.add(fetch);
      startAttempt(fetch);
    }
  }

  /**
   * Returns the scan read that has long blocked all others, or null. The pool may be so fragmented
   * by the buffers of waiting scans that it never fits.
   */
  @Nullable Fetch findBlockedScanFetch(long now) {
    return getScanWaitNanos(now) > SCAN_DEADLOCK_NANOS && backgroundLimit.hasCapacity()
        ? scans.waiting.getFirst()
        : null;
  }

  void recordSuccess() {
    checkLimit.recordSuccess();
    backgroundLimit.recordSuccess();
  }

  void recordThrottling() {
    checkLimit.recordThrottling();
    backgroundLimit.recordThrottling();
  }

  FetchStatistics getStatistics() {
    Map<Priority, Map<Counter, Long>> counts = new EnumMap<>(Priority.class);
    int inFlightCount = 0;
    int queuedCount = 0;
    for (FetchQueue queue : List.of(checks, batches, prefetches, scans)) {
      counts.put(queue.priority, new EnumMap<>(queue.counts));
      inFlightCount += queue.inFlightCount;
      queuedCount += queue.waiting.size();
    }
    return new FetchStatistics(
        counts,
        inFlightCount,
        queuedCount,
        pool.getUsedBytes(),
        checkLimit.getLimit(),
        backgroundLimit.getLimit());
  }

  /**
   * Batches leave a fifth of the connections to single checks. While a scan waits for a buffer they
   * use only a quarter, because their reads could fill the pool.
   */
  private int getMaxBatchRequestCount() {
    boolean isScanWaitingForBuffer = !scans.waiting.isEmpty() && backgroundLimit.hasCapacity();
    return isScanWaitingForBuffer ? checkLimit.getLimit() / 4 : checkLimit.getLimit() * 4 / 5;
  }

  private long getScanWaitNanos(long now) {
    return scans.waiting.isEmpty() ? 0 : now - scans.lastProgressNanos;
  }

  private void dispatchQueue(FetchQueue queue, int maxInFlight, long now) {
    while (!queue.waiting.isEmpty()
        && queue.inFlightCount < maxInFlight
        && tryDispatchFetch(queue.waiting.getFirst())) {
      queue.waiting.removeFirst();
      queue.lastProgressNanos = now;
    }
  }

  /** A retry or hedge lacks only a GET, an early fetch only a buffer, and any other fetch both. */
  private boolean tryDispatchFetch(Fetch fetch) {
    boolean needsRequest = fetch.hasBuffer || fetch.attempts.isEmpty();
    if (needsRequest && !fetch.queue.concurrencyLimit.hasCapacity()) {
      return false;
    }
    if (!fetch.hasBuffer) {
      MemorySegment buffer = pool.tryAllocate(fetch.length, fetch.queue.priority);
      if (buffer == null) {
        return false;
      }
      fetch.hasBuffer = fetch.offerBuffer(buffer);
      earlyFetches.remove(fetch);
    }
    if (needsRequest) {
      startAttempt(fetch);
    }
    return true;
  }

  private void startAttempt(Fetch fetch) {
    FetchQueue queue = fetch.queue;
    queue.inFlightCount++;
    queue.addCount(Counter.REQUESTS, 1);
    var attempt = new Attempt(queue.concurrencyLimit, self -> attemptBody.accept(fetch, self));
    fetch.attempts.add(attempt);
    attempt.thread.start();
  }
}
