package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.Ticket;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Batches that build on a {@link CommittedBase}. A negative id stands for a removal. */
@Timeout(120)
class PipelineTest extends StorageFixture {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile Consumer<String> beforeRequest = _ -> {};
  private final ObjectStore observedStore =
      new InterceptingObjectStore(store) {
        @Override
        protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
          beforeRequest.accept(operation + " " + key);
          T result = request.get();
          requests.add(operation + " " + key);
          return result;
        }
      };
  private Publisher writer = new Publisher(observedStore, environment);
  private volatile CommittedBase base;

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(1, 2));
  }

  @Test
  void aStreamReadsNoTicketObjectOrUpdateIds() {
    publishUpdate(3, 1);
    requests.clear();

    // The growing object replaces its two buffers, and then reuses them.
    IntStream.range(4, 400).forEach(id -> publishUpdate(id, 1).awaitResult());
    publishUpdate(-1, 393).awaitResult();

    assertThat(requests)
        .noneMatch(
            request -> request.matches("GET\\w* (catalog/tickets|data|history/a/updates)/.*"));
    assertContent("a", IntStream.range(2, 400).toArray());
  }

  @Test
  void aRemovalConflictsWithAnAdditionWhoseIdsItDoesNotRead() {
    publishUpdate(3, 1);
    publishUpdate(4, 1);

    assertFails(ErrorCode.CONFLICT, publishUpdate(-3, 1)::awaitResult);
    assertContent("a", 1, 2, 3, 4);
  }

  @Test
  void anOutdatedBaseLosesNoIdOfAnotherProcess() {
    publishUpdate(3, 1);
    PendingUpdate update = beginUpdate(4, 1);
    publisher.publishSegment("a", IdSet.of(1, 2, 3, 9));

    assertThat(publishBatch(update).awaitResult().version()).isEqualTo(4);
    assertContent("a", 1, 2, 3, 4, 9);
  }

  @Test
  void aPolicyChangeBeforeTheUpdateDecidesIt() {
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0, Duration.ZERO));
    publishUpdate(3, 1);
    publisher.updatePolicy("a", _ -> SegmentPolicy.DEFAULT);

    publishUpdate(-1, 2).awaitResult();

    assertContent("a", 2, 3);
  }

  @Test
  void aRestoredPointerThatLacksAPolicyChangeIsNotReplaced() {
    publishUpdate(3, 1);
    byte[] copy = store.get(Pointer.getKey("a")).orElseThrow().content();
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0, Duration.ZERO));
    assertThat(store.get(PointerSettings.getKey("a"))).isPresent();
    store.put(Pointer.getKey("a"), copy, WriteCondition.NONE);

    assertFails(ErrorCode.CORRUPT_DATA, publishUpdate(-1, 2)::awaitResult);
    assertThat(metadata.readPointer("a").pointer().getVersion()).isEqualTo(2);
  }

  @Test
  void aBaseWithoutARecordGetsOneFirst() {
    beforeRequest =
        request -> {
          if (request.equals("PUT " + VersionRecord.getKey("a", 2))) {
            throw new StoreException(StoreException.Kind.REJECTED, "injected failure");
          }
        };
    assertFails(ErrorCode.OUTCOME_UNKNOWN, publishUpdate(3, 1)::awaitResult);
    beforeRequest = _ -> {};

    publishUpdate(4, 1).awaitResult();

    assertThat(metadata.listArchivedVersions("a")).containsExactly(1L, 2L, 3L);
    assertContent("a", 1, 2, 3, 4);
  }

  @Test
  void aWaitingProcessKeepsItsTicket() {
    publishUpdate(3, 1);
    store.put(Ticket.getKey("a"), new Ticket(3, 4000).encode(), WriteCondition.NONE);
    long startMillis = time.currentTimeMillis();

    publishUpdate(4, 1).awaitResult();

    assertThat(time.currentTimeMillis() - startMillis).isGreaterThan(3000);
    assertThat(writer.wasContendedWithin("a", Duration.ofSeconds(5))).isTrue();
  }

  @Test
  void theNextBatchCommitsAfterTheRecordAndBeforeTheAnnouncement() {
    writer = new Publisher(observedStore, StorageEnvironment.SYSTEM);
    PendingUpdate first = beginUpdate(3, 1);
    PendingUpdate second = beginUpdate(4, 1);
    var nextTicket = new CompletableFuture<Boolean>();
    var nextRecord = new CompletableFuture<Boolean>();
    beforeRequest =
        request -> {
          if (request.equals("PUT " + Ticket.getKey("a")) && base != null) {
            nextTicket.complete(true);
          } else if (request.equals("PUT " + VersionRecord.getKey("a", 2))) {
            nextTicket.join();
          } else if (request.equals("PUT " + VersionRecord.getKey("a", 3))) {
            nextRecord.complete(true);
          } else if (request.equals("PUT catalog/head")) {
            nextRecord.join();
          }
        };
    UpdateBatch batch = writer.createBatch(first);
    batch.setPipeline(
        null,
        committed -> {
          base = committed;
          requests.clear();
          Thread.startVirtualThread(() -> publishBatch(second));
        });

    batch.publishUpdates(() -> {});

    assertThat(second.awaitResult().version()).isEqualTo(first.awaitResult().version() + 1);
    assertThat(requests.subList(0, requests.indexOf("PUT " + VersionRecord.getKey("a", 2))))
        .noneMatch(request -> request.startsWith("PUT data/"));
    assertContent("a", 1, 2, 3, 4);
  }

  private PendingUpdate publishUpdate(int id, long startVersion) {
    return publishBatch(beginUpdate(id, startVersion));
  }

  private PendingUpdate beginUpdate(int id, long startVersion) {
    PendingUpdate update =
        writer.beginUpdate(
            "a", LoadOptions.DEFAULT.withLoadId("id" + id).withStartVersion(startVersion), id < 0);
    update.setChange(id < 0 ? IdUpdate.of(null, IdSet.of(-id)) : IdUpdate.of(IdSet.of(id), null));
    return update;
  }

  private PendingUpdate publishBatch(PendingUpdate update) {
    UpdateBatch batch = writer.createBatch(update);
    batch.setPipeline(base, committed -> base = committed);
    batch.publishUpdates(() -> {});
    return update;
  }
}
