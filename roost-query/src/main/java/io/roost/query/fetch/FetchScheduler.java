package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.peer.RangeFutures;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import io.roost.query.fetch.Fetch.Attempt;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Runs ranged GETs in the order of a {@link StoreReadQueue}, with retries and hedges.
 *
 * <p>An active fetch is deferred, waiting in the queue, in flight with one or more attempts, or in
 * backoff. A hedge puts a fetch that is in flight back in the queue. Each attempt is a virtual
 * thread, which takes a buffer only once its response has started. It owns that buffer until its
 * GET has returned, so a late response can never overwrite a buffer that was reused.
 *
 * <p>One lock guards all state. It is never held during I/O, verification or the completion of a
 * future. A timer thread applies timeouts, retries and hedges while any fetch is active.
 */
public final class FetchScheduler implements RangeFetcher, ScanFetcher, AutoCloseable {
  /** For checks and batches. Batches leave a fifth to checks. */
  static final int MAX_CHECK_REQUESTS = 160;

  /** For prefetches and scans. */
  private static final int MAX_BACKGROUND_REQUESTS = 96;

  /** GETs of deferred fetches. Each can fill a socket buffer of 256 KiB. */
  static final int MAX_EARLY_REQUESTS = 64;

  /** The most GETs in flight. The store needs a connection pool of this size. */
  public static final int MAX_CONNECTIONS =
      MAX_CHECK_REQUESTS + MAX_BACKGROUND_REQUESTS + MAX_EARLY_REQUESTS;

  /** Bounds the heap of one priority's fetches, which peers can start without admission. */
  static final int MAX_ACTIVE_FETCHES = 2048;

  private static final int MAX_CONCURRENT_ATTEMPTS = 8;
  private static final long TICK_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final RateLimitedLogger logger = new RateLimitedLogger(FetchScheduler.class, Level.WARN);
  private final ObjectStore store;
  private final long bufferPoolBytes;
  private final Thread timer;
  private final BufferPool pool;
  private final StallDetector stallDetector = new StallDetector();
  private volatile boolean isClosed;
  private volatile Predicate<String> isCurrentObject = _ -> false;

  private final Object lock = new Object();
  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private final StoreReadQueue<Fetch> queue = new StoreReadQueue<>(System.nanoTime());
  private final Map<Priority, Map<Counter, Long>> counts = new EnumMap<>(Priority.class);
  private final Map<Priority, Set<Fetch>> activeFetches = new EnumMap<>(Priority.class);

  /** The deferred fetches that have sent no GET. */
  private final SequencedSet<Fetch> deferredFetches = new LinkedHashSet<>();

  /** The fetches that have sent a GET and are not deferred. */
  private final Set<Fetch> startedFetches = new LinkedHashSet<>();

  /** The attempts in flight, apart from the early ones. */
  private final Map<Priority, Integer> requestCounts = new EnumMap<>(Priority.class);

