package io.roost.query.fetch;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.FetchStatistics.Counter;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs ranged GETs by priority, within a fixed buffer pool and adaptive concurrency limits.
 *
 * <p>An active fetch is waiting in its queue, in flight with one or more attempts, or in backoff. A
 * hedge puts a fetch that is in flight back at the head of its queue. Each attempt is a virtual
 * thread with a buffer of its own. Invariant: a buffer has one owner, and only the owner returns it
 * to the pool. That is the attempt until its GET has returned, then the caller if the attempt won.
 * A timeout or cancellation only interrupts the attempt, so a late response can never overwrite a
 * buffer that was reused.
 *
 * <p>One lock guards all state. It is never held during I/O, verification or the completion of a
 * future. A timer thread applies timeouts, retries and hedges while any fetch is active.
 */
public final class FetchScheduler implements RangeFetcher, AutoCloseable {
  /** The most GETs in flight. The store needs a connection pool of this size. */
  public static final int MAX_CONNECTIONS = 256;

  /** A buffer occupies its length rounded up to a multiple of this. */
  public static final int ALLOCATION_UNIT = BufferPool.UNIT_LENGTH;

  private static final int MAX_BACKGROUND_REQUESTS = 96;
  private static final int MAX_CONCURRENT_ATTEMPTS = 8;
  private static final long TICK_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SCAN_STARVATION_NANOS = Duration.ofMillis(200).toNanos();

  private final ObjectStore store;
  private final long bufferPoolBytes;
  private final Thread timer;
  private final Object lock = new Object();
  private final BufferPool pool;
  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private final ConcurrencyLimit checkLimit =
      new ConcurrencyLimit(8, MAX_CONNECTIONS - MAX_BACKGROUND_REQUESTS, 1);
  private final ConcurrencyLimit backgroundLimit =
      new ConcurrencyLimit(2, MAX_BACKGROUND_REQUESTS, 2);
  private final FetchQueue checks =
      new FetchQueue(
          Priority.CHECK, checkLimit, 2048, Duration.ofSeconds(1), Duration.ofSeconds(3));
  private final FetchQueue prefetches =
      new FetchQueue(
          Priority.PREFETCH, backgroundLimit, 1024, Duration.ofSeconds(3), Duration.ofSeconds(5));
  private final FetchQueue scans =
      new FetchQueue(
          Priority.SCAN, backgroundLimit, 2048, Duration.ofSeconds(10), Duration.ofSeconds(12));
  private final SequencedSet<Fetch> activeFetches = new LinkedHashSet<>();
  private volatile boolean isClosed;

  /** Allocates the pool, of at least 4 MiB. Closing the scheduler leaves {@code store} open. */
  public FetchScheduler(ObjectStore store, long bufferPoolBytes) {
    if (bufferPoolBytes < 2L * MAX_LENGTH) {
      throw new IllegalArgumentException("bufferPoolBytes is under 4 MiB: " + bufferPoolBytes);
    }
    this.store = store;
    this.bufferPoolBytes = bufferPoolBytes;
    this.pool = new BufferPool(bufferPoolBytes);
    this.timer = Thread.ofPlatform().daemon().name("roost-fetch-timer").start(this::runTimer);
  }

  /** Returns the bytes that all scans together may hold. The rest absorbs fragmentation. */
  public long getScanBudgetBytes() {
    return bufferPoolBytes / 4 * 3;
  }

