package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.TimeSource;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HedgedReadStoreTest {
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

  @Test
  void writeIsNotHedged() {
    createSlowStore(2).put("key", new byte[1], WriteCondition.IF_ABSENT);
    assertThat(requestCount).hasValue(1);
  }

  private ObjectStore createSlowStore(int permitCount) {
    return createStore(
        Duration.ofMillis(1), permitCount, _ -> TimeSource.SYSTEM.sleep(Duration.ofMillis(50)));
  }

  /** Calls {@code beforeRequest} with each request's number, counted from 1. */
  private ObjectStore createStore(Duration delay, int permitCount, IntConsumer beforeRequest) {
    return new HedgedReadStore(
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
