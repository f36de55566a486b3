package io.roost.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SegmentQueuesTest {
  private static final int MAX_REWRITE_COUNT = 32 * Runtime.getRuntime().availableProcessors();

  private final List<String> downloadedKeys = new CopyOnWriteArrayList<>();
  private final Semaphore uploads = new Semaphore(0);
  private volatile CompletableFuture<Boolean> uploadGate = CompletableFuture.completedFuture(true);

  @AutoClose
  private final Publisher publisher =
      new Publisher(
          new InterceptingObjectStore(new InMemoryObjectStore()) {
            @Override
            protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
              if (key.startsWith(ObjectKey.PREFIX) && operation == Operation.PUT) {
                uploads.release();
                uploadGate.join();
              } else if (key.startsWith(ObjectKey.PREFIX) && operation != Operation.LIST) {
                downloadedKeys.add(key);
              }
              return request.get();
            }
          });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerRetainsTheBaseOnlyWithItsMemory(boolean isMemoryContended) throws Exception {
    var budget = new MemoryBudget(3L << 30, Duration.ofHours(1));
    var queues = new SegmentQueues(publisher, Duration.ofHours(1));
    publisher.publishSegment("a", IdSet.of(1));
    reserveRewrites(budget, MAX_REWRITE_COUNT - 1);
    uploads.drainPermits();
    uploadGate = new CompletableFuture<>();
    Thread leader = startAddition(queues, budget, 2);
    uploads.acquire();
    Thread follower = startAddition(queues, budget, 3);
    while (queues.getWaitingCount() == 0) {
      Thread.sleep(1);
    }
    if (isMemoryContended) {
      Thread other =
          Thread.startVirtualThread(() -> {
            try (var reservation = budget.createReservation()) {
              reservation.reserveRewrite(null);
            }
          });
      while (other.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
    }

    uploadGate.complete(true);
    leader.join();
    follower.join();

    assertThat(publisher.readVersion("a")).isEqualTo(3);
    assertThat(downloadedKeys.stream().distinct()).hasSize(isMemoryContended ? 2 : 1);
  }

  @Test
  void theCoresLimitTheRewritesOfSmallSegments() {
    var budget = new MemoryBudget(3L << 30, Duration.ZERO);
    reserveRewrites(budget, MAX_REWRITE_COUNT);

    assertThatThrownBy(() -> reserveRewrites(budget, 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  private static void reserveRewrites(MemoryBudget budget, int count) {
    for (int index = 0; index < count; index++) {
      budget.createReservation().reserveRewrite(null);
    }
  }

  private Thread startAddition(SegmentQueues queues, MemoryBudget budget, int id) {
    PendingUpdate update = publisher.beginUpdate("a", LoadOptions.DEFAULT);
    publisher.setChange(update, IdUpdate.of(IdSet.of(id), null));
    return Thread.startVirtualThread(() -> {
      try (var reservation = budget.createReservation()) {
        queues.publishUpdate(update, reservation);
      }
    });
  }
}