  private int earlyRequestCount;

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
          recordReservedResponse(key, false, sentNanos);
          return response;
        } catch (StoreException failure) {
          if (failure.getKind() == StoreException.Kind.THROTTLED) {
            recordReservedResponse(key, true, sentNanos);
          }
          throw failure;
        }
      }
    };
  }

  private void recordReservedResponse(String key, boolean isThrottled, long sentNanos) {
    synchronized (lock) {
      queue.recordReservedResponse(key, isThrottled, sentNanos, System.nanoTime());
    }
  }

  /** Pays for one pointer read before any data read, or returns false if the store is too busy. */
  public boolean tryAcquirePointerRead() {
    synchronized (lock) {
      return queue.tryStartPointerRead(System.nanoTime());
    }
  }

  /** Returns the reads per second to which throttling limits {@code objectKey}, or infinity. */
  public double getRateLimit(String objectKey) {
    synchronized (lock) {
      return queue.getRateLimit(objectKey, System.nanoTime());
    }
  }

  /** Returns the limit of the whole store in reads per second, or infinity. */
  public double getRateLimit() {
    synchronized (lock) {
      return queue.getRateLimit(System.nanoTime());
    }
  }

  public void scaleRateLimit(double factor) {
    synchronized (lock) {
      queue.scaleRateLimit(factor);
    }
  }

  /** Returns whether checks wait for a store that has answered no read for unusually long. */
  public boolean isStalled() {
    return stallDetector.isStalled();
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
      double expectedHits,
      Consumer<MemorySegment> verifier) {
    return submitFetch(
        new Fetch(objectKey, offset, length, priority, expectedHits, Fetch.NOW, verifier));
  }

  @Override
  public CompletableFuture<FetchedRange> fetchDeferred(
      String objectKey,
      long offset,
      int length,
      CompletableFuture<?> bufferRequest,
      Consumer<MemorySegment> verifier) {
    return submitFetch(
        new Fetch(objectKey, offset, length, Priority.SCAN, 0, bufferRequest, verifier));
  }

  /**
   * Returns a buffer for bytes from another source than the store. It fails with {@code overloaded}
   * if none is free: at once for a check, which then reads the store.
   */
  public CompletableFuture<FetchedRange> allocateBuffer(int length, Priority priority) {
    // A scan never holds this buffer while it waits for a store read.
    var buffer = pool.allocateBuffer(length, priority, priority != Priority.SCAN);
    if (!buffer.isDone() && (priority == Priority.CHECK || isClosed)) {
      buffer.completeExceptionally(Overload.createRefusal("no fetch buffer is free"));
    } else if (!buffer.isDone()) {
      LockSupport.unpark(timer);
    }
    return buffer;
  }

  public FetchStatistics getStatistics() {
    synchronized (lock) {
      Map<Priority, Map<Counter, Long>> copy = new EnumMap<>(Priority.class);
      counts.forEach((priority, values) -> copy.put(priority, Map.copyOf(values)));
      return new FetchStatistics(
          copy,
          earlyRequestCount + requestCounts.values().stream().mapToInt(count -> count).sum(),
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
      cancelled = activeFetches.values().stream().flatMap(Set::stream).toList();
      cancelled.forEach(this::deactivateFetch);
    }
    LockSupport.unpark(timer);
    cancelled.forEach(fetch -> fetch.result.completeExceptionally(Overload.createShutdownError()));
  }

  private CompletableFuture<FetchedRange> submitFetch(Fetch fetch) {
    boolean isDeferred = !fetch.bufferRequest.isDone();
    synchronized (lock) {
      addCount(fetch, Counter.FETCHES, 1);
      Set<Fetch> active = getActiveFetches(fetch);
      if (isClosed) {
        return CompletableFuture.failedFuture(Overload.createShutdownError());
      } else if (active.size() == MAX_ACTIVE_FETCHES
          || !(isDeferred
              ? deferredFetches.add(fetch)
              : queue.offerRead(fetch.read, fetch.getStartDeadlineNanos(), System.nanoTime()))) {
        addCount(fetch, Counter.REFUSALS, 1);
        return CompletableFuture.failedFuture(fetch.createQueueRefusal(stallDetector.isOverdue()));
      }
      if (active.isEmpty()) {
        LockSupport.unpark(timer);
      }
      active.add(fetch);
      startRequests();
    }
    if (isDeferred) {
      var _ = fetch.bufferRequest.thenRun(() -> resumeFetch(fetch));
    }
    var _ = fetch.result.handle((_, failure) -> failure != null && endFailedFetch(fetch, failure));
    return fetch.result;
  }

  /** Starts the timeouts of a deferred fetch. */
  private void resumeFetch(Fetch fetch) {
    synchronized (lock) {
      fetch.timeoutStartNanos = System.nanoTime();
      if (deferredFetches.remove(fetch)) {
        queue.requeueRead(fetch.read, fetch.getStartDeadlineNanos(), System.nanoTime());
        startRequests();
      } else if (getActiveFetches(fetch).contains(fetch)) {
        startedFetches.add(fetch);
      }
    }
  }

  private Set<Fetch> getActiveFetches(Fetch fetch) {
    return activeFetches.computeIfAbsent(fetch.priority, _ -> new HashSet<>());
  }

  private void addCount(Fetch fetch, Counter counter, long amount) {
    counts
        .computeIfAbsent(fetch.priority, _ -> new EnumMap<>(Counter.class))
        .merge(counter, amount, Long::sum);
  }

  private void startRequests() {
    long nowNanos = System.nanoTime();
    queue.startReads(
        nowNanos, fetch -> hasConnection(fetch.priority) && startAttempt(fetch, false));
    while (!deferredFetches.isEmpty()
        && earlyRequestCount < MAX_EARLY_REQUESTS
        && Double.isInfinite(queue.getRateLimit(deferredFetches.getFirst().objectKey, nowNanos))) {
      Fetch fetch = deferredFetches.removeFirst();
      queue.recordStart(fetch.read, nowNanos);
      var _ = startAttempt(fetch, true);
    }
  }

  private boolean hasConnection(Priority priority) {
    int batchCount = getRequestCount(Priority.BATCH);
    return switch (priority) {
      case CHECK, BATCH ->
          getRequestCount(Priority.CHECK) + batchCount < MAX_CHECK_REQUESTS
              && (priority == Priority.CHECK || batchCount < MAX_CHECK_REQUESTS * 4 / 5);
      case PREFETCH, SCAN ->
          getRequestCount(Priority.PREFETCH) + getRequestCount(Priority.SCAN)
              < MAX_BACKGROUND_REQUESTS;
    };
  }

  private int getRequestCount(Priority priority) {
    return requestCounts.getOrDefault(priority, 0);
  }

  private void addRequests(Fetch fetch, Attempt attempt, int count) {
    if (attempt.isEarly) {
      earlyRequestCount += count;
    } else {
      requestCounts.merge(fetch.priority, count, Integer::sum);
    }
  }

  private boolean startAttempt(Fetch fetch, boolean isEarly) {
    var attempt = new Attempt(isEarly, self -> runAttempt(fetch, self));
    if (!isEarly) {
      startedFetches.add(fetch);
    }
    addRequests(fetch, attempt, 1);
    addCount(fetch, Counter.REQUESTS, 1);
    attempt.thread.start();
    return fetch.attempts.add(attempt);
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
    if (!getActiveFetches(fetch).remove(fetch)) {
      return false;
    }
    queue.removeRead(fetch.read);
    startedFetches.remove(fetch);
    deferredFetches.remove(fetch);
    fetch.attempts.forEach(attempt -> attempt.thread.interrupt());
    return true;
  }

  private void runAttempt(Fetch fetch, Attempt attempt) {
    CompletableFuture<FetchedRange> buffer = null;
    boolean isReceived = false;
    try {
      try (RangeResponse response = store.openRange(fetch.objectKey, fetch.offset, fetch.length)) {
        long waitStartNanos = System.nanoTime();
        attempt.phase = Attempt.Phase.WAITING_FOR_BUFFER;
        fetch.bufferRequest.get();
        buffer = pool.allocateBuffer(fetch.length, fetch.priority, false);
        MemorySegment bytes = buffer.get().getBytes();
        attempt.startNanos = attempt.sentNanos + System.nanoTime() - waitStartNanos;
        attempt.phase = Attempt.Phase.RECEIVING;
        response.readBody(bytes);
      }
      isReceived = true;
      fetch.verifier.accept(buffer.resultNow().getBytes());
    } catch (InterruptedException | ExecutionException | RuntimeException | Error failure) {
      RoostException error =
          recordFailure(fetch, attempt, failure, isReceived && failure instanceof RuntimeException);
      if (buffer != null) {
        RangeFutures.discardResult(buffer);
      }
      if (error != null) {
        fetch.result.completeExceptionally(error);
      }
      return;
    }
    if (!recordSuccess(fetch, attempt) || !fetch.result.complete(buffer.resultNow())) {
      buffer.resultNow().close();
    }
  }

  /** Returns whether {@code attempt} is the first to succeed. */
  private boolean recordSuccess(Fetch fetch, Attempt attempt) {
    synchronized (lock) {
      endCurrentAttempt(fetch, attempt);
      queue.recordResponse(fetch.read, false, attempt.sentNanos, System.nanoTime());
      hedgePolicy.recordSuccess(fetch, System.nanoTime() - attempt.startNanos);
      stallDetector.recordResponse(System.nanoTime() - attempt.startNanos);
      addCount(fetch, Counter.BYTES, fetch.length);
      boolean isFirst = deactivateFetch(fetch);
      startRequests();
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
      if (isCorrupt || isObjectDamaged) {
        addCount(fetch, Counter.CORRUPT_READS, 1);
      } else if (failure instanceof StoreException storeFailure
          && storeFailure.getKind() == StoreException.Kind.THROTTLED) {
        addCount(fetch, Counter.THROTTLED_REQUESTS, 1);
        queue.recordResponse(fetch.read, true, attempt.sentNanos, System.nanoTime());
      }
      RoostException error = null;
      if (getActiveFetches(fetch).contains(fetch)) {
        error = isCorrupt ? fetch.recordCorruptRead(failure) : fetch.recordFailure(failure);
        Duration backoff =
            StoreRetrier.computeBackoff(fetch.failureCount, ThreadLocalRandom.current());
        fetch.retryNanos = System.nanoTime() + backoff.toNanos();
      }
      if (error != null) {
        deactivateFailedFetch(fetch, error);
      }
      startRequests();
      return error;
    }
  }

  private void endCurrentAttempt(Fetch fetch, Attempt attempt) {
    fetch.attempts.remove(attempt);
    // The caller's callbacks run on this thread, and must not see an interrupt meant for the GET.
    Thread.interrupted();
    addRequests(fetch, attempt, -1);
  }

  private void deactivateFailedFetch(Fetch fetch, RoostException error) {
    deactivateFetch(fetch);
    addCount(
        fetch, error.getCode() == ErrorCode.OVERLOADED ? Counter.REFUSALS : Counter.FAILURES, 1);
    if (error.getCode() == ErrorCode.STORE_UNAVAILABLE) {
      addCount(fetch, Counter.UNAVAILABLE_READS, 1);
    }
  }

  private void runTimer() {
    while (!isClosed) {
      Map<Fetch, RoostException> timedOut = new HashMap<>();
      boolean isIdle;
      synchronized (lock) {
        long now = System.nanoTime();
        boolean awaitsResponse = false;
        for (Fetch fetch : startedFetches) {
          awaitsResponse |=
              (fetch.priority == Priority.CHECK || fetch.priority == Priority.BATCH)
                  && !fetch.hasAttempt(Attempt.Phase.WAITING_FOR_BUFFER);
          if (now - fetch.getDeadlineNanos() >= 0) {
            timedOut.put(fetch, fetch.createTimeoutError());
            hedgePolicy.recordTimeout(fetch);
          } else if (now - fetch.retryNanos >= 0 && !fetch.read.isQueued()) {
            retryOrHedge(fetch, now);
          }
        }
        for (Fetch fetch; (fetch = queue.pollExpiredRead(now)) != null; ) {
          timedOut.putIfAbsent(fetch, fetch.createQueueRefusal(stallDetector.isOverdue()));
        }
        stallDetector.recordTick(awaitsResponse, TICK_NANOS, hedgePolicy.getDelayNanos(0));
        timedOut.forEach(this::deactivateFailedFetch);
        startRequests();
        isIdle = activeFetches.values().stream().allMatch(Set::isEmpty);
      }
      timedOut.forEach((fetch, error) ->
          VirtualThreads.startThread(() -> fetch.result.completeExceptionally(error)));
      pool.dispatchRequests();
      LockSupport.parkNanos(isIdle && !pool.hasRequests() ? Long.MAX_VALUE : TICK_NANOS);
    }
  }

  private void retryOrHedge(Fetch fetch, long now) {
    if (fetch.attempts.isEmpty()) {
      queue.requeueRead(fetch.read, fetch.getDeadlineNanos(), now);
      addCount(fetch, Counter.RETRIES, 1);
      return;
    }
    // A slow body usually means a busy CPU or link, which a duplicate would make worse.
    boolean isReceiving = fetch.hasAttempt(Attempt.Phase.RECEIVING);
    if (fetch.hasAttempt(Attempt.Phase.WAITING_FOR_BUFFER)
        || (isReceiving && fetch.priority == Priority.PREFETCH)) {
      return;
    }
    long delayNanos = hedgePolicy.getDelayNanos(fetch.length);
    long elapsedNanos = now - fetch.attempts.getLast().startNanos;
    // The delay doubles with each attempt, because the whole fleet may be hedging this range.
    if (elapsedNanos > delayNanos << (fetch.attempts.size() - 1)
        && !(isReceiving && fetch.priority == Priority.SCAN)
        && fetch.priority != Priority.PREFETCH
        && fetch.attempts.size() < MAX_CONCURRENT_ATTEMPTS
        && hedgePolicy.tryHedge(fetch)) {
      queue.requeueRead(fetch.read, fetch.getDeadlineNanos(), now);
      addCount(fetch, Counter.HEDGES, 1);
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
}