  @Override
  public CompletableFuture<FetchedRange> fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      Consumer<MemorySegment> verifier) {
    if (offset < 0 || length < 1 || length > MAX_LENGTH) {
      throw new IllegalArgumentException("invalid range: offset " + offset + ", length " + length);
    }
    FetchQueue queue = getQueue(priority);
    Fetch fetch = new Fetch(objectKey, offset, length, queue, verifier);
    if (tryEnqueue(fetch)) {
      var _ = fetch.result.handle((_, failure) -> failure != null && cancelFetch(fetch));
    } else {
      String reason = isClosed ? "the scheduler is closed" : "the " + priority + " queue is full";
      fetch.result.completeExceptionally(
          fetch.createError(ErrorCode.OVERLOADED, "was refused because " + reason));
    }
    return fetch.result;
  }

  public FetchStatistics getStatistics() {
    synchronized (lock) {
      Map<Priority, Map<Counter, Long>> counts = new EnumMap<>(Priority.class);
      int inFlightCount = 0;
      int queuedCount = 0;
      for (FetchQueue queue : List.of(checks, prefetches, scans)) {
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
  }

  /** Cancels all fetches. Ranges that callers hold stay valid until they are closed. */
  @Override
  public void close() {
    List<Fetch> cancelled;
    synchronized (lock) {
      isClosed = true;
      cancelled = List.copyOf(activeFetches);
      cancelled.forEach(this::deactivateFetch);
      pool.close();
    }
    LockSupport.unpark(timer);
    for (Fetch fetch : cancelled) {
      fetch.result.completeExceptionally(
          fetch.createError(ErrorCode.OVERLOADED, "was cancelled by a shutdown"));
    }
  }

  private FetchQueue getQueue(Priority priority) {
    return switch (priority) {
      case CHECK -> checks;
      case PREFETCH -> prefetches;
      case SCAN -> scans;
    };
  }

  private boolean tryEnqueue(Fetch fetch) {
    FetchQueue queue = fetch.queue;
    synchronized (lock) {
      queue.addCount(Counter.FETCHES, 1);
      if (isClosed || queue.activeCount == queue.capacity) {
        queue.addCount(Counter.REFUSALS, 1);
        return false;
      }
      if (activeFetches.isEmpty()) {
        LockSupport.unpark(timer);
      }
      if (queue.waiting.isEmpty()) {
        queue.lastProgressNanos = fetch.submitNanos;
      }
      activeFetches.add(fetch);
      queue.activeCount++;
      queue.waiting.add(fetch);
      dispatchWaiting();
      return true;
    }
  }

  private boolean cancelFetch(Fetch fetch) {
    synchronized (lock) {
      return deactivateFetch(fetch);
    }
  }

  /** Returns whether {@code fetch} was still active, in which case the caller completes it. */
  private boolean deactivateFetch(Fetch fetch) {
    if (!activeFetches.remove(fetch)) {
      return false;
    }
    fetch.queue.activeCount--;
    fetch.queue.waiting.remove(fetch);
    fetch.attempts.forEach(attempt -> attempt.thread().interrupt());
    return true;
  }

  private void dispatchWaiting() {
    long now = System.nanoTime();
    dispatchQueue(checks, Integer.MAX_VALUE, now);
    if (!scans.waiting.isEmpty() && now - scans.lastProgressNanos > SCAN_STARVATION_NANOS) {
      dispatchQueue(scans, Integer.MAX_VALUE, now);
      dispatchQueue(prefetches, 1, now);
    } else {
      dispatchQueue(prefetches, Integer.MAX_VALUE, now);
      dispatchQueue(scans, Integer.MAX_VALUE, now);
    }
  }

  private void dispatchQueue(FetchQueue queue, int maxInFlight, long now) {
    while (!queue.waiting.isEmpty()
        && queue.inFlightCount < maxInFlight
        && tryStartAttempt(queue.waiting.getFirst(), now)) {
      queue.waiting.removeFirst();
      queue.lastProgressNanos = now;
    }
  }

  private boolean tryStartAttempt(Fetch fetch, long now) {
    FetchQueue queue = fetch.queue;
    MemorySegment buffer =
        queue.concurrencyLimit.hasCapacity()
            ? pool.tryAllocate(fetch.length, queue.priority)
            : null;
    if (buffer == null) {
      return false;
    }
    queue.concurrencyLimit.acquirePermit();
    queue.inFlightCount++;
    queue.addCount(Counter.REQUESTS, 1);
    fetch.hasStarted = true;
    fetch.attempts.add(
        new Fetch.Attempt(Thread.startVirtualThread(() -> runAttempt(fetch, buffer, now)), now));
    return true;
  }

  private void runAttempt(Fetch fetch, MemorySegment buffer, long startNanos) {
    boolean isReceived = false;
    try {
      store.getRange(fetch.objectKey, fetch.offset, buffer);
      isReceived = true;
      fetch.verifier.accept(buffer);
    } catch (RuntimeException | Error failure) {
      RoostException error =
          recordFailure(fetch, buffer, failure, isReceived && failure instanceof RuntimeException);
      if (error != null) {
        fetch.result.completeExceptionally(error);
      }
      return;
    }
    PooledRange range = new PooledRange(buffer);
    if (!recordSuccess(fetch, System.nanoTime() - startNanos) || !fetch.result.complete(range)) {
      range.close();
    }
  }

  /** Returns whether the calling attempt is the first to succeed. */
  private boolean recordSuccess(Fetch fetch, long elapsedNanos) {
    synchronized (lock) {
      endCurrentAttempt(fetch);
      checkLimit.recordSuccess();
      backgroundLimit.recordSuccess();
      hedgePolicy.recordSuccess(elapsedNanos, fetch.length);
      fetch.queue.addCount(Counter.BYTES, fetch.length);
      boolean isFirst = deactivateFetch(fetch);
      dispatchWaiting();
      return isFirst;
    }
  }

  /** Returns the error to complete {@code fetch} with, or null if it continues or has ended. */
  private @Nullable RoostException recordFailure(
      Fetch fetch, MemorySegment buffer, Throwable failure, boolean isCorrupt) {
    synchronized (lock) {
      endCurrentAttempt(fetch);
      pool.releaseBuffer(buffer);
      if (isCorrupt) {
        fetch.queue.addCount(Counter.CORRUPT_READS, 1);
      } else if (failure instanceof StoreException storeFailure
          && storeFailure.getKind() == StoreException.Kind.THROTTLED) {
        fetch.queue.addCount(Counter.THROTTLED_REQUESTS, 1);
        checkLimit.recordThrottling();
        backgroundLimit.recordThrottling();
      }
      RoostException error = null;
      if (activeFetches.contains(fetch)) {
        error = isCorrupt ? fetch.recordCorruptRead(failure) : fetch.recordFailure(failure);
        Duration backoff =
            StoreRetrier.computeBackoff(fetch.failureCount, ThreadLocalRandom.current());
        fetch.retryNanos = System.nanoTime() + backoff.toNanos();
      }
      if (error != null) {
        deactivateFailedFetch(fetch, error);
      }
      dispatchWaiting();
      return error;
    }
  }

  private void endCurrentAttempt(Fetch fetch) {
    fetch.attempts.removeIf(attempt -> attempt.thread().equals(Thread.currentThread()));
    // The caller's callbacks run on this thread, and must not see an interrupt meant for the GET.
    Thread.interrupted();
    fetch.queue.concurrencyLimit.releasePermit();
    fetch.queue.inFlightCount--;
  }

  private void deactivateFailedFetch(Fetch fetch, RoostException error) {
    deactivateFetch(fetch);
    fetch.queue.addCount(
        error.getCode() == ErrorCode.OVERLOADED ? Counter.REFUSALS : Counter.FAILURES, 1);
  }

  private void runTimer() {
    while (!isClosed) {
      Map<Fetch, RoostException> timedOut = new HashMap<>();
      boolean isIdle;
      synchronized (lock) {
        long now = System.nanoTime();
        // Newest first, so that the oldest retry ends up at the head of its queue.
        for (Fetch fetch : activeFetches.reversed()) {
          RoostException error = fetch.checkTimeout(now);
          if (error != null) {
            timedOut.put(fetch, error);
          } else if (fetch.hasStarted && now - fetch.retryNanos >= 0) {
            retryOrHedge(fetch, now);
          }
        }
        timedOut.forEach(this::deactivateFailedFetch);
        dispatchWaiting();
        isIdle = activeFetches.isEmpty() && timedOut.isEmpty();
      }
      timedOut.forEach((fetch, error) ->
          Thread.startVirtualThread(() -> fetch.result.completeExceptionally(error)));
      LockSupport.parkNanos(isIdle ? Long.MAX_VALUE : TICK_NANOS);
    }
  }

  private void retryOrHedge(Fetch fetch, long now) {
    FetchQueue queue = fetch.queue;
    if (fetch.attempts.isEmpty()) {
      if (!queue.waiting.contains(fetch)) {
        queue.waiting.addFirst(fetch);
        queue.addCount(Counter.RETRIES, 1);
      }
      return;
    }
    long delayNanos = hedgePolicy.getDelayNanos(fetch.length);
    // The timeout grows with each failure, so that a store slower than it can still be read.
    long timeoutNanos =
        Math.max(
            MIN_ATTEMPT_TIMEOUT_NANOS * (1 + fetch.failureCount),
            MAX_CONCURRENT_ATTEMPTS * delayNanos);
    if (now - fetch.attempts.getFirst().startNanos() > timeoutNanos) {
      fetch.attempts.getFirst().thread().interrupt();
    }
    if (now - fetch.attempts.getLast().startNanos() > delayNanos
        && fetch.attempts.size() < MAX_CONCURRENT_ATTEMPTS
        && hedgePolicy.hasBudget()
        && !queue.waiting.contains(fetch)) {
      queue.waiting.addFirst(fetch);
      hedgePolicy.recordHedge();
      queue.addCount(Counter.HEDGES, 1);
    }
  }

  private final class PooledRange implements FetchedRange {
    private final MemorySegment bytes;
    private boolean isReleased;

    PooledRange(MemorySegment bytes) {
      this.bytes = bytes;
    }

    @Override
    public MemorySegment getBytes() {
      return bytes;
    }

    @Override
    public void close() {
      synchronized (lock) {
        if (!isReleased) {
          isReleased = true;
          pool.releaseBuffer(bytes);
          dispatchWaiting();
        }
      }
    }
  }
}
