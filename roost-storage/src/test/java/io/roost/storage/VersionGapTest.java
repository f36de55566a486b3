package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.evidence.PointerDamageException;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.LoadKeyAudit;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a restored store uses no version number again, and works across the skipped ones. */
class VersionGapTest extends DamageFixture {
  private final RestoreGuard guard = new RestoreGuard(store, environment.createRetrier());
  private final PointerRepairer repairer = new PointerRepairer(store, environment);

  @Test
  void existingAndNewSegmentsContinueAtTheFloor() {
    publishVersions(2);
    Map<String, byte[]> backup = createBackup();
    publishVersions(1);
    publisher.publishSegment("new", IdSet.of(1));

    long floor = restoreAndConfirm(backup);

    assertThat(floor).isGreaterThan(3).isLessThan(1L << 53);
    assertThat(addId(publisher, 9).version()).isEqualTo(floor);
    assertThat(publisher.publishSegment("new", IdSet.of(2)).version()).isEqualTo(floor);
    assertContent("vip", 2, 9);
    assertThat(inspector.readHistory("vip", 10))
        .extracting(entry -> entry.record().version() + " " + entry.state())
        .containsExactly(floor + " CURRENT", "3 LOST", "2 RETAINED", "1 RETAINED");
    assertFails(
        ErrorCode.VERSION_NOT_FOUND,
        () -> publisher.rollBackSegment("vip", 3, LoadOptions.DEFAULT));
    assertFails(
        ErrorCode.CONFLICT,
        () ->
            publisher.publishSegment(
                "vip", IdSet.of(2, 9), LoadOptions.DEFAULT.withBaseVersion(3L)));
    assertVerifies();
  }

  @Test
  void unconfirmedRestoreIsNeitherRepairedNorCollectedNorVerified() {
    publishVersions(3);
    String objectKey = readPointer().getData().getObjectKey();
    runCollections(1);
    Map<String, byte[]> backup = createBackup();
    backup.remove(POINTER_KEY);
    restoreBackup(backup);
    time.sleep(Duration.ofHours(2));

    for (Runnable command :
        List.<Runnable>of(
            () -> repairer.repairPointer("vip", objectKey),
            collector::collectGarbage,
            collector::planCollection)) {
      assertThatThrownBy(command::run).hasMessageContaining("was restored from a copy");
    }
    assertThat(inspector.verifySegments(List.of()).errors())
        .anyMatch(error -> error.contains("was restored from a copy"));
    assertThat(createBackup()).usingRecursiveComparison().isEqualTo(backup);

    long floor = confirmRestore();
    catalogWriter.rebuildCatalog();
    assertThat(repairer.repairPointer("vip", objectKey).pointer().getVersion()).isEqualTo(floor);
    assertContent("vip", 3);
    assertVerifies();
  }

  @Test
  void repairSkipsTheVersionsWhoseObjectsTheCopyLacks() {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    addId(publisher, 2);
    addId(publisher, 3);
    Map<String, byte[]> backup = createBackup();
    backup.keySet().removeIf(key -> key.startsWith(ObjectKey.PREFIX) && !key.equals(objectKey));
    long floor = restoreAndConfirm(backup);

    assertThat(repairer.repairPointer("vip", objectKey).pointer().getVersion()).isEqualTo(floor);

    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> metadata.readRecord(readPointer(), 2));
    assertThat(addId(publisher, 3).version()).isEqualTo(floor + 1);
    assertContent("vip", 1, 3);
    assertVerifies();

