package io.roost.query.fetch;

import static io.roost.cache.load.RangeFetcher.Priority.CHECK;
import static io.roost.cache.load.RangeFetcher.Priority.PREFETCH;
import static io.roost.cache.load.RangeFetcher.Priority.SCAN;
import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.FetchStatistics.Counter;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RangeResponse;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.WriteCondition;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FetchSchedulerTest {
  private static final int MIB = 1 << 20;

  private final byte[] content = new byte[2 * MIB];
  private final AtomicInteger requestCount = new AtomicInteger();

  private volatile Runnable headerHook = () -> {};

  /** Runs before each body, with the GET's number starting from 1. */
  private volatile IntConsumer requestHook = _ -> {};

  private FetchScheduler scheduler;

  @BeforeEach
  void createScheduler() {
    new SplittableRandom(1).nextBytes(content);
    ObjectStore store = new InMemoryObjectStore();
    store.put("key", content, WriteCondition.NONE);
    ObjectStore hookedStore =
        new InterceptingObjectStore(store) {
          @Override
          public RangeResponse openRange(String key, long offset, long length) {
            headerHook.run();
            return super.openRange(key, offset, length);
          }

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            requestHook.accept(requestCount.incrementAndGet());
            return request.get();
          }
        };
    scheduler = new FetchScheduler(hookedStore, 8 * MIB);
  }

  @AfterEach
  @Timeout(30)
  void checkThatNoBufferLeaked() throws InterruptedException {
    scheduler.close();
    waitUntil(() -> scheduler.getStatistics().usedBufferBytes() == 0);
  }

  @Test
  void fillsLeaveHalfOfThePoolToStoreReads() {
    try (FetchedRange _ = scheduler.allocateBuffer(4 * MIB, Priority.CHECK).join()) {
      scheduler.fetch("key", 0, 2 * MIB, Priority.PREFETCH, _ -> {}).join().close();
      assertThat(scheduler.allocateBuffer(1, Priority.CHECK)).isCompletedExceptionally();
      assertThatThrownBy(scheduler.allocateBuffer(1, Priority.PREFETCH)::join)
          .hasMessageContaining("no buffer of 1 bytes is free");
    }
    scheduler.allocateBuffer(1, Priority.PREFETCH).join().close();
  }

  @Test
  void batchesLeaveConnectionsToChecks() {
    var responses = new CompletableFuture<Boolean>();
    requestHook = _ -> responses.join();
    var batchReads = fetchMany(500, 10, Priority.BATCH);
    var check = fetch(0, 10, CHECK);
    FetchStatistics statistics = scheduler.getStatistics();
    responses.complete(true);

    assertThat(statistics.getCount(Priority.BATCH, Counter.REQUESTS)).isEqualTo(128);
    assertThat(statistics.getCount(CHECK, Counter.REQUESTS)).isPositive();
    assertFetched(check, 0, 10);
    batchReads.forEach(read -> assertFetched(read, 0, 10));
  }

  @Test
  void retriesTransientFailures() {
    requestHook = number -> failIf(number <= 2, number == 1 ? Kind.THROTTLED : Kind.UNAVAILABLE);

    assertFetched(fetch(5, 1000, CHECK), 5, 1000);
    // A hedge can win before the throttled attempt has recorded its failure.
    waitUntil(() -> scheduler.getStatistics().inFlightCount() == 0);
    assertThat(scheduler.getStatistics().getCount(Counter.THROTTLED_REQUESTS)).isEqualTo(1);
  }

  @Test
  void mapsPermanentFailuresToErrorCodes() {
    assertFails(scheduler.fetch("missing", 0, 1, CHECK, _ -> {}), ErrorCode.VERSION_EXPIRED);
    assertFails(fetch(content.length, 1, CHECK), ErrorCode.CORRUPT_DATA);
    requestHook = _ -> failIf(true, Kind.REJECTED);
    assertFails(fetch(0, 1, CHECK), ErrorCode.STORE_UNAVAILABLE);
    assertThat(scheduler.getStatistics().getCount(Counter.UNAVAILABLE_READS)).isEqualTo(1);
  }

  @Test
  void reportsCorruptionOnlyWhenItRepeats() {
    AtomicInteger corruptReadCount = new AtomicInteger(2);
    Supplier<CompletableFuture<FetchedRange>> verifiedFetch =
        () ->
            scheduler.fetch(
                "key",
                0,
                10,
                CHECK,
                _ -> {
                  if (corruptReadCount.getAndDecrement() > 0) {
                    throw new IllegalStateException("checksum mismatch");
                  }
                });

    assertFetched(verifiedFetch.get(), 0, 10);
    corruptReadCount.set(Integer.MAX_VALUE);
    assertFails(verifiedFetch.get(), ErrorCode.CORRUPT_DATA);
  }

  @Test
  void hedgeAnswersForALostResponse() {
    requestHook =
        number -> {
          if (number == 1) {
            blockUntilInterrupted();
          }
        };

    assertFetched(fetch(0, 100, CHECK), 0, 100);
    assertThat(scheduler.getStatistics().getCount(Counter.HEDGES)).isPositive();
  }

  @Test
  void doesNotRepeatAPrefetchWithASlowBody() throws InterruptedException {
    Semaphore body = new Semaphore(0);
    requestHook = number -> body.acquireUninterruptibly(number == 1 ? 1 : 0);
    CompletableFuture<FetchedRange> prefetch = fetch(0, 100, PREFETCH);
    waitUntil(body::hasQueuedThreads);
    Thread.sleep(400);
    body.release();

    assertFetched(prefetch, 0, 100);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void silentStoreTimesOutWithinTheHedgeBudget() {
    requestHook = _ -> blockUntilInterrupted();

    fetchMany(50, 1, CHECK).forEach(fetch -> assertFails(fetch, ErrorCode.STORE_UNAVAILABLE));
    assertThat(scheduler.getStatistics().getCount(Counter.HEDGES)).isBetween(1L, 32L);
  }

  @Test
  void rangeThatTimedOutIsNotHedgedUntilItSucceeds() {
    requestHook = _ -> blockUntilInterrupted();
    assertFails(fetch(0, 100, CHECK), ErrorCode.STORE_UNAVAILABLE);
    long hedgeCount = scheduler.getStatistics().getCount(Counter.HEDGES);
    // Delays that double from 130 ms allow four hedges in 3 s.
    assertThat(hedgeCount).isBetween(1L, 4L);

    assertFails(fetch(0, 100, CHECK), ErrorCode.STORE_UNAVAILABLE);
    assertThat(scheduler.getStatistics().getCount(Counter.HEDGES)).isEqualTo(hedgeCount);

    requestHook = _ -> {};
    assertFetched(fetch(0, 100, CHECK), 0, 100);
    int lostRequestNumber = requestCount.get() + 1;
    requestHook =
        number -> {
          if (number == lostRequestNumber) {
            blockUntilInterrupted();
          }
        };
    assertFetched(fetch(0, 100, CHECK), 0, 100);
    assertThat(scheduler.getStatistics().getCount(Counter.HEDGES)).isGreaterThan(hedgeCount);
  }

  @Test
  void lateResponseOfACancelledFetchCannotOverwriteAnotherBuffer() throws InterruptedException {
    Semaphore lateResponse = new Semaphore(0);
    requestHook = number -> lateResponse.acquireUninterruptibly(number == 1 ? 1 : 0);
    CompletableFuture<FetchedRange> cancelled = fetch(0, 100, CHECK);
    waitUntil(lateResponse::hasQueuedThreads);
    cancelled.cancel(true);

    CompletableFuture<FetchedRange> next = fetch(500, 100, CHECK);
    waitUntil(next::isDone);
    lateResponse.release();
    waitUntil(() -> scheduler.getStatistics().inFlightCount() == 0);
    assertFetched(next, 500, 100);
  }

  @Test
  void scansCannotTakeTheBuffersReservedForChecks() {
    List<FetchedRange> held = holdBuffers(7, SCAN);
    CompletableFuture<FetchedRange> scan = scheduler.allocateBuffer(MIB, SCAN);

    assertThat(scan).isNotDone();
    assertFetched(fetch(0, MIB, CHECK), 0, MIB);
    scan.cancel(false);
    held.forEach(FetchedRange::close);
  }

  @Test
  void fetchWithoutABufferTimesOutAsOverloaded() {
    List<FetchedRange> held = holdBuffers(8, CHECK);

    assertFails(fetch(0, 1, CHECK), ErrorCode.OVERLOADED);
    held.forEach(FetchedRange::close);
  }

  @Test
  void fullQueueRefusesAtOnceWithoutAffectingChecks() {
    var neverRequested = new CompletableFuture<Boolean>();
    var scans =
        Stream.generate(() -> scheduler.fetchDeferred("key", 0, 1, neverRequested, _ -> {}))
            .limit(FetchScheduler.MAX_ACTIVE_FETCHES + 1)
            .toList();

    assertThat(scans.getLast()).isDone();
    assertFails(scans.getLast(), ErrorCode.OVERLOADED);
    assertFetched(fetch(0, 1, CHECK), 0, 1);
  }

  @Test
  void throttledReservedRequestsLimitDataReads() {
    ObjectStore reservedStore =
        scheduler.reserveRequests(
            new InterceptingObjectStore(new InMemoryObjectStore()) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                throw new StoreException(Kind.THROTTLED, "injected fault");
              }
            });
    for (int i = 0; i < 8; i++) {
      assertThatThrownBy(() -> reservedStore.get("catalog/head"))
          .isInstanceOf(StoreException.class);
    }

    List<CompletableFuture<FetchedRange>> prefetches = fetchMany(500, 1, PREFETCH);
    assertThat(prefetches.getLast()).isDone();
    assertFails(prefetches.getLast(), ErrorCode.OVERLOADED);
    prefetches.forEach(prefetch -> {
      var _ = prefetch.thenAccept(FetchedRange::close);
    });
  }

  @Test
  void deferredFetchesTakeNoBufferAndDoNotBlockEachOther() throws InterruptedException {
    var bufferRequests = Stream.generate(CompletableFuture<Boolean>::new).limit(200).toList();
    var fetches =
        bufferRequests.stream()
            .map(request -> scheduler.fetchDeferred("key", 7, MIB, request, _ -> {}))
            .toList();
    waitUntil(() -> scheduler.getStatistics().inFlightCount() == FetchScheduler.MAX_EARLY_REQUESTS);
    assertThat(scheduler.getStatistics().usedBufferBytes()).isZero();

    for (int i = fetches.size() - 1; i >= 10; i--) {
      bufferRequests.get(i).complete(true);
      assertFetched(fetches.get(i), 7, MIB);
    }
    fetches.forEach(fetch -> fetch.cancel(true));
    waitUntil(() -> scheduler.getStatistics().inFlightCount() == 0);
  }

  @Test
  void readTakesNoBufferBeforeItsResponseStarts() throws InterruptedException {
    Semaphore response = new Semaphore(0);
    headerHook = response::acquireUninterruptibly;
    List<CompletableFuture<FetchedRange>> fetches = fetchMany(20, MIB, PREFETCH);
    waitUntil(() -> response.getQueueLength() >= 20);

    assertThat(scheduler.getStatistics().usedBufferBytes()).isZero();
    fetches.forEach(fetch -> fetch.cancel(false));
    response.release(1000);
  }

  @Test
  void readThatCannotFitInAFragmentedPoolStopsBlockingOthers() {
    List<FetchedRange> held = holdBuffers(7, SCAN);
    List.of(1, 3, 5).forEach(index -> held.get(index).close());

    CompletableFuture<FetchedRange> blocked = scheduler.allocateBuffer(2 * MIB, SCAN);
    assertFetched(fetch(0, MIB, SCAN), 0, MIB);
    assertFails(blocked, ErrorCode.OVERLOADED);
    held.forEach(FetchedRange::close);
  }

  private List<FetchedRange> holdBuffers(int count, Priority priority) {
    return Stream.generate(() -> fetch(0, MIB, priority).join()).limit(count).toList();
  }

  private CompletableFuture<FetchedRange> fetch(int offset, int length, Priority priority) {
    return scheduler.fetch("key", offset, length, priority, _ -> {});
  }

  private List<CompletableFuture<FetchedRange>> fetchMany(
      int count, int length, Priority priority) {
    return IntStream.range(0, count).mapToObj(_ -> fetch(0, length, priority)).toList();
  }

  private void assertFetched(CompletableFuture<FetchedRange> fetch, int offset, int length) {
    try (FetchedRange range = fetch.join()) {
      MemorySegment expected = MemorySegment.ofArray(content).asSlice(offset, length);
      assertThat(range.getBytes().mismatch(expected)).isEqualTo(-1);
    }
  }

  private static void assertFails(CompletableFuture<FetchedRange> fetch, ErrorCode expected) {
    assertThat(RoostException.from(catchThrowable(fetch::join)).getCode()).isEqualTo(expected);
  }

  private static void failIf(boolean condition, Kind kind) {
    if (condition) {
      throw new StoreException(kind, "injected fault");
    }
  }

  private static void blockUntilInterrupted() {
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException interrupt) {
      throw new StoreException(Kind.UNAVAILABLE, "interrupted", interrupt);
    }
  }
}
