package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.DamageFixture;
import io.roost.storage.ObjectKey;
import io.roost.storage.admin.PointerRepairer.Outcome;
import io.roost.storage.admin.StoreInspector.HistoryEntry;
import io.roost.storage.admin.StoreInspector.VersionState;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointerRepairerTest extends DamageFixture {
  private final PointerRepairer repairer = new PointerRepairer(store, environment);
  private final ObjectStore withoutPointerWrites =
      interceptAll(Operation.PUT, POINTER_KEY, _ -> throwTimeout());

  @ParameterizedTest
  @EnumSource
  void restoresVersionsLoadIdsAndPolicyAfterARebuild(Damage damage) {
    publishVersions(12);
    SegmentPolicy policy =
        publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofDays(7))).policy();
    List<HistoryEntry> history = inspector.readHistory("vip", 100);
    applyDamage(damage);
    catalogWriter.rebuildCatalog();

    assertRepair(Outcome.RESTORED, 12, 12);

    assertThat(inspector.readHistory("vip", 100)).isEqualTo(history);
    assertThat(readPointer().policy()).isEqualTo(policy);
    assertThat(publisher.beginLoad("vip", LoadOptions.DEFAULT.withLoadId("load-2")).isRepeated())
        .isTrue();
    assertThat(publisher.publishSegment("vip", IdSet.of(13)).version()).isEqualTo(13);
  }

  @ParameterizedTest
  @EnumSource
  void restoresAVersionThatOnlyTheCatalogKnowsAndRetainsItsPredecessors(Damage damage) {
    publishVersions(3);
    deleteEvidence();
    applyDamage(damage);

    assertRepair(Outcome.RESTORED, 3, 3);

    publisher.updatePolicy("vip", _ -> SegmentPolicy.DEFAULT);
    runCollections(1);
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(3);
    // The version may have been an addition.
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("vip", IdSet.of(4)));
    publishVersions(10);
    assertVerifies();
  }

  @Test
  void loadThatSpansARestoreDoesNotReplaceAVersionThatOnlyTheCatalogKnows() {
    publishVersions(2);
    var load = publisher.beginLoad("vip", LoadOptions.DEFAULT);
    byte[] pointerCopy = store.get(POINTER_KEY).orElseThrow().content();
    store.delete(publisher.publishSegment("vip", IdSet.of(3)).getKey());
    store.put(POINTER_KEY, pointerCopy, WriteCondition.NONE);

    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> load.publishIds(IdSet.of(99)));

    assertRepair(Outcome.REPUBLISHED, 4, 3);
  }

  @Test
  void anAdditionThatARepairUndidCanBeReplayed() {
    String key = publisher.publishSegment("vip", IdSet.of(1)).data().getObjectKey();
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("addition");
    publisher.addIds("vip", IdSet.of(2), options);
    store.delete(POINTER_KEY);
    new PointerRepairer(store, environment).repairPointer("vip", key);

    publisher.addIds("vip", IdSet.of(2), options);

    assertContent("vip", 1, 2);
  }

  @Test
  void unreadableRecordBesideALostPointerUndoesNoLoad() {
    publisher.publishSegment("vip", IdSet.of(1));
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("addition");
    publisher.addIds("vip", IdSet.of(2), options);
    String key = publisher.addIds("vip", IdSet.of(3), LoadOptions.DEFAULT).getKey();
    publisher.publishSegment("vip", IdSet.of(1), LoadOptions.DEFAULT.withAllowRemovals(true));
    byte[] record = store.get(key).orElseThrow().content();
    store.put(key, new byte[record.length], WriteCondition.NONE);
    store.delete(POINTER_KEY);

    assertFails(ErrorCode.CORRUPT_DATA, () -> repairer.repairPointer("vip", null));

    store.put(key, record, WriteCondition.NONE);
    repairer.repairPointer("vip", null);
    publisher.updatePolicy("vip", _ -> SegmentPolicy.DEFAULT);
    assertThat(publisher.addIds("vip", IdSet.of(2), options).version()).isEqualTo(2);
    assertContent("vip", 1);
  }

  @Test
  void versionWithoutAnyRecordIsLost() {
    publishVersions(3);
    deleteEvidence();
    restorePointer(1);
    catalogWriter.rebuildCatalog();

    assertRepair(Outcome.RESTORED, 3, 3);

    assertThat(inspector.readHistory("vip", 100))
        .extracting(HistoryEntry::state)
        .containsExactly(VersionState.CURRENT, VersionState.LOST, VersionState.RETAINED);
    assertFails(
        ErrorCode.VERSION_EXPIRED, () -> publisher.rollBackSegment("vip", 2, LoadOptions.DEFAULT));
  }

  @Test
  void latestCopyFromABackupReplacesReconstructedRecords() {
    publishVersions(3);
    deleteEvidence();
    store.delete(POINTER_KEY);
    catalogWriter.rebuildCatalog();

    restorePointer(3);
    runCollections(2);

    assertVerifies();
    assertThat(readPointer().history())
        .allSatisfy(record ->
            assertThat(metadata.findArchivedRecord("vip", record.version())).contains(record));
  }

  @Test
  void republishesTheAcknowledgedContentOfANumberWithTwoObjects() {
    publishVersions(2);
    Load load = publisher.beginLoad("vip", LoadOptions.DEFAULT);
    publishVersions(1);
    restorePointer(2);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> load.publishIds(IdSet.of(99)));

    assertRepair(Outcome.REPUBLISHED, 4, 3);
  }

  @Test
  void skipsTheNumberOfAnUnrecordedUploadEvenAfterAnInterruptedRepair() {
    publishVersions(2);
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        () -> new Publisher(withoutPointerWrites, environment).publishSegment("vip", IdSet.of(99)));
    store.delete(POINTER_KEY);
    assertFails(
        ErrorCode.STORE_UNAVAILABLE,
        () -> new PointerRepairer(withoutPointerWrites, environment).repairPointer("vip", null));

    assertThat(repairer.repairPointer("vip", null).pointer().getVersion()).isGreaterThan(3);

    assertContent("vip", 2);
    assertVerifies();
  }

  @Test
  void requiresAnObjectKeyIfOnlyObjectsRemain() {
    publishVersions(2);
    String key = readPointer().getData().getObjectKey();
    deleteEvidence();
    store.delete(POINTER_KEY);
    store.delete(CatalogHead.KEY);

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", key);
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> repairer.repairPointer("vip", "data/other"));
    for (int index = 0; index < store.get(key).orElseThrow().content().length; index++) {
      flipByte(key, index);
      assertFails(ErrorCode.CORRUPT_DATA, () -> repairer.repairPointer("vip", key));
      flipByte(key, index);
    }

    // Version 3 may have been a tombstone.
    assertThat(repairer.repairPointer("vip", key).pointer().getVersion()).isEqualTo(4);
    assertRepair(Outcome.INTACT, 4, 2);
  }

  @Test
  void recoversAnObjectThatAnEarlierReleaseDroppedFromTheCatalog() {
    publishVersions(1);
    String key = readPointer().getData().getObjectKey();
    byte[] content = store.get(key).orElseThrow().content();
    listKeys("").forEach(store::delete);
    catalogWriter.rebuildCatalog();
    store.put(key, content, WriteCondition.NONE);
    runCollections(1);

    assertThat(repairer.repairPointer("vip", key).outcome()).isEqualTo(Outcome.REPUBLISHED);

    assertRepair(Outcome.INTACT, 2, 1);
  }

  @Test
  void requiresAnObjectKeyIfTheLatestObjectIsMissing() {
    publishVersions(2);
    store.delete(readPointer().getData().getObjectKey());
    store.delete(POINTER_KEY);

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", listKeys(ObjectKey.PREFIX).getFirst());
  }

  @Test
  void publishesNoTombstoneForASegmentWhoseOnlyObjectIsMissing() {
    publishVersions(1);
    String key = readPointer().getData().getObjectKey();
    byte[] content = store.get(key).orElseThrow().content();
    store.delete(key);
    store.delete(POINTER_KEY);

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("no object is left", "--object none");

    store.put(key, content, WriteCondition.NONE);
    assertRepair(Outcome.RESTORED, 1, 1);
  }

  @Test
  void anAdditionThatATombstoneOfARepairLostCanBeReplayed() {
    publishVersions(1);
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("addition");
    publisher.addIds("vip", IdSet.of(2), options);
    listKeys(ObjectKey.PREFIX).forEach(store::delete);
    store.delete(POINTER_KEY);
    repairer.repairPointer("vip", PointerRepairer.TOMBSTONE_KEY);
    publisher.publishSegment("vip", IdSet.of(1));

    publisher.addIds("vip", IdSet.of(2), options);

    assertContent("vip", 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheDamagedObjectOfAConsistentPointer(boolean isMissing) {
    publishVersions(2);
    List<String> keys = listKeys(ObjectKey.PREFIX);
    if (isMissing) {
      store.delete(keys.getLast());
    } else {
      flipByte(keys.getLast(), 10);
    }

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", keys.getFirst());
    assertThat(repairer.repairPointer("vip", keys.getFirst()).outcome())
        .isEqualTo(Outcome.REPUBLISHED);

    assertContent("vip", 1);
    assertVerifies();
  }

  @Test
  void lastVersionOfAnEarlierReleaseIsNotSkippedWithoutPointerAndCatalog() {
    String key = publishUnrecordedSuccessor();
    store.delete(POINTER_KEY);

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", key);

    repairer.repairPointer("vip", key);
    assertContent("vip", 2);
  }

  @Test
  void restoredPointerOfAnEarlierReleaseIsNotServedAfterALossOfTheCatalog() {
    String key = publishUnrecordedSuccessor();
    deleteEvidence();

    catalogWriter.rebuildCatalog();

    assertThat(readCatalog()).containsEntry("vip", CatalogEntry.createUnknown("vip").version());
    assertThat(collector.collectGarbage().problems()).hasSize(1);
    assertFails(
        ErrorCode.CORRUPT_DATA, () -> publisher.addIds("vip", IdSet.of(3), LoadOptions.DEFAULT));
    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", key);
    repairer.repairPointer("vip", key);
    assertContent("vip", 2);
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedUploadOfAnEarlierReleaseIsNoDamageWithAnIntactCatalog(boolean hasRecord) {
    rebuildCatalogAsEarlierRelease(publishUnrecordedSuccessor());
    if (!hasRecord) {
      deleteEvidence();
    }

    assertThat(inspector.readHistory("vip", 10)).hasSize(1);
    catalogWriter.rebuildCatalog();

    assertThat(readCatalog()).containsEntry("vip", 1L);
  }

  @Test
  void abandonedUploadOfAnEarlierReleaseIsNoDamageWithoutACatalogAfterACollection() {
    rebuildCatalogAsEarlierRelease(publishUnrecordedSuccessor());
    runCollections(1);
    store.delete(CatalogHead.KEY);

    catalogWriter.rebuildCatalog();

    assertThat(readCatalog()).containsEntry("vip", 1L);
  }

  @Test
  void unrecordedSuccessorOfARecordedVersionIsNotSkipped() {
    String key = publishUnrecordedSuccessor();

    catalogWriter.rebuildCatalog();

    assertThat(readCatalog()).doesNotContainEntry("vip", 1L);
    assertThat(collector.collectGarbage().problems()).hasSize(1);
    assertFails(
        ErrorCode.CORRUPT_DATA, () -> publisher.addIds("vip", IdSet.of(3), LoadOptions.DEFAULT));
    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .hasMessageContainingAll("--object", key);
    repairer.repairPointer("vip", key);
    assertContent("vip", 2);
    assertVerifies();
  }

  @Test
  void lastVersionOfAnEarlierReleaseSurvivesARestoredPointerAndALostCatalog() {
    String key = publishUnrecordedSuccessor();

    for (int index = 0; index < 4; index++) {
      time.sleep(Duration.ofHours(2));
      assertThat(collector.collectGarbage().problems()).hasSize(1);
    }

    assertThat(inspector.verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains("roost repair vip");
    repairer.repairPointer("vip", key);
    assertContent("vip", 2);
    assertVerifies();
  }

  @Test
  void lastVersionOfAnEarlierReleaseSurvivesARestoredPointerAndThatReleasesRebuild() {
    String key = publishUnrecordedSuccessor();
    rebuildCatalogAsEarlierRelease(key);

    runCollections(4);

    assertThat(inspector.verifySegments(List.of()).warnings())
        .singleElement()
        .asString()
        .contains(key);
    repairer.repairPointer("vip", key);
    assertContent("vip", 2);
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairWithAnObjectKeyThatLosesARaceGetsAConflict(boolean isTombstone) {
    publishVersions(2);
    String key =
        isTombstone ? PointerRepairer.TOMBSTONE_KEY : listKeys(ObjectKey.PREFIX).getFirst();
    store.delete(POINTER_KEY);
    ObjectStore stalling = stallFirstPut(POINTER_KEY, () -> repairer.repairPointer("vip", null));

    assertFails(
        ErrorCode.CONFLICT,
        () -> new PointerRepairer(stalling, environment).repairPointer("vip", key));

    assertContent("vip", 2);
  }

  @Test
  void repairThatLosesARaceDoesNotClaimToHaveRestoredTheLatestVersion() {
    publishVersions(2);
    String key = listKeys(ObjectKey.PREFIX).getFirst();
    store.delete(POINTER_KEY);
    ObjectStore stalling = stallFirstPut(POINTER_KEY, () -> repairer.repairPointer("vip", key));

    assertThat(new PointerRepairer(stalling, environment).repairPointer("vip", null).outcome())
        .isEqualTo(Outcome.INTACT);
  }

  @Test
  void repairWhoseResponseIsLostFindsItsVersion() {
    publishVersions(2);
    String key = listKeys(ObjectKey.PREFIX).getFirst();
    store.delete(POINTER_KEY);
    ObjectStore lossy =
        interceptOnce(
            Operation.PUT,
            POINTER_KEY,
            request -> {
              var _ = request.get();
              return throwTimeout();
            });

    assertThat(new PointerRepairer(lossy, environment).repairPointer("vip", key).outcome())
        .isEqualTo(Outcome.REPUBLISHED);
    assertContent("vip", 1);
  }

  @Test
  void readsNoKeyOfACombinedLoad() {
    publishVersions(260);
    VersionRecord original = metadata.findArchivedRecord("vip", 2).orElseThrow();
    Map<String, String> notes =
        Map.of(CombinedLoads.NOTE, CombinedLoads.formatEntry("event", "+1:00000000"));
    store.put(
        original.getKey(),
        new VersionRecord("vip", 2, original.data(), "load-2", Instant.EPOCH, "", notes).encode(),
        WriteCondition.NONE);
    store.put(LoadIndex.getMarkerKey("vip"), new byte[0], WriteCondition.NONE);
    runCollections(1);
    String additionKey = VersionRecord.getAdditionKey("vip", "event");
    assertThat(store.get(additionKey)).isPresent();
    store.delete(original.getKey());
    store.delete(VersionRecord.getLoadKey("vip", "load-2"));

    new PointerRepairer(interceptAll(Operation.GET, additionKey, _ -> throwTimeout()), environment)
        .repairPointer("vip", null);

    assertThat(metadata.findArchivedRecord("vip", 2)).contains(VersionRecord.createLost("vip", 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void policyThatIsLostWithThePointerBecomesTheStrictest(boolean isMissing) {
    publishVersions(1);
    publisher.updatePolicy("vip", _ -> new SegmentPolicy(0, Duration.ofDays(7)));
    List.of(POINTER_KEY, "settings/vip")
        .forEach(isMissing ? store::delete : key -> flipByte(key, 10));
    assertThat(collector.collectGarbage().problems()).hasSize(1);

    assertRepair(Outcome.RESTORED, 1, 1);

    assertThat(readPointer().policy().retention()).isGreaterThanOrEqualTo(Duration.ofDays(7));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("vip", IdSet.of(2)));
    publisher.updatePolicy("vip", _ -> SegmentPolicy.DEFAULT);
    publishVersions(1);
    assertVerifies();
  }

  @Test
  void listsPublishedObjectsBeforeOtherUploads() {
    publishVersions(3);
    List<String> keys = listKeys(ObjectKey.PREFIX);
    store.delete(keys.getLast());
    String loser = new ObjectKey("vip", 3, 0, 0).format();
    String unrecorded = new ObjectKey("vip", 4, 0, 0).format();
    List.of(loser, unrecorded).forEach(key -> store.put(key, new byte[1], WriteCondition.NONE));

    assertThatThrownBy(() -> repairer.repairPointer("vip", null))
        .message()
        .containsSubsequence(
            "--object: " + keys.get(1),
            keys.getFirst(),
            unrecorded + " (no record",
            loser + " (from a failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayAcrossAGapInTheHistoryAppliesTheLaterLoadsToo(boolean isPointerMissing) {
    publishVersions(1);
    Consumer<Publisher> loads =
        target -> {
          target.publishSegment(
              "vip",
              IdSet.of(2),
              LoadOptions.DEFAULT
                  .withLoadId("replacement")
                  .withStartVersion(target.readVersion("vip"))
                  .withAllowRemovals(true));
          for (int id = 3; id <= 12; id++) {
            target.addIds("vip", IdSet.of(id), LoadOptions.DEFAULT.withLoadId("event-" + id));
          }
        };
    loads.accept(publisher);
    store.delete(VersionRecord.getKey("vip", 2));
    listKeys("history/vip/").stream()
        .filter(key -> !key.contains("/versions/"))
        .forEach(store::delete);
    if (isPointerMissing) {
      store.delete(POINTER_KEY);
    }
    repairer.repairPointer("vip", null);

    loads.accept(new Publisher(store, environment));

    assertContent("vip", IntStream.rangeClosed(2, 12).toArray());
    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.INTACT);
  }

  @Test
  void rewritesEitherKeyOfAnOlderVersionFromTheOther() {
    publishVersions(14);
    List<HistoryEntry> history = inspector.readHistory("vip", 100);
    store.delete(VersionRecord.getKey("vip", 1));
    flipByte(VersionRecord.getKey("vip", 2), 10);
    store.delete(VersionRecord.getLoadKey("vip", "load-3"));
    flipByte(VersionRecord.getLoadKey("vip", "load-4"), 10);

    assertRepair(Outcome.RESTORED, 14, 14);

    assertThat(inspector.readHistory("vip", 100)).isEqualTo(history);
    assertRepair(Outcome.INTACT, 14, 14);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settings/vip", "history/vip/versions/1", "history/vip/versions/2"})
  void rewritesCorruptEvidenceFromThePointer(String key) {
    publishVersions(2);
    flipByte(key, 10);

    assertRepair(Outcome.RESTORED, 2, 2);
  }

  @Test
  void writesNothingForAnIntactOrUnknownSegment() {
    publishVersions(2);
    List<ObjectSummary> before = store.list("");

    assertRepair(Outcome.INTACT, 2, 2);
    assertFails(ErrorCode.SEGMENT_NOT_FOUND, () -> repairer.repairPointer("vpi", null));

    assertThat(store.list("")).isEqualTo(before);
  }

  /**
   * Leaves two versions of release f3adcc0 without a catalog, with the record and the pointer of
   * the first. Returns the second's object key.
   */
  private String publishUnrecordedSuccessor() {
    publishVersions(2);
    String key = readPointer().getData().getObjectKey();
    VersionRecord withoutLinks =
        new VersionRecord(
            "vip",
            1,
            readPointer().history().getFirst().data(),
            "old",
            Instant.EPOCH,
            "",
            Map.of());
    store.put(withoutLinks.getKey(), withoutLinks.encode(), WriteCondition.NONE);
    store.put(
        POINTER_KEY,
        Pointer.createInitial("vip").withVersion(withoutLinks).encode(),
        WriteCondition.NONE);
    store.delete(VersionRecord.getKey("vip", 2));
    store.delete(CatalogHead.KEY);
    return key;
  }

  /** An earlier release ignores the object at {@code uploadKey}. */
  private void rebuildCatalogAsEarlierRelease(String uploadKey) {
    byte[] content = store.get(uploadKey).orElseThrow().content();
    store.delete(uploadKey);
    catalogWriter.rebuildCatalog();
    store.put(uploadKey, content, WriteCondition.NONE);
  }

  private void assertRepair(Outcome expectedOutcome, long expectedVersion, int expectedId) {
    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(expectedOutcome);
    assertThat(readCatalog()).containsEntry("vip", expectedVersion);
    assertContent("vip", expectedId);
    assertVerifies();
  }
}