    var expectedGaps = readPointer().gaps();
    store.delete(POINTER_KEY);
    store.delete("settings/vip");
    assertThat(repairer.repairPointer("vip", null).pointer().gaps()).isEqualTo(expectedGaps);
    assertVerifies();
  }

  @Test
  void secondRepairRecoversTheLostRecordOfTheFirst() {
    restoreWithRecordInGap(() -> addId(publisher, 7));
    VersionRecord repairRecord = readPointer().history().getLast();
    long additionVersion = addId(publisher, 8).version();
    publisher.beginLoad("vip", LoadOptions.DEFAULT).publishUpdate(IdUpdate.of(null, IdSet.of(8)));
    var expectedGaps = readPointer().gaps();
    Stream.of(POINTER_KEY, "settings/vip", repairRecord.getKey()).forEach(store::delete);

    assertThat(repairer.repairPointer("vip", null).pointer().gaps()).isEqualTo(expectedGaps);

    assertThat(addId(new Publisher(store, environment), 8).version()).isEqualTo(additionVersion);
    assertContent("vip", 1);
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void secondRepairRevivesNoVersionWithoutAnyCopyOfThatRecord(int laterVersionCount) {
    restoreWithRecordInGap(() -> addId(publisher, 7));
    VersionRecord repairRecord = readPointer().history().getLast();
    IntStream.range(0, laterVersionCount).forEach(index -> addId(publisher, 8 + index));
    Stream.of(
            POINTER_KEY,
            "settings/vip",
            repairRecord.getKey(),
            VersionRecord.getLoadKey("vip", repairRecord.loadId()))
        .forEach(store::delete);

    repairer.repairPointer("vip", null);

    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> metadata.readRecord(readPointer(), 2));
    assertThat(readPointer().getData().object().cardinality()).isEqualTo(1 + laterVersionCount);
    assertVerifies();
  }

  @Test
  void expectedFailureRedeliveryAfterTheRepairOfALostRecordChangesNothing() {
    publishVersions(2);
    addId(publisher, 7);
    publisher.beginLoad("vip", LoadOptions.DEFAULT).publishUpdate(IdUpdate.of(null, IdSet.of(7)));
    IntStream.range(10, 10 + Pointer.MAX_HISTORY_LENGTH).forEach(id -> addId(publisher, id));
    store.delete(VersionRecord.getKey("vip", 2));
    store.delete(VersionRecord.getLoadKey("vip", "load-2"));
    long cardinality =
        repairer.repairPointer("vip", null).pointer().getData().object().cardinality();

    addId(new Publisher(store, environment), 7);

    long finalCardinality = readPointer().getData().object().cardinality();
    assertThatThrownBy(() -> assertThat(finalCardinality).isEqualTo(cardinality))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void lostRecordAfterTheRestoreOfAnIntactSegmentSkipsNoEarlierVersion() {
    publishVersions(2);
    long floor = restoreAndConfirm(createBackup());
    addId(publisher, 7);
    addId(publisher, 8);
    Stream.of(POINTER_KEY, "settings/vip", VersionRecord.getKey("vip", floor))
        .forEach(store::delete);

    assertThat(repairer.repairPointer("vip", null).pointer().gaps().containsVersion(2)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "1, true"})
  void repeatOfAnInterruptedRepairSkipsTheVersionsWhoseObjectsTheCopyLacks(
      int interruptionCount, boolean selectsOwnUpload) {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    addId(publisher, 2);
    Map<String, byte[]> backup = createBackup();
    backup.keySet().removeIf(key -> key.startsWith(ObjectKey.PREFIX) && !key.equals(objectKey));
    long floor = restoreAndConfirm(backup);
    var interrupted =
        new PointerRepairer(
            interceptAll(Operation.PUT, POINTER_KEY, _ -> throwTimeout()), environment);
    for (int index = 0; index < interruptionCount; index++) {
      assertFails(ErrorCode.STORE_UNAVAILABLE, () -> interrupted.repairPointer("vip", objectKey));
    }
    String uploadKey = listKeys(ObjectKey.getSegmentPrefix("vip") + floor).getFirst();

    repairer.repairPointer("vip", selectsOwnUpload ? uploadKey : objectKey);

    assertFails(ErrorCode.VERSION_EXPIRED, () -> metadata.readMinimumRecord(readPointer(), 2));
    // An upload has no record that shows which version it copies.
    assertThat(readPointer().gaps().containsVersion(1)).isEqualTo(selectsOwnUpload);
    addId(publisher, 2);
    assertContent("vip", 1, 2);
    assertVerifies();

    var expectedGaps = readPointer().gaps();
    store.delete(POINTER_KEY);
    store.delete("settings/vip");
    assertThat(repairer.repairPointer("vip", null).pointer().gaps()).isEqualTo(expectedGaps);
    runCollections(3);
    assertContent("vip", 1, 2);
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairOfACopySkipsTheVersionsAfterTheSelectedObject(boolean endsWithTombstone) {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    addId(publisher, 2);
    if (endsWithTombstone) {
      publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    }
    Map<String, byte[]> backup = createBackup();
    backup.remove(POINTER_KEY);
    restoreAndConfirm(backup);

    repairer.repairPointer("vip", objectKey);

    assertFails(ErrorCode.VERSION_EXPIRED, () -> metadata.readMinimumRecord(readPointer(), 2));
    assertVerifies();
  }

  @Test
  void repairWithoutAnyObjectSkipsEveryVersion() {
    publishVersions(2);
    Map<String, byte[]> backup = createBackup();
    backup.keySet().removeIf(key -> key.startsWith(ObjectKey.PREFIX));
    long floor = restoreAndConfirm(backup);

    repairer.repairPointer("vip", PointerRepairer.TOMBSTONE_KEY);

    assertThat(readPointer().gaps().getSuccessor(0)).isEqualTo(floor);
    publisher.publishSegment("vip", IdSet.of(1));
    assertVerifies();
  }

  @Test
  void repairSkipsTheVersionWhoseObjectTheCopyTruncated() {
    repairDamagedCopy(content -> Arrays.copyOf(content, content.length - 1));

    assertFails(ErrorCode.VERSION_EXPIRED, () -> metadata.readMinimumRecord(readPointer(), 2));
  }

  @Test
  void repairSkipsTheVersionWhoseObjectTheCopyCorrupted() {
    repairDamagedCopy(content -> new byte[content.length]);

    assertFails(ErrorCode.VERSION_EXPIRED, () -> metadata.readMinimumRecord(readPointer(), 2));
  }

  /** Restores a copy whose object of version 2 has {@code damage}, and selects version 1's. */
  private void repairDamagedCopy(UnaryOperator<byte[]> damage) {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    addId(publisher, 2);
    Map<String, byte[]> backup = createBackup();
    backup.compute(readPointer().getData().getObjectKey(), (_, content) -> damage.apply(content));
    restoreAndConfirm(backup);
    repairer.repairPointer("vip", objectKey);
  }

  @Test
  void repairOfAnObjectThatIsCorruptedAfterTheRestoreSkipsNoServedVersion() {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    publishVersions(1);
    confirmRestore();
    flipByte(readPointer().getData().getObjectKey(), 10);

    repairer.repairPointer("vip", objectKey);

    assertThat(metadata.readRecord(readPointer(), 2).loadId()).isEqualTo("load-2");
    assertVerifies();
  }

  @Test
  void repairOfAnObjectThatIsDeletedAfterTheRestoreSkipsNoServedVersion() {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    publishVersions(1);
    confirmRestore();
    store.delete(readPointer().getData().getObjectKey());

    repairer.repairPointer("vip", objectKey);

    assertThat(readPointer().gaps().containsVersion(2)).isFalse();
  }

  @Test
  void pointerFromBeforeTheGapIsNotServedWithoutACatalog() {
    publishVersions(2);
    long floor = confirmRestore();
    addId(publisher, 9);
    restorePointer(2);
    store.delete(CatalogHead.KEY);

    assertThatThrownBy(
            () -> new PointerVerifier(metadata, Runnable::run).readServablePointer("vip"))
        .isInstanceOf(PointerDamageException.class);
    assertThat(repairer.repairPointer("vip", null).pointer().getVersion()).isEqualTo(floor);
    assertContent("vip", 2, 9);
  }

  @Test
  void loadThatLosesTheRaceForTheGapGetsAConflict() {
    publishVersions(1);
    long floor = confirmRestore();
    var stalled = new Publisher(stallFirstPut(POINTER_KEY, () -> addId(publisher, 9)), environment);

    assertFails(ErrorCode.CONFLICT, () -> stalled.publishSegment("vip", IdSet.of(5)));

    assertThat(readPointer().getVersion()).isEqualTo(floor);
    assertContent("vip", 1, 9);
  }

  @Test
  void corruptFloorStopsPublishesUntilItIsRaisedAgain() {
    publishVersions(1);
    confirmRestore();
    flipByte(RestoreGuard.FLOOR_KEY, 3);

    assertFails(ErrorCode.CORRUPT_DATA, () -> addId(publisher, 9));
    assertThat(inspector.verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains(RestoreGuard.FLOOR_KEY);

    long floor = confirmRestore();
    assertThat(addId(publisher, 9).version()).isEqualTo(floor);
  }

  @Test
  void combinedLoadIdsOnBothSidesOfAGapAreIndexedAndGetKeys() {
    publishVersions(1);
    Map<Integer, Long> versions = new HashMap<>();
    for (int id = 100; id < 900; id++) {
      versions.put(id, addId(publisher, id).version());
      if (id == 400) {
        confirmRestore();
      }
    }
    var restarted = new Publisher(store, environment);
    versions.forEach(
        (id, version) -> assertThat(addId(restarted, id).version()).isEqualTo(version));

    runCollections(16);

    assertThat(IntStream.range(100, 600))
        .allMatch(id -> store.get(VersionRecord.getAdditionKey("vip", "add-" + id)).isPresent());
    assertThat(LoadKeyAudit.readAudit(metadata, "vip").orElseThrow().confirmed())
        .matches(range -> range.firstVersion() == 0 && range.endVersion() > versions.get(600));
    assertVerifies();
  }

  @Test
  void recordInAGapDoesNotOverwriteTheKeyOfAReplayedAddition() {
    restoreWithRecordInGap(() -> addId(publisher, 2));
    long replayedVersion = addId(publisher, 2).version();
    LoadOptions removing = LoadOptions.DEFAULT.withAllowRemovals(true);
    // Only a complete index block of 4,096 versions expires.
    long blockEndVersion = (replayedVersion / 4096 + 1) * 4096;
    while (readPointer().getVersion() < blockEndVersion + Pointer.MAX_HISTORY_LENGTH) {
      publisher.publishSegment("vip", IdSet.of(1), removing);
    }

    runCollections(20);

    assertThat(addId(new Publisher(store, environment), 2).version()).isEqualTo(replayedVersion);
    assertContent("vip", 1);
    assertVerifies();
  }

  @Test
  void loadKeyThatNamesARecordInAGapIsReportedAndRepaired() {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("replayed");
    String loadKey = VersionRecord.getLoadKey("vip", "replayed");
    restoreWithRecordInGap(() -> publisher.addIds("vip", IdSet.of(2), options));
    long replayedVersion = publisher.addIds("vip", IdSet.of(2), options).version();
    publishVersions(Pointer.MAX_HISTORY_LENGTH);
    // A backup during the replay can copy the load key before its publisher overwrites it.
    store.put(
        loadKey, metadata.findArchivedRecord("vip", 2).orElseThrow().encode(), WriteCondition.NONE);

    assertThat(inspector.verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains(loadKey);
    repairer.repairPointer("vip", null);

    assertThat(publisher.addIds("vip", IdSet.of(2), options).version()).isEqualTo(replayedVersion);
    assertVerifies();
  }

  @Test
  void copyAtAnotherAddressSkipsNumbersOnlyBeforeItsFirstPublish() {
    publishVersions(1);
    Map<String, byte[]> backup = createBackup();
    String addressKey = listKeys("guard/origin-times/").getFirst();
    backup.put(addressKey + "0", backup.remove(addressKey));
    listKeys("guard/origin-renewals/").forEach(backup::remove);

    restoreBackup(backup);
    assertThat(guard.finishRestore(false, environment)).isPresent();

    restoreBackup(backup);
    addId(new Publisher(store, environment), 9);
    assertThat(guard.finishRestore(false, environment)).isEmpty();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("roost.gapSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomLoadsRestoresAndRepairsReuseNoNumberAndLoseNoId(int seed) {
    record Backup(Map<String, byte[]> content, Set<Integer> ids, Map<Integer, Long> additions) {}
    var random = new Random(seed);
    publishVersions(1);
    Set<Integer> ids = new TreeSet<>(Set.of(1));
    Map<Integer, Long> additions = new HashMap<>();
    List<Backup> backups = new ArrayList<>();
    Set<Long> usedVersions = new HashSet<>(Set.of(1L));
    Publisher process = publisher;
    for (int id = 2; id < 150; id++) {
      time.sleep(Duration.ofSeconds(5));
      VersionRecord published = null;
      switch (random.nextInt(16)) {
        case 0 -> backups.add(new Backup(createBackup(), Set.copyOf(ids), Map.copyOf(additions)));
        case 1 -> {
          if (!backups.isEmpty()) {
            Backup backup = backups.get(random.nextInt(backups.size()));
            restoreAndConfirm(backup.content());
            ids = new TreeSet<>(backup.ids());
            additions = new HashMap<>(backup.additions());
            process = new Publisher(store, environment);
          }
        }
        case 2 -> runCollections(1);
        case 3 -> process = new Publisher(store, environment);
        case 4 -> {
          store.delete(POINTER_KEY);
          if (random.nextBoolean()) {
            store.delete("settings/vip");
          }
          if (random.nextBoolean()) {
            store.delete(CatalogHead.KEY);
          }
          repairer.repairPointer("vip", null);
        }
        case 5 -> {
          ids.add(id);
          published =
              process.publishSegment(
                  "vip", IdSet.of(toArray(ids)), LoadOptions.DEFAULT.withAllowRemovals(true));
        }
        case 6 -> {
          for (var addition : additions.entrySet()) {
            assertThat(addId(process, addition.getKey()).version()).isEqualTo(addition.getValue());
          }
        }
        case 7 -> confirmRestore();
        default -> {
          ids.add(id);
          published = addId(process, id);
          additions.put(id, published.version());
        }
      }
      if (published != null) {
        assertThat(usedVersions.add(published.version())).isTrue();
      }
      assertContent("vip", toArray(ids));
      assertThat(inspector.verifySegments(List.of()).errors()).isEmpty();
    }
  }

  private static int[] toArray(Set<Integer> ids) {
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Publishes two additions of {@code id} together, so that their load ids are combined ones. */
  private static VersionRecord addId(Publisher process, int id) {
    List<PendingUpdate> additions =
        Stream.of("add-", "other-")
            .map(prefix -> process.beginUpdate("vip", LoadOptions.DEFAULT.withLoadId(prefix + id)))
            .toList();
    additions.forEach(addition -> addition.setChange(IdUpdate.of(IdSet.of(id), null)));
    UpdateBatch batch = process.createBatch(additions.getFirst());
    assertThat(batch.tryAdd(additions.getLast())).isTrue();
    batch.publishUpdates(() -> {});
    return additions.getFirst().awaitResult();
  }

  /** Restores a backup that has the record of {@code load} as version 2, but not its object. */
  private void restoreWithRecordInGap(Runnable load) {
    publishVersions(1);
    String objectKey = readPointer().getData().getObjectKey();
    load.run();
    Map<String, byte[]> backup = createBackup();
    backup.keySet().removeIf(key -> key.startsWith(ObjectKey.PREFIX) && !key.equals(objectKey));
    restoreAndConfirm(backup);
    repairer.repairPointer("vip", objectKey);
  }

  private Map<String, byte[]> createBackup() {
    Map<String, byte[]> backup = new HashMap<>();
    listKeys("").forEach(key -> backup.put(key, store.get(key).orElseThrow().content()));
    return backup;
  }

  private void restoreBackup(Map<String, byte[]> backup) {
    listKeys("").forEach(store::delete);
    time.sleep(Duration.ofSeconds(1));
    backup.forEach((key, content) -> store.put(key, content, WriteCondition.NONE));
  }

  private long restoreAndConfirm(Map<String, byte[]> backup) {
    restoreBackup(backup);
    long floor = guard.finishRestore(false, environment).orElseThrow();
    assertThat(guard.finishRestore(false, environment)).isEmpty();
    catalogWriter.rebuildCatalog();
    return auditRestore(floor);
  }

  private long confirmRestore() {
    return auditRestore(guard.finishRestore(true, environment).orElseThrow());
  }

  private long auditRestore(long floor) {
    new RestoreAudit(store, environment.createRetrier())
        .recordDamage(floor, inspector.verifySegments(List.of()).failedSegments());
    return floor;
  }
}
