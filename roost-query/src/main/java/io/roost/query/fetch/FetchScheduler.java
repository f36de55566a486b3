package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.FetchStatistics.Counter;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RangeResponse;
import io.roost.storage.store.RateLimitedLogger;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Runs ranged GETs in the order of a {@link StoreReadQueue}, within a fixed buffer pool.
 *
 * <p>An active fetch is deferred, waiting in the queue, in flight with one or more attempts, or in
 * backoff. A hedge puts a fetch that is in flight back in the queue. Each attempt is a virtual
 * thread, which takes the fetch's buffer when its response starts, or a second buffer if that one
 * is taken.
 *
 * <p>Invariant: a buffer has one owner, and only the owner returns it to the pool. That is the
 * fetch, then an attempt until its GET has returned, then the caller if the attempt won or the
 * fetch again if it failed. So a retry never waits for memory. A timeout or cancellation only
 * interrupts the attempt, so a late response can never overwrite a buffer that was reused.
 *
 * <p>One lock guards all state. It is never held during I/O, verification or the completion of a
 * future. A timer thread applies timeouts, retries and hedges while any fetch is active.
 */
public final class FetchScheduler implements RangeFetcher, ScanFetcher, AutoCloseable {
  /** The most GETs in flight. The store needs a connection pool of this size. */
  public static final int MAX_CONNECTIONS =
      FetchDispatcher.MAX_CHECK_REQUESTS
          + FetchDispatcher.MAX_BACKGROUND_REQUESTS
          + FetchDispatcher.MAX_EARLY_REQUESTS;

  private static final int MAX_CONCURRENT_ATTEMPTS = 8;
  private static final int MAX_BUFFER_WAIT_TICKS = 50;
  private static final long TICK_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final RateLimitedLogger logger = new RateLimitedLogger(FetchScheduler.class, Level.WARN);
  private final ObjectStore store;
  private final long bufferPoolBytes;
  private final Thread timer;
  private final Object lock = new Object();
  private final BufferPool pool;
  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private final FetchDispatcher dispatcher;
  private final StoreReadQueue<Fetch> queue = new StoreReadQueue<>(System.nanoTime());
  private final FetchCounters counters = new FetchCounters();
  private final Set<Fetch> activeFetches = new HashSet<>();
  private final Map<Priority, Integer> activeCounts = new EnumMap<>(Priority.class);
  private long fillBytes;
  private volatile boolean isClosed;
  private volatile Predicate<String> isCurrentObject = _ -> false;

  /** Allocates the pool, of at least 4 MiB. Closing the scheduler leaves {@code store} open. */
  public FetchScheduler(ObjectStore store, long bufferPoolBytes) {
    if (bufferPoolBytes < 2L * MAX_LENGTH) {
      throw new IllegalArgumentException("bufferPoolBytes is under 4 MiB: " + bufferPoolBytes);
    }
    this.store = store;
    this.bufferPoolBytes = bufferPoolBytes;
    this.pool = new BufferPool(bufferPoolBytes);
    this.dispatcher = new FetchDispatcher(queue, pool, counters, this::runAttempt);
    this.timer = Thread.ofPlatform().daemon().name("roost-fetch-timer").start(this::runTimer);
  }

  /** Counts a missing object as a corrupt read if its key passes {@code isCurrentObject}. */
  public void detectMissingObjects(Predicate<String> isCurrentObject) {
    this.isCurrentObject = isCurrentObject;
  }

