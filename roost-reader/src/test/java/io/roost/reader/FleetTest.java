package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.reader.ReaderFleet.waitForMembers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.RoostException;
import io.roost.reader.fleet.SavedRates;
import io.roost.storage.ObjectKey;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class FleetTest {
  private static final int SEGMENT_COUNT = 20;

  @AutoClose private final ReaderFleet fleet = new ReaderFleet();

  FleetTest() {
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      fleet.publish("s" + i, i);
    }
  }

  @Test
  void anotherReaderPlansAfterThePlannerDiesAndItsObjectsAreDamaged() {
    ReaderServer first = fleet.startReader();
    ReaderServer second = fleet.startReader();
    ReaderServer third = fleet.startReader();
    waitForMembers(List.of(first, second, third));
    assertThat(first.getFleet().isPlanner()).isTrue();

    first.close();
    for (String key : List.of("members/planner", "members/assignment")) {
      fleet.store.put(key, new byte[] {1, 2, 3}, WriteCondition.NONE);
    }

    assertAllAnswers(second);
    waitForMembers(List.of(second, third));
    assertAllAnswers(third);
  }

  @Test
  void aReaderLoadsWhatTheFleetUsedWithoutAnyTraffic() throws InterruptedException {
    ReaderServer first = fleet.startReader();
    // The first save may precede the end of the rate interval that counts these checks.
    sendChecksAndAwaitSave(first);
    sendChecksAndAwaitSave(first);
    ReaderServer second = fleet.startReader();
    waitForMembers(List.of(first, second));

    first.drain();
    assertThat(first.getFleet().getMembers()).containsExactly(second.getFleet().getSelf());
    assertThat(fleet.store.list("members/v1/")).hasSize(1);
    first.close();
    waitForCachedSegments(second);

    second.drain();
    second.close();
    waitForCachedSegments(fleet.startReader());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRestartedFleetIsReadyOnlyWithItsHotData(int readerCount) throws InterruptedException {
    SavedRates.writeHotSegment(fleet.store, "s0");
    var failedReadCount = new AtomicInteger();
    fleet.storeHook =
        key -> {
          if (key.startsWith(ObjectKey.PREFIX)) {
            failedReadCount.incrementAndGet();
            throw new StoreException(StoreException.Kind.REJECTED, "injected failure of " + key);
          }
        };
    var settings = ReaderFleet.createSettings(new ConnectionOptions("", null), null);
    List<ReaderServer> readers =
        Stream.generate(() -> fleet.createReader(settings)).limit(readerCount).toList();

    waitUntil(() -> failedReadCount.get() >= 8 || readers.stream().anyMatch(ReaderServer::isReady));
    assertThat(readers).noneMatch(ReaderServer::isReady);

    fleet.storeHook = _ -> {};
    waitUntil(() -> readers.stream().allMatch(ReaderServer::isReady));
    assertThat(readers)
        .anyMatch(reader ->
            reader
                .getServices()
                .cache()
                .hasPage(reader.getServices().resolver().findLatestVersion("s0"), 0));
  }

  @Test
  void aPlannerSavesItsRatesWhenItDrains() throws InterruptedException {
    ReaderServer reader = fleet.startReader();
    waitUntil(() -> readAssignmentEtag().isPresent());
    fleet.store.delete("members/assignment");

    reader.drain();
    assertThat(readAssignmentEtag()).isPresent();
  }

  @Test
  void aReaderThatHasLeftRefusesNewChecksSoThatItsDrainEnds() throws InterruptedException {
    ReaderServer reader = fleet.startReader();
    try (var client =
        RoostClient.builder(reader.getAddress().toString())
            .setCheckTimeout(Duration.ofSeconds(1))
            .connect()) {
      assertThat(client.contains("s1", 1).getValue()).isTrue();
      reader.drain();
      assertThatThrownBy(() -> client.contains("s1", 1)).isInstanceOf(RoostException.class);
    }
  }

  @Test
  void servesAloneWithoutPermissionForTheFleetsObjects() {
    fleet.denyFleetObjects();

    assertAllAnswers(fleet.startReader());
  }

  private void sendChecksAndAwaitSave(ReaderServer reader) {
    Optional<String> previousEtag = readAssignmentEtag();
    assertAllAnswers(reader);
    waitUntil(() -> !readAssignmentEtag().equals(previousEtag));
  }

  private Optional<String> readAssignmentEtag() {
    return fleet.store.get("members/assignment").map(StoredObject::etag);
  }

  private static void waitForCachedSegments(ReaderServer reader) {
    waitUntil(() -> reader.getStatistics().cache().pageCount() >= SEGMENT_COUNT);
  }

  private static void assertAllAnswers(ReaderServer reader) {
    try (var client = RoostClient.builder(reader.getAddress().toString()).connect()) {
      for (int i = 0; i < SEGMENT_COUNT; i++) {
        assertThat(client.contains("s" + i, i).getValue()).isTrue();
        assertThat(client.contains("s" + i, i + 1).getValue()).isFalse();
      }
    }
  }
}
