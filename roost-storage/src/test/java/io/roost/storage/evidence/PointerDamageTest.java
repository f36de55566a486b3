package io.roost.storage.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.DamageFixture;
import io.roost.storage.ObjectKey;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ListPage;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointerDamageTest extends DamageFixture {
  @ParameterizedTest
  @EnumSource
  void noStartVersionIsReadFromADamagedPointer(Damage damage) {
    publishVersions(3);
    applyDamage(damage);

    assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.readVersion("vip"));
    store.delete(CatalogHead.KEY);
    assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.readVersion("vip"));
  }

  @ParameterizedTest
  @EnumSource
  void damageIsDetectedWithoutACatalog(Damage damage) {
    publishVersions(3);
    applyDamage(damage);
    store.delete(CatalogHead.KEY);

    assertSegmentIsProtected();
  }

  @ParameterizedTest
  @EnumSource
  void catalogProtectsVersionsWithoutEvidence(Damage damage) {
    publishVersions(3);
    deleteEvidence();
    applyDamage(damage);

    assertSegmentIsProtected();
  }

  @ParameterizedTest
  @EnumSource
  void catalogProtectsATombstoneWithoutEvidence(Damage damage) {
    publishVersions(2);
    publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    deleteEvidence();
    applyDamage(damage);

    assertSegmentIsProtected();
  }

  @Test
  void catalogProtectsAVersionThatAnEarlierReleasePublishedDuringAnUpgrade() {
    publishVersions(3);
    store.delete(VersionRecord.getKey("vip", 3));
    restorePointer(2);

    assertSegmentIsProtected();
  }

  @ParameterizedTest
  @EnumSource
  void collectorAddsMissingEvidence(Damage damage) {
    publishVersions(3);
    runCollections(3);
    deleteEvidence();
    assertThat(createCollector(store).collectGarbage().problems()).isEmpty();
    assertThat(listKeys("history/vip/versions/")).hasSize(3);
    applyDamage(damage);
    store.delete(CatalogHead.KEY);

    assertSegmentIsProtected();
  }

  @Test
  void onlyObjectSurvivesWithoutPointerEvidenceAndCatalog() {
    publishVersions(1);
    deleteEvidence();
    store.delete(POINTER_KEY);
    store.delete(CatalogHead.KEY);

    assertSegmentIsProtected();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void markOrCollectedObjectRevealsARestoreWithoutEvidenceAndCatalog(int collectionCount) {
    publishVersions(2);
    runCollections(collectionCount);
    deleteEvidence();
    restorePointer(1);
    store.delete(CatalogHead.KEY);

    assertSegmentIsProtected();
  }

  @Test
  void deletedSegmentWithoutObjectsKeepsItsVersionNumbers() {
    publishVersions(1);
    publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    runCollections(3);
    store.delete(POINTER_KEY);
    store.delete(CatalogHead.KEY);

    assertSegmentIsProtected();
  }

  @Test
  void loadThatSwapsARestoredPointerIsNotAcknowledged() {
    publishVersions(2);
    Load load = publisher.beginLoad("vip", LoadOptions.DEFAULT);
    publishVersions(1);
    CatalogHead head = readHead();
    restorePointer(2);

    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> load.publishIds(IdSet.of(99)));

    assertThat(readHead()).isEqualTo(head);
    assertSegmentIsProtected();
  }

  @Test
  void loadWhoseFenceWasUndoneByARestoreIsNotAcknowledged() {
    publishVersions(1);
    ObjectStore stalling =
        stallFirstPut(
            POINTER_KEY,
            () -> {
              runCollections(2);
              restorePointer(1);
            });

    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        () -> new Publisher(stalling, environment).publishSegment("vip", IdSet.of(2)));
  }

  @Test
  void aSlowLoadWhoseCancellationWasUndoneByARestoreDoesNotCommit() {
    assertFails(ErrorCode.CORRUPT_DATA, () -> publishBesideUndoneCancellation(ObjectKey.PREFIX));

    assertThat(readPointer().getVersion()).isEqualTo(1);
  }

  /** A known issue: the compare-and-swap cannot tell the restored pointer from the original. */
  @Test
  void expectedFailureAStalledSwapWhoseCancellationWasUndoneByARestoreDoesNotCommit() {
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> publishBesideUndoneCancellation(POINTER_KEY));

    assertThat(readPointer().getVersion()).isEqualTo(2);
  }

  private void publishBesideUndoneCancellation(String stalledPrefix) {
    publishVersions(1);
    ObjectStore stalling =
        stallFirstPut(
            stalledPrefix,
            () -> {
              assertThat(publisher.cancelLoad("vip", "x")).isEmpty();
              restorePointer(1);
              time.sleep(Duration.ofSeconds(3));
            });
    new Publisher(stalling, environment)
        .publishSegment(
            "vip", IdSet.of(2), LoadOptions.DEFAULT.withLoadId("x").withStartVersion(1L));
  }

  @Test
  void restoreThatUndoesAPolicyStopsPublishing() {
    publishVersions(1);
    publisher.updatePolicy("vip", _ -> new SegmentPolicy(0, Duration.ZERO));
    restorePointer(1);

    assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.publishSegment("vip", IdSet.of(2)));
  }

  @Test
  void versionIsNotAcknowledgedWithoutItsRecord() {
    ObjectStore failing = interceptAll(Operation.PUT, "history/", _ -> throwTimeout());

    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        () -> new Publisher(failing, environment).publishSegment("vip", IdSet.of(1)));
  }

  @Test
  void pointerExistsBeforeTheFirstUpload() {
    ObjectStore failing = interceptAll(Operation.PUT, ObjectKey.PREFIX, _ -> throwTimeout());
    assertFails(
        ErrorCode.STORE_UNAVAILABLE,
        () -> new Publisher(failing, environment).publishSegment("vip", IdSet.of(1)));

    assertThat(store.get(POINTER_KEY)).isPresent();
    assertThat(publisher.publishSegment("vip", IdSet.of(1)).version()).isEqualTo(1);
  }

  @Test
  void firstUploadOfAnEarlierReleaseIsNeitherDamageNorGarbage() {
    assertUploadIsNeitherDamageNorGarbage(abandonFirstUpload());
  }

  @Test
  void rebuildDoesNotTurnAnAbandonedFirstUploadIntoDamage() {
    String key = abandonFirstUpload();

    catalogWriter.rebuildCatalog();

    assertUploadIsNeitherDamageNorGarbage(key);
  }

  @Test
  void abandonedFirstUploadThatACollectorSawIsNotDamageWithoutACatalog() {
    String key = abandonFirstUpload();
    runCollections(1);

    store.delete(CatalogHead.KEY);

    assertUploadIsNeitherDamageNorGarbage(key);
  }

  @Test
  void publishesBetweenAPointerReadAndItsEvidenceAreNotDamage() {
    publisher.pollCatalog(); // Measures the store's clock, so that the publishes take no time.
    assertThat(
            new Publisher(publishAfterFirstPointerRead(), environment)
                .beginLoad("vip", LoadOptions.DEFAULT)
                .getBaseVersion())
        .isEqualTo(2);
    assertThat(createCollector(publishAfterFirstPointerRead()).collectGarbage().problems())
        .isEmpty();
    assertThat(
            new StoreInspector(publishAfterFirstPointerRead(), environment)
                .verifySegments(List.of())
                .errors())
        .isEmpty();
    new CatalogWriter(publishAfterFirstPointerRead(), environment).rebuildCatalog();
    assertThat(readCatalog()).containsEntry("vip", 8L);
  }

  @Test
  void publishesDuringEveryListingDoNotRepeatIt() {
    publishVersions(1);
    var listingCount = new AtomicInteger();
    ObjectStore busy =
        new InterceptingObjectStore(store) {
          @Override
          public ListPage listPage(String prefix, String startAfter, String token) {
            if (prefix.startsWith(ObjectKey.PREFIX) && startAfter.isEmpty() && token.isEmpty()) {
              assertThat(listingCount.incrementAndGet()).isEqualTo(1);
              publishVersions(3);
            }
            return super.listPage(prefix, startAfter, token);
          }

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            return request.get();
          }
        };

    VerifiedPointer verified =
        new PointerVerifier(new MetadataReader(busy), Runnable::run)
            .readPointer("vip", () -> CatalogEntry.createUnknown("vip"), PointerVerifier.Scope.ALL);

    assertThat(verified.getPointer().getVersion()).isEqualTo(4);
  }

  @Test
  void pointerReadBetweenASwapAndItsRecordListsNoObjects() {
    publishVersions(3);
    store.delete(VersionRecord.getKey("vip", 3));
    ObjectStore withoutListings = interceptAll(Operation.LIST, "", _ -> throwTimeout());

    var verifier = new PointerVerifier(new MetadataReader(withoutListings), Runnable::run);

    assertThat(verifier.readServablePointer("vip").pointer().getVersion()).isEqualTo(3);
  }

  /** Stores an object without a pointer, as release f3adcc0 does, and returns its key. */
  private String abandonFirstUpload() {
    publisher.publishSegment("other", IdSet.of(1));
    String key = new ObjectKey("vip", 1, 0, 7).format();
    store.put(key, new byte[1], WriteCondition.NONE);
    return key;
  }

  private void assertUploadIsNeitherDamageNorGarbage(String key) {
    runCollections(3);
    assertVerifies();
    assertThat(store.get(key)).isPresent();
    assertThat(publisher.publishSegment("vip", IdSet.of(1)).version()).isEqualTo(1);
  }

  private ObjectStore publishAfterFirstPointerRead() {
    return interceptOnce(
        Operation.GET,
        POINTER_KEY,
        request -> {
          Object response = request.get();
          publishVersions(2);
          return response;
        });
  }

  /** Nothing is published or collected, before and after a rebuild, which shows no version. */
  private void assertSegmentIsProtected() {
    List<String> objectKeys = listKeys(ObjectKey.PREFIX);
    for (int round = 0; round < 3; round++) {
      assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.publishSegment("vip", IdSet.of(99)));
      assertFails(
          ErrorCode.CORRUPT_DATA, () -> publisher.deleteSegment("vip", LoadOptions.DEFAULT));
      assertFails(
          ErrorCode.CORRUPT_DATA,
          () -> publisher.updatePolicy("vip", _ -> new SegmentPolicy(0, Duration.ZERO)));
      assertThat(inspector.verifySegments(List.of()).errors())
          .singleElement()
          .asString()
          .contains(POINTER_KEY);
      catalogWriter.rebuildCatalog();
      assertThat(readCatalog()).containsEntry("vip", CatalogEntry.createUnknown("vip").version());
      time.sleep(Duration.ofHours(2));
      assertThat(collector.collectGarbage().problems())
          .singleElement()
          .asString()
          .contains(POINTER_KEY);
    }
    assertThat(listKeys(ObjectKey.PREFIX)).isEqualTo(objectKeys);
  }
}
