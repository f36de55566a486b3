package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StoreIdentity;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends BackupFixture {
  @BeforeEach
  void publishSegments() {
    publishSamples();
  }

  @Test
  void aReplayOfAllLoadsWithTheirIdsAppliesOnlyTheMissingOnes() {
    List<Consumer<Publisher>> loads = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      int id = index;
      LoadOptions options = LoadOptions.DEFAULT.withLoadId("load-" + id);
      loads.add(target -> {
        switch (id % 5) {
          case 0 ->
              target.publishSegment(
                  "mixed",
                  IdSet.of(id, 1000),
                  options.withStartVersion(target.readVersion("mixed")).withAllowRemovals(true));
          case 3 ->
              target.beginLoad("mixed", options).publishUpdate(IdUpdate.of(null, IdSet.of(id - 1)));
          default -> addIds(target, "mixed", id, 100 + id);
        }
        time.sleep(Duration.ofSeconds(10));
      });
    }
    loads.subList(0, 37).forEach(load -> load.accept(publisher));
    // The later loads leave their start records in the history before it is listed.
    createBackup(
        interceptOnce(
            InterceptingObjectStore.Operation.LIST,
            "history/mixed/",
            request -> {
              loads.subList(37, 40).forEach(load -> load.accept(publisher));
              return request.get();
            }),
        location,
        KEEP_ONE);
    ObjectStore restored = createStore();
    long floor = restoreBackup(restored, location).versionFloor();
    // The index of recent load ids has expired by then.
    time.sleep(Duration.ofDays(2));

    var replayer = new Publisher(restored, environment);
    loads.forEach(load -> load.accept(replayer));

    assertThat(replayer.readVersion("mixed")).isEqualTo(floor + 2);
    assertThat(replayer.readPointer("mixed").getData().object())
        .isEqualTo(publisher.readPointer("mixed").getData().object());
    assertVerifies(restored);
  }

  @Test
  void everySegmentSkipsTheNumbersThatTheOriginalMayHaveUsedThroughTwoRestores() {
    createBackup();
    ObjectStore first = createStore();
    long firstFloor = restoreBackup(first, location).versionFloor();
    var firstPublisher = new Publisher(first, environment);
    assertThat(firstPublisher.publishSegment("lacking", IdSet.of(1)).version())
        .isEqualTo(firstFloor);
    assertThat(addIds(firstPublisher, "opted-out", 20)).isEqualTo(firstFloor);
    var secondLocation = new InMemoryObjectStore();
    createBackup(first, secondLocation, KEEP_ONE);

    ObjectStore second = restoreAndVerify(secondLocation);

    assertThat(readPointers(second)).isEqualTo(readPointers(first));
    assertThat(second.get(VersionRecord.getKey("opted-out", 11))).isPresent();
    assertThat(addIds(new Publisher(second, environment), "opted-out", 21))
        .isGreaterThan(firstFloor + 999_999);
    assertVerifies(second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredStoreThatLosesItsFloorStillSkipsTheNumbers(boolean isPublisherRunning) {
    createBackup();
    ObjectStore restored = createStore();
    long floor = restoreBackup(restored, location).versionFloor();
    var running = new Publisher(restored, environment);
    running.publishSegment("new", IdSet.of(1));

    restored.delete("guard/version-floor");

    Publisher next = isPublisherRunning ? running : new Publisher(restored, environment);
    assertThat(addIds(next, "opted-out", 20)).isEqualTo(floor);
  }

  @Test
  void aServerThatRanThroughARestoreInPlaceDropsItsStoreId() {
    var identity = new StoreIdentity(store);
    identity.refreshIds();
    List<String> originalIds = identity.getIds();
    createBackup();
    listKeys("").forEach(store::delete);
    time.sleep(Duration.ofSeconds(1));

    restoreBackup(store, location);
    identity.refreshIds();

    assertThat(identity.getIds()).isNotEmpty().doesNotContainAnyElementsOf(originalIds);
  }

  @Test
  void refusesAPrefixThatIsNotEmpty() {
    createBackup();
    ObjectStore restored = restoreAndVerify(location);
    addIds(new Publisher(restored, environment), "opted-out", 20);
    ObjectStore extended = restoreAndVerify(location);
    new Publisher(extended, environment).publishSegment("new", IdSet.of(1));
    ObjectStore foreign = createStore();
    foreign.put("report.csv", new byte[1], WriteCondition.NONE);

    for (ObjectStore target : List.of(store, restored, extended, foreign)) {
      List<ObjectSummary> objects = target.list("");
      assertThatThrownBy(() -> restoreBackup(target, location))
          .hasMessageContaining("needs an empty prefix");
      assertThat(target.list("")).isEqualTo(objects);
    }
  }

  @Test
  void noCorruptByteOfABackupIsRestored() {
    createBackup();
    for (ObjectSummary object : location.list(Blob.PREFIX)) {
      ObjectStore damaged = createStore();
      copyObjects(location, damaged);
      byte[] content = damaged.get(object.key()).orElseThrow().content();
      content[content.length / 2] ^= 1;
      damaged.put(object.key(), content, WriteCondition.NONE);

      assertFails(ErrorCode.CORRUPT_DATA, () -> restoreBackup(createStore(), damaged));
    }
  }

  @Test
  void aSegmentThatIsDamagedInTheBackupIsSkippedOnlyOnRequest() {
    createBackup();
    listObjectBlobKeys("opted-out").forEach(location::delete);
    ObjectStore target = createStore();

    assertThatThrownBy(() -> restoreBackup(target, location))
        .hasMessageContainingAll("opted-out", "--skip-damaged");
    Restore.Report report =
        Restore.restoreBackup(
            target, location, environment, new Restore.Options(null, true), new TransferProgress());

    assertThat(report.omittedSegments()).containsExactly("opted-out");
    assertThat(report.segments()).hasSize(2);
    assertVerifies(target);
    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND,
        () ->
            new Publisher(target, environment)
                .addIds("opted-out", IdSet.of(1), LoadOptions.DEFAULT));
  }

  @Test
  void aResumedRestoreAnnouncesTheSegmentsThatTheFirstRunSkipped() {
    createBackup();
    ObjectStore damaged = createStore();
    copyObjects(location, damaged);
    listObjectBlobKeys("opted-out").forEach(damaged::delete);
    ObjectStore target = createStore();
    ObjectStore failing =
        createView(
            target,
            (_, key, request) -> key.equals("guard/origin") ? throwTimeout() : request.get());
    var options = new Restore.Options(null, true);
    assertFails(
        ErrorCode.STORE_UNAVAILABLE,
        () ->
            Restore.restoreBackup(failing, damaged, environment, options, new TransferProgress()));

    restoreBackup(target, location);

    assertThat(new StoreInspector(target, environment).listSegments())
        .extracting(CatalogEntry::segment)
        .containsExactly("deleted", "eu:empty", "opted-out");
    assertVerifies(target);
  }

  @Test
  void aRestoreThatWasInterruptedAfterItsLastStepRepeatsItsReport() {
    createBackup();
    ObjectStore target = createStore();
    ObjectStore failing =
        createView(
            target,
            (_, key, request) ->
                key.equals("guard/restore-audit") ? throwTimeout() : request.get());
    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> restoreBackup(failing, location));

    Restore.Report report = restoreBackup(target, location);

    assertThat(report.segments()).isEqualTo(restoreBackup(createStore(), location).segments());
    assertThat(target.get("guard/restore-audit")).isPresent();
    assertThat(restoreBackup(target, location)).isEqualTo(report);
  }

  @Test
  void anUnreadableBlobAffectsOnlyItsSegment() {
    createBackup();
    ObjectStore damaged =
        createUnreadableView(location, listObjectBlobKeys("opted-out").getFirst());

    Restore.Report report =
        Restore.restoreBackup(
            createStore(),
            damaged,
            environment,
            new Restore.Options(null, true),
            new TransferProgress());

    assertThat(report.omittedSegments()).containsExactly("opted-out");
  }

  @Test
  void resumesItsOwnBackupAlthoughALaterOneExists() {
    var keepTwo = new Backup.Options(2, false);
    createBackup(store, location, keepTwo);
    List<Pointer> expected = readPointers(store);
    ObjectStore target = createStore();
    ObjectStore failing =
        createView(
            target,
            (_, key, request) -> key.equals("pointers/opted-out") ? throwTimeout() : request.get());
    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> restoreBackup(failing, location));
    addIds(publisher, "opted-out", 20);
    createBackup(store, location, keepTwo);

    assertThatThrownBy(() ->
            Restore.restoreBackup(
                target,
                location,
                environment,
                new Restore.Options(2L, false),
                new TransferProgress()))
        .hasMessageContaining("another backup");
    assertThat(restoreBackup(target, location).number()).isEqualTo(1);
    assertThat(readPointers(target)).isEqualTo(expected);
  }
}