  /**
   * Returns a view of {@code reservedStore} for polls, the lease or pointer reads. Its requests
   * never wait for data reads, which slow down when they are throttled.
   */
  public ObjectStore reserveRequests(ObjectStore reservedStore) {
    return new InterceptingObjectStore(reservedStore) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        long sentNanos = System.nanoTime();
        try {
          T response = request.get();
          recordReservedResponse(false, sentNanos);
          return response;
        } catch (StoreException failure) {
          if (failure.getKind() == StoreException.Kind.THROTTLED) {
            recordReservedResponse(true, sentNanos);
          }
          throw failure;
        }
      }
    };
  }

  private void recordReservedResponse(boolean isThrottled, long sentNanos) {
    synchronized (lock) {
      queue.recordReservedResponse(isThrottled, sentNanos, System.nanoTime());
    }
  }

  /** Returns the reads per second to which throttling limits {@code objectKey}, or infinity. */
  public double getRateLimit(String objectKey) {
    synchronized (lock) {
      return queue.getRateLimit(objectKey, System.nanoTime());
    }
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
    return fetch(objectKey, offset, length, priority, priority.getDefaultHits(), verifier);
  }

  @Override
  public CompletableFuture<FetchedRange> fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      double expectedHits,
      Consumer<MemorySegment> verifier) {
    return submitFetch(
        new Fetch(objectKey, offset, length, priority, expectedHits, verifier), false);
  }

  @Override
  public CompletableFuture<FetchedRange> fetchDeferred(
      String objectKey,
      long offset,
      int length,
      CompletableFuture<?> bufferRequest,
      Consumer<MemorySegment> verifier) {
    var fetch = new Fetch(objectKey, offset, length, Priority.SCAN, 0, verifier);
    boolean isDeferred = !bufferRequest.isDone();
    CompletableFuture<FetchedRange> result = submitFetch(fetch, isDeferred);
    if (isDeferred) {
      var _ = bufferRequest.thenRun(() -> requestBuffer(fetch));
    }
    return result;
  }

  private void requestBuffer(Fetch fetch) {
    synchronized (lock) {
      if (activeFetches.contains(fetch)) {
        var _ = dispatcher.requestBuffer(fetch);
      }
    }
  }

  private CompletableFuture<FetchedRange> submitFetch(Fetch fetch, boolean isDeferred) {
    if (tryEnqueue(fetch, isDeferred)) {
      var _ =
          fetch.result.handle((_, failure) -> failure != null && endFailedFetch(fetch, failure));
    } else {
      fetch.result.completeExceptionally(
          isClosed
              ? fetch.createError(ErrorCode.OVERLOADED, "was refused by a shutdown")
              : fetch.limits.refusal());
    }
    return fetch.result;
  }

  /**
   * Returns a buffer for bytes from another source than the store. It fails with {@code overloaded}
   * if none is free: for a check at once, and otherwise after {@link #MAX_BUFFER_WAIT_TICKS}.
   */
  public CompletableFuture<FetchedRange> allocateBuffer(int length, Priority priority) {
    var result = new CompletableFuture<FetchedRange>();
    pollBuffer(length, priority, priority == Priority.CHECK ? 0 : MAX_BUFFER_WAIT_TICKS, result);
    return result;
  }

  private void pollBuffer(
      int length, Priority priority, int remainingTicks, CompletableFuture<FetchedRange> result) {
    FetchedRange buffer = tryAllocateBuffer(length, priority);
    if (buffer == null && remainingTicks > 0 && !result.isDone()) {
      CompletableFuture.delayedExecutor(
              TICK_NANOS, TimeUnit.NANOSECONDS, VirtualThreads::startThread)
          .execute(() -> pollBuffer(length, priority, remainingTicks - 1, result));
    } else if (buffer == null) {
      result.completeExceptionally(
          new RoostException(ErrorCode.OVERLOADED, "no buffer of " + length + " bytes is free"));
    } else if (!result.complete(buffer)) {
      buffer.close();
    }
  }

  private @Nullable FetchedRange tryAllocateBuffer(int length, Priority priority) {
    synchronized (lock) {
      // A fill may hold this buffer while its store read waits for another. A scan never does.
      int chargedBytes = priority == Priority.SCAN ? 0 : length;
      MemorySegment buffer =
          isClosed || fillBytes + chargedBytes > bufferPoolBytes / 2
              ? null
              : pool.tryAllocate(length, priority);
      if (buffer == null) {
        return null;
      }
      fillBytes += chargedBytes;
      return new PooledRange(buffer, chargedBytes);
    }
  }

  public FetchStatistics getStatistics() {
    synchronized (lock) {
      return new FetchStatistics(
          counters.copyCounts(),
          counters.inFlightCount,
          queue.getQueuedCount(),
          pool.getUsedBytes(),
          queue.getRateLimit(System.nanoTime()));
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
    }
    LockSupport.unpark(timer);
    for (Fetch fetch : cancelled) {
      fetch.result.completeExceptionally(
          fetch.createError(ErrorCode.OVERLOADED, "was cancelled by a shutdown"));
    }
  }

  private boolean tryEnqueue(Fetch fetch, boolean isDeferred) {
    synchronized (lock) {
      counters.addCount(fetch.priority, Counter.FETCHES, 1);
      if (isClosed
          || activeCounts.getOrDefault(fetch.priority, 0) == fetch.limits.maxActiveCount()
          || !(isDeferred || dispatcher.requestBuffer(fetch))) {
        counters.addCount(fetch.priority, Counter.REFUSALS, 1);
        return false;
      }
      if (activeFetches.isEmpty()) {
        LockSupport.unpark(timer);
      }
      activeFetches.add(fetch);
      activeCounts.merge(fetch.priority, 1, Integer::sum);
      if (isDeferred) {
        dispatcher.deferFetch(fetch);
      }
      return true;
    }
  }

  private boolean endFailedFetch(Fetch fetch, Throwable failure) {
    // A refusal or an expired version says nothing about the store's health.
    if (failure instanceof RoostException error
        && error.getCode() != ErrorCode.OVERLOADED
        && error.getCode() != ErrorCode.VERSION_EXPIRED) {
      logger.logMessage("A data read failed: " + error.getMessage());
    }
    synchronized (lock) {
      return deactivateFetch(fetch);
    }
  }

  /** Returns whether {@code fetch} was still active, in which case the caller completes it. */
  private boolean deactivateFetch(Fetch fetch) {
    if (!activeFetches.remove(fetch)) {
      return false;
    }
    activeCounts.merge(fetch.priority, -1, Integer::sum);
    dispatcher.removeFetch(fetch);
    fetch.attempts.forEach(attempt -> attempt.thread.interrupt());
    return true;
  }

  private void runAttempt(Fetch fetch, Attempt attempt) {
    boolean isReceived = false;
    MemorySegment buffer;
    try {
      try (RangeResponse response = store.openRange(fetch.objectKey, fetch.offset, fetch.length)) {
        buffer = awaitBuffer(fetch, attempt);
        response.readBody(buffer);
      }
      isReceived = true;
      fetch.verifier.accept(buffer);
    } catch (RuntimeException | Error failure) {
      RoostException error =
          recordFailure(fetch, attempt, failure, isReceived && failure instanceof RuntimeException);
      if (error != null) {
        fetch.result.completeExceptionally(error);
      }
      return;
    }
    PooledRange range = new PooledRange(buffer, 0);
    if (!recordSuccess(fetch, attempt) || !fetch.result.complete(range)) {
      range.close();
    }
  }

  private MemorySegment awaitBuffer(Fetch fetch, Attempt attempt) {
    while (true) {
      synchronized (lock) {
        if (attempt.thread.isInterrupted() || !activeFetches.contains(fetch)) {
          throw new StoreException(
              StoreException.Kind.UNAVAILABLE, "the GET was aborted while it waited for a buffer");
        }
        attempt.buffer = fetch.takeBuffer();
        if (!fetch.hasBuffer) {
          attempt.suspend();
          dispatcher.dispatchWaiting();
        } else if (attempt.buffer == null) {
          attempt.buffer = pool.tryAllocate(fetch.length, fetch.priority);
        }
        if (attempt.buffer != null) {
          return attempt.buffer;
        }
      }
      LockSupport.park();
    }
  }

  /** Returns whether {@code attempt} is the first to succeed. */
  private boolean recordSuccess(Fetch fetch, Attempt attempt) {
    synchronized (lock) {
      endCurrentAttempt(fetch, attempt);
      queue.recordResponse(fetch.read, false, attempt.sentNanos, System.nanoTime());
      hedgePolicy.recordSuccess(fetch, attempt.getElapsedNanos(System.nanoTime()));
      counters.addCount(fetch.priority, Counter.BYTES, fetch.length);
      boolean isFirst = deactivateFetch(fetch);
      dispatcher.dispatchWaiting();
      return isFirst;
    }
  }

  /** Returns the error to complete {@code fetch} with, or null if it continues or has ended. */
  private @Nullable RoostException recordFailure(
      Fetch fetch, Attempt attempt, Throwable failure, boolean isCorrupt) {
    boolean isObjectDamaged =
        failure instanceof StoreException response
            && (response.getKind() == StoreException.Kind.INVALID_RANGE
                || (response.getKind() == StoreException.Kind.NOT_FOUND
                    && isCurrentObject.test(fetch.objectKey)));
    synchronized (lock) {
      endCurrentAttempt(fetch, attempt);
      MemorySegment buffer = attempt.buffer;
      if (buffer != null && !(activeFetches.contains(fetch) && fetch.offerBuffer(buffer))) {
        pool.releaseBuffer(buffer);
      }
      if (isCorrupt || isObjectDamaged) {
        counters.addCount(fetch.priority, Counter.CORRUPT_READS, 1);
      } else if (failure instanceof StoreException storeFailure
          && storeFailure.getKind() == StoreException.Kind.THROTTLED) {
        counters.addCount(fetch.priority, Counter.THROTTLED_REQUESTS, 1);
        queue.recordResponse(fetch.read, true, attempt.sentNanos, System.nanoTime());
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
      dispatcher.dispatchWaiting();
      return error;
    }
  }

  private void endCurrentAttempt(Fetch fetch, Attempt attempt) {
    fetch.attempts.remove(attempt);
    // The caller's callbacks run on this thread, and must not see an interrupt meant for the GET.
    Thread.interrupted();
    attempt.suspend();
    counters.inFlightCount--;
  }

  private void deactivateFailedFetch(Fetch fetch, RoostException error) {
    deactivateFetch(fetch);
    counters.addCount(
        fetch.priority,
        error.getCode() == ErrorCode.OVERLOADED ? Counter.REFUSALS : Counter.FAILURES,
        1);
    if (error.getCode() == ErrorCode.STORE_UNAVAILABLE) {
      counters.addCount(fetch.priority, Counter.UNAVAILABLE_READS, 1);
    }
  }

  private void runTimer() {
    while (!isClosed) {
      Map<Fetch, RoostException> timedOut = new HashMap<>();
      boolean isIdle;
      synchronized (lock) {
        long now = System.nanoTime();
        dispatcher.dispatchWaiting();
        Fetch blocked = dispatcher.findBlockedScanFetch(now);
        if (blocked != null) {
          timedOut.put(blocked, blocked.createError(ErrorCode.OVERLOADED, "found no free buffer"));
        }
        for (Fetch fetch; (fetch = queue.pollExpiredRead(now)) != null; ) {
          timedOut.put(fetch, fetch.createTimeoutError());
        }
        for (Fetch fetch : dispatcher.startedFetches) {
          if (now - fetch.getDeadlineNanos() >= 0) {
            timedOut.put(fetch, fetch.createTimeoutError());
            hedgePolicy.recordTimeout(fetch);
          } else if (now - fetch.retryNanos >= 0) {
            retryOrHedge(fetch, now);
          }
        }
        timedOut.forEach(this::deactivateFailedFetch);
        dispatcher.dispatchWaiting();
        isIdle = activeFetches.isEmpty() && timedOut.isEmpty();
      }
      timedOut.forEach((fetch, error) ->
          VirtualThreads.startThread(() -> fetch.result.completeExceptionally(error)));
      LockSupport.parkNanos(isIdle ? Long.MAX_VALUE : TICK_NANOS);
    }
  }

  private void retryOrHedge(Fetch fetch, long now) {
    if (fetch.attempts.isEmpty()) {
      if (!fetch.read.isQueued()) {
        queue.requeueRead(fetch.read, fetch.getDeadlineNanos(), now);
        counters.addCount(fetch.priority, Counter.RETRIES, 1);
      }
      return;
    }
    // A slow body means a busy link. Repeating prefetches then keeps it congested.
    if (fetch.priority == Priority.PREFETCH && fetch.attempts.getFirst().buffer != null) {
      return;
    }
    if (fetch.read.isQueued()) {
      return;
    }
    long delayNanos = hedgePolicy.getDelayNanos(fetch.length);
    long elapsedNanos = fetch.attempts.getLast().getElapsedNanos(now);
    // A scan's slow body usually means a busy CPU or link, which a duplicate would make worse.
    boolean isReceivingScan =
        fetch.priority == Priority.SCAN && fetch.attempts.getLast().buffer != null;
    // The delay doubles with each attempt, because the whole fleet may be hedging this range.
    if (elapsedNanos > delayNanos << (fetch.attempts.size() - 1)
        && !isReceivingScan
        && fetch.priority != Priority.PREFETCH
        && fetch.attempts.size() < MAX_CONCURRENT_ATTEMPTS
        && hedgePolicy.canHedge(fetch)) {
      queue.requeueRead(fetch.read, fetch.getDeadlineNanos(), now);
      hedgePolicy.recordHedge();
      counters.addCount(fetch.priority, Counter.HEDGES, 1);
      return;
    }
    // The timeout grows with each failure, so that a store slower than it can still be read. It
    // runs from the newest attempt: a congested store answers the oldest one first.
    long timeoutNanos =
        Math.max(
            MIN_ATTEMPT_TIMEOUT_NANOS * (1 + fetch.failureCount),
            MAX_CONCURRENT_ATTEMPTS * delayNanos);
    if (elapsedNanos > timeoutNanos) {
      fetch.attempts.getFirst().thread.interrupt();
    }
  }

  private final class PooledRange implements FetchedRange {
    private final MemorySegment bytes;
    private final int chargedFillBytes;
    private boolean isReleased;

    PooledRange(MemorySegment bytes, int chargedFillBytes) {
      this.chargedFillBytes = chargedFillBytes;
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
          fillBytes -= chargedFillBytes;
          pool.releaseBuffer(bytes);
          dispatcher.dispatchWaiting();
        }
      }
    }
  }
}
