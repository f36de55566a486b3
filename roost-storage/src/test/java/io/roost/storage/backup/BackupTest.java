package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.RestoreGuard;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest extends BackupFixture {
  @BeforeEach
  void publishSegments() {
    publishSamples();
  }

  @Test
  void onlyReadsTheStore() {
    Set<Operation> operations = new HashSet<>();
    createBackup(
        createView(
            store,
            (operation, _, request) -> {
              operations.add(operation);
              return request.get();
            }),
        location,
        KEEP_ONE);

    assertThat(operations)
        .containsOnly(
            Operation.GET,
            Operation.GET_RANGE,
            Operation.OPEN_STREAM,
            Operation.LIST,
            Operation.GET_STORE_TIME);
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
  }

  @Test
  void aRestoreKeepsTheStartOfTheIdHistoryAndOmitsExpiredIds() {
    publisher.updatePolicy("opted-out", _ -> SegmentPolicy.DEFAULT);
    collector.collectGarbage();
    createBackup();
    time.sleep(Duration.ofDays(91));
    addIds(publisher, "opted-out", 21);
    collector.collectGarbage();
    createBackup();
    ObjectStore restored = restoreAndVerify(location);
    addIds(new Publisher(restored, environment), "opted-out", 22);
    // The one kept update, and two attempts of the new one.
    assertThat(restored.list("history/opted-out/updates/")).hasSize(3);

    assertThat(createCollector(restored).collectGarbage().problems()).isEmpty();

    assertThat(restored.list("history/opted-out/updates/")).hasSize(3);
    var history = IdHistory.readPage(restored, environment, "opted-out", 21, 10, Long.MAX_VALUE);
    assertThat(history.firstVersion()).isEqualTo(11);
    assertThat(history.entries())
        .extracting(entry -> entry.version() + " " + entry.action())
        .containsExactly("12 UNKNOWN", "11 ADD");

    time.sleep(Duration.ofDays(91));
    assertThat(createCollector(restored).collectGarbage().problems()).isEmpty();
    assertThat(restored.list("history/opted-out/updates/")).isEmpty();
  }

  @Test
  void aSecondBackupReadsOnlyThePointersTheirEvidenceAndWhatChanged() {
    createBackup();
    addIds(publisher, "opted-out", 10);
    List<String> readKeys = new ArrayList<>();

    Backup.Report report =
        createBackup(
            createView(
                store,
                (operation, key, request) -> {
                  if (operation != Operation.LIST && key.matches("(data|history|pointers)/.*")) {
                    readKeys.add(key);
                  }
                  return request.get();
                }),
            location,
            KEEP_ONE);

    assertThat(report.copiedCount()).isEqualTo(1);
    assertThat(readKeys)
        .map(key -> key.replaceFirst("/11-.*", "/11-"))
        .containsExactlyInAnyOrder(
            "pointers/deleted",
            "history/deleted/versions/2",
            "history/deleted/versions/3",
            "pointers/eu:empty",
            "history/eu:empty/versions/1",
            "history/eu:empty/versions/2",
            "pointers/opted-out",
            "history/opted-out/versions/11",
            "history/opted-out/versions/12",
            "history/opted-out/retention/first-kept-version",
            "history/opted-out/updates/11-",
            ObjectKey.getSegmentPrefix("opted-out") + "11-");
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
  }

  @Test
  void aHistoryOfSeveralPacksIsRestoredKeyByKey() {
    LoadOptions annotated = LoadOptions.DEFAULT.withNote("padding", "x".repeat(60_000));
    for (int version = 1; version <= 30; version++) {
      publisher.publishSegment("long", IdSet.of(version), annotated.withLoadId("load-" + version));
      store.put("history/long/later-kind/" + version, new byte[60_000], WriteCondition.NONE);
      if (version % 6 == 0) {
        createBackup();
      }
    }

    ObjectStore restored = restoreAndVerify(location);

    for (ObjectSummary object : store.list("history/")) {
      assertThat(restored.get(object.key()).map(StoredObject::content))
          .as(object.key())
          .hasValueSatisfying(content ->
              assertThat(content).isEqualTo(store.get(object.key()).orElseThrow().content()));
    }
  }

  @Test
  void publishesAndCollectionsAfterThePointerReadLeaveNoTrace() {
    ObjectStore racing =
        interceptOnce(
            Operation.LIST,
            "history/opted-out/",
            request -> {
              IntStream.range(20, 40).forEach(id -> addIds(publisher, "opted-out", id));
              runCollections(2);
              return request.get();
            });
    List<Pointer> expected = readPointers(store);

    createBackup(racing, location, KEEP_ONE);

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(expected);
  }

  @Test
  void repeatsASegmentWhoseObjectIsCollected() {
    ObjectStore racing =
        interceptOnce(
            Operation.GET_RANGE,
            ObjectKey.getSegmentPrefix("opted-out"),
            request -> {
              addIds(publisher, "opted-out", 20);
              publisher.updatePolicy("opted-out", _ -> SegmentPolicy.DEFAULT);
              runCollections(2);
              return request.get();
            });

    assertThat(createBackup(racing, location, KEEP_ONE).errors()).isEmpty();

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
  }

  @Test
  void deletesWhatNoKeptBackupNeeds() {
    var options = new Backup.Options(2, false);
    List<Integer> blobCounts = new ArrayList<>();
    for (int id = 20; id < 26; id++) {
      addIds(publisher, "opted-out", id);
      createBackup(store, location, options);
      blobCounts.add(location.list(Blob.PREFIX).size());
    }

    assertThat(blobCounts).containsExactly(6, 9, 9, 9, 9, 9);
    ObjectStore restored = createStore();
    Restore.restoreBackup(
        restored, location, environment, new Restore.Options(5L, false), new TransferProgress());
    assertThat(new MetadataReader(restored).readPointer("opted-out").pointer().getVersion())
        .isEqualTo(15);
    assertVerifies(restored);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/", "pointers/opted-out", "history/opted-out/versions/11"})
  void aDamagedSegmentKeepsItsPreviousCopyAndIsReported(String prefix) {
    Instant firstTime = createBackup().startTime();
    time.sleep(Duration.ofHours(1));
    IntStream.range(20, 30).forEach(id -> addIds(publisher, "opted-out", id));
    listKeys(prefix).forEach(key -> flipByte(key, 10));
    publisher.publishSegment("new", IdSet.of(1));

    assertThat(createBackup().errors())
        .singleElement()
        .asString()
        .contains("opted-out", "keeps its version 10");

    assertThat(restoreBackup(createStore(), location).segments())
        .allSatisfy(segment ->
            assertThat(segment.replayFrom().equals(firstTime))
                .isEqualTo(segment.segment().equals("opted-out")))
        .hasSize(4);
  }

  @Test
  void aStoreThatLostSegmentsOrVersionsReplacesNoCopyUntilItsRestoreIsConfirmed() {
    ObjectStore old = new InMemoryObjectStore();
    copyObjects(store, old);
    old.list("guard/origin").forEach(object -> old.delete(object.key()));
    addIds(publisher, "opted-out", 20);
    publisher.publishSegment("new", IdSet.of(1));
    createBackup();

    assertThat(createBackup(old, location, KEEP_ONE).errors()).hasSize(2);
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));

    new RestoreGuard(old, environment.createRetrier()).finishRestore(true, environment);
    assertThat(createBackup(old, location, KEEP_ONE).errors()).isEmpty();
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(old));
  }

  @Test
  void copiesAgainWhatTheLocationHasLost() {
    createBackup();
    for (int index = 0; index < 6; index++) {
      location.delete(location.list(Blob.PREFIX).get(index).key());
      createBackup();
      assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
    }
  }

  @Test
  void aFullBackupReplacesCorruptBlobs() {
    createBackup();
    location
        .list(Blob.PREFIX)
        .forEach(
            blob -> location.put(blob.key(), new byte[(int) blob.length()], WriteCondition.NONE));

    createBackup(store, location, new Backup.Options(1, true));

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
  }

  @Test
  void responsesThatAreDamagedInTransitAreReadAgain() {
    Set<String> damagedKeys = new HashSet<>();
    ObjectStore damaging =
        createView(
            store,
            (operation, key, request) -> {
              if (operation == Operation.GET_RANGE && damagedKeys.add(key)) {
                return true; // Leaves zeros in the buffer.
              }
              Object result = request.get();
              if (result instanceof Optional<?> found
                  && found.orElse(null) instanceof StoredObject object
                  && damagedKeys.add(key)) {
                object.content()[0] ^= 1;
              }
              return result;
            });

    assertThat(createBackup(damaging, location, KEEP_ONE).errors()).isEmpty();

    ObjectStore restored = restoreAndVerify(location);
    assertThat(
            restored.list("history/opted-out/updates/").stream()
                .map(object -> restored.get(object.key()).orElseThrow().content()))
        .containsExactlyElementsOf(
            listKeys("history/opted-out/updates/").stream()
                .map(key -> store.get(key).orElseThrow().content())
                .toList());
  }

  @Test
  void refusesALocationOfAnotherStoreAndAnEmptyStore() {
    createBackup();
    ObjectStore other = createStore();
    ObjectStore sameLocation = new InMemoryObjectStore();
    copyObjects(location, sameLocation);

    assertFails(ErrorCode.SEGMENT_NOT_FOUND, () -> createBackup(other, sameLocation, KEEP_ONE));
    copyObjects(store, other);
    assertThatThrownBy(() -> createBackup(other, sameLocation, KEEP_ONE))
        .hasMessageContaining("its own location");
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> createBackup(store, store, KEEP_ONE));
  }

  @Test
  void aDirectoryHoldsAnObjectOfSeveralParts(@TempDir Path directory) {
    publisher.publishSegment("large", IdSet.of(new Random(1).ints(6_000_000).toArray()));
    var files = new DirectoryStore(directory.resolve("new/backups"));
    String uploadId = files.createUpload(new Blob("0".repeat(32), 1, 0).getKey());

    createBackup(store, files, KEEP_ONE);
    assertThat(createBackup(store, files, KEEP_ONE).copiedCount()).isZero();

    assertThat(readPointers(restoreAndVerify(files))).isEqualTo(readPointers(store));
    assertThat(files.listUploads("")).as(uploadId).isEmpty();
  }
}
