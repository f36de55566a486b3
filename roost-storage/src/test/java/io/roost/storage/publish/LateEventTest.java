package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.UpdateFixture;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The requests and the memory that searches for late events take. */
@Timeout(120)
class LateEventTest extends UpdateFixture {
  private static final String UPDATE_PREFIX = "history/list/updates/";

  private final Instant start = getCurrentTime().minusSeconds(3600);

  @BeforeEach
  void setPolicy() {
    enableEventTime();
  }

  @Test
  void concurrentLateUpdatesShareTheirReads() throws Exception {
    int versionCount = 20;
    IntStream.range(0, versionCount)
        .forEach(id -> publishEvent(id, false, start.plusSeconds(1 + id)));
    var gate = new CompletableFuture<Boolean>();
    var readCount = new AtomicInteger();
    Publisher target =
        createPublisher(
            environment,
            Operation.GET,
            request -> {
              gate.join();
              readCount.incrementAndGet();
              return request.get();
            });
    List<PendingUpdate> updates =
        IntStream.range(0, 50).mapToObj(_ -> target.beginUpdate("list", OPTIONS)).toList();
    List<FutureTask<Boolean>> searches =
        IntStream.range(0, updates.size())
            .mapToObj(id ->
                new FutureTask<>(
                    () -> target.setChange(updates.get(id), createAddition(start, id)), true))
            .toList();
    for (FutureTask<Boolean> search : searches) {
      Thread thread = Thread.ofVirtual().start(search);
      while (thread.getState() != Thread.State.WAITING && !search.isDone()) {
        LockSupport.parkNanos(100_000);
      }
    }
    gate.complete(true);
    for (FutureTask<Boolean> search : searches) {
      search.get();
    }

    assertThat(readCount).hasValueLessThanOrEqualTo(2 * versionCount);
    publishBatch(updates);
    assertContent("list", IntStream.range(versionCount, updates.size()).toArray());
  }

  @Test
  void aSearchDecodesFewLargeUpdatesAtOnce() {
    int[] ids = IntStream.range(0, 600_000).toArray();
    for (int index = 1; index <= 4; index++) {
      publishBatch(List.of(beginUpdate(OPTIONS, createAddition(start.plusSeconds(index), ids))));
    }
    var activeCount = new AtomicInteger();
    var maxActiveCount = new AtomicInteger();
    Publisher target =
        createPublisher(
            new StorageEnvironment(
                time, new Random(1), VirtualThreads::startThread, Duration.ofSeconds(30)),
            Operation.OPEN_STREAM,
            request -> {
              maxActiveCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max);
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
              activeCount.decrementAndGet();
              return request.get();
            });
    PendingUpdate update = target.beginUpdate("list", OPTIONS);
    target.setChange(update, createAddition(start, -1));
    target.checkUpdate(update);

    assertThat(maxActiveCount).hasValueBetween(1, 3);
  }

  @Test
  void aThrottledSearchHoldsNoPermitBetweenItsAttempts() {
    publishEvent(1, false, start.plusSeconds(1));
    var target = new AtomicReference<Publisher>();
    var attemptCount = new AtomicInteger();
    List<Integer> freeCounts = new ArrayList<>();
    TimeSource observedTime =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return time.nanoTime();
          }

          @Override
          public long currentTimeMillis() {
            return time.currentTimeMillis();
          }

          @Override
          public void sleep(Duration duration) {
            if (attemptCount.get() > 0) {
              freeCounts.add(target.get().eventPermits.availablePermits());
            }
            time.sleep(duration);
          }
        };
    target.set(
        createPublisher(
            new StorageEnvironment(
                observedTime, new Random(1), Runnable::run, Duration.ofSeconds(30)),
            Operation.GET,
            request -> {
              if (attemptCount.incrementAndGet() <= 3) {
                throw new StoreException(StoreException.Kind.THROTTLED, "injected failure");
              }
              return request.get();
            }));

    PendingUpdate update = target.get().beginUpdate("list", OPTIONS);
    target.get().setChange(update, createAddition(start, 2));
    target.get().checkUpdate(update);

    assertThat(freeCounts).containsOnly(EventReader.createPermits().availablePermits());
  }

  @Test
  void aDamagedUpdateFailsOnlyTheOlderUpdatesOfABatch() {
    IntStream.range(0, 3).forEach(id -> publishEvent(id, false, start.plusSeconds(10L * id + 10)));
    store.delete(listKeys(UPDATE_PREFIX + "3-").getFirst());
    PendingUpdate older = beginUpdate(OPTIONS, createAddition(start.plusSeconds(15), 7));
    PendingUpdate newer = beginUpdate(OPTIONS, createAddition(start.plusSeconds(25), 2, 8));
    UpdateBatch batch = publisher.createBatch(older);
    assertThat(batch.tryAdd(newer)).isTrue();
    batch.publishUpdates(() -> {});

    assertFails(ErrorCode.CORRUPT_DATA, older::awaitResult);
    assertContent("list", 8);
  }

  private Publisher createPublisher(
      StorageEnvironment threads, Operation operation, Function<Supplier<?>, Object> updateReader) {
    return new Publisher(interceptAll(operation, UPDATE_PREFIX, updateReader), threads);
  }

  private static IdUpdate createAddition(Instant asOf, int... ids) {
    return IdUpdate.of(IdSet.of(ids), null, asOf);
  }
}
