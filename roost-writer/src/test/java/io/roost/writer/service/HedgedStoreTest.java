package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.TimeSource;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HedgedStoreTest {
  private final AtomicInteger requestCount = new AtomicInteger();

  @Test
  void slowReadSurvivesTheFailureOfItsHedges() {
    var failedHedges = new Semaphore(0);
    ObjectStore store =
        createStore(
            Duration.ofMillis(400),
            2,
            number -> {
              if (number > 1) {
                failedHedges.release();
                throw new StoreException(StoreException.Kind.UNAVAILABLE, "hedge " + number);
              }
              failedHedges.acquireUninterruptibly(2);
            });

    assertThat(store.get("key")).isEmpty();
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void readWithoutAPermitIsNotHedged() {
    assertThat(createSlowStore(0).get("key")).isEmpty();
    assertThat(requestCount).hasValue(1);
  }

  /** A known issue: a lost response then delays the segment's queued additions for 5 s. */
  @Test
  void expectedFailureLargeWriteIsHedged() {
    createSlowStore(2).put("key", new byte[2 << 20], WriteCondition.IF_ABSENT);

    assertThat(requestCount).hasValueBetween(1, 2);
    assertThatThrownBy(() -> assertThat(requestCount).hasValue(2))
        .isInstanceOf(AssertionError.class);
  }

  /** The first request ends once the hedge has begun, and the hedge after it. */
  @ParameterizedTest
  @CsvSource({
    "PRECONDITION_FAILED, PRECONDITION_FAILED, PRECONDITION_FAILED",
    "PRECONDITION_FAILED, UNAVAILABLE, UNAVAILABLE",
    "REJECTED, THROTTLED, UNAVAILABLE",
    "UNAVAILABLE, PRECONDITION_FAILED, UNAVAILABLE"
  })
  void writeFailsDefinitelyOnlyIfBothRequestsDo(Kind firstKind, Kind hedgeKind, Kind expectedKind) {
    var firstThread = new CompletableFuture<Thread>();
    var isHedged = new CompletableFuture<Boolean>();
    ObjectStore store =
        createStore(
            Duration.ofMillis(400),
            1,
            number -> {
              if (number == 1) {
                firstThread.complete(Thread.currentThread());
                isHedged.join();
                throw new StoreException(firstKind, "first");
              }
              isHedged.complete(true);
              while (firstThread.join().isAlive()) {
                TimeSource.SYSTEM.sleep(Duration.ofMillis(1));
              }
              throw new StoreException(hedgeKind, "hedge");
            });

    assertWriteFails(store, expectedKind);
  }

  @Test
  void failedConditionOfAHedgeLeavesTheOutcomeOfAPendingWriteUnknown() {
    var responsePermit = new Semaphore(0);
    ObjectStore store =
        createStore(
            Duration.ofMillis(400),
            1,
            number -> {
              if (number > 1) {
                throw new StoreException(Kind.PRECONDITION_FAILED, "hedge");
              }
              responsePermit.acquireUninterruptibly();
            });

    assertWriteFails(store, Kind.UNAVAILABLE);
    responsePermit.release();
  }

  private static void assertWriteFails(ObjectStore store, Kind expectedKind) {
    assertThatThrownBy(() -> store.put("key", new byte[1], WriteCondition.IF_ABSENT))
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.getKind()).isEqualTo(expectedKind));
  }

  private ObjectStore createSlowStore(int permitCount) {
    return createStore(
        Duration.ofMillis(1), permitCount, _ -> TimeSource.SYSTEM.sleep(Duration.ofMillis(50)));
  }

  /** Calls {@code beforeRequest} with each request's number, counted from 1. */
  private ObjectStore createStore(Duration delay, int permitCount, IntConsumer beforeRequest) {
    return new HedgedStore(
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            beforeRequest.accept(requestCount.incrementAndGet());
            return request.get();
          }
        },
        new RequestHedger(delay, permitCount));
  }
}
