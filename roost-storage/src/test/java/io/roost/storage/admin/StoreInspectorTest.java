package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.StoreInspector.HistoryEntry;
import io.roost.storage.admin.StoreInspector.VersionState;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreInspectorTest extends StorageFixture {
  private final StoreInspector inspector = new StoreInspector(store, environment);

  @Test
  void detectsAFlipOfAnyByteOfAnyStoredObject() {
    publishPastShortHistory();
    assertThat(listKeys(""))
        .extracting(key -> key.substring(0, key.indexOf('/')))
        .contains("catalog", "data", "history", "pointers");

    for (ObjectSummary object : store.list("")) {
      for (int index = 0; index < object.length(); index++) {
        flipByte(object.key(), index);
        assertThat(findErrors())
            .as("byte %d", index)
            .singleElement()
            .asString()
            .contains(object.key());
        flipByte(object.key(), index);
        confirmRewrite(object.key());
      }
    }
    assertThat(findErrors()).isEmpty();
  }

  @Test
  void detectsATruncationOfAnyStoredObject() {
    publishPastShortHistory();

    for (String key : listKeys("")) {
      byte[] content = store.get(key).orElseThrow().content();
      for (int length = 0; length <= content.length; length++) {
        store.put(key, Arrays.copyOf(content, length), WriteCondition.NONE);
        if (length == content.length) {
          confirmRewrite(key);
        }
        assertThat(findErrors())
            .as("%s at length %d", key, length)
            .hasSize(length < content.length ? 1 : 0);
      }
    }
  }

  /** Writing the original bytes of these keys again is a restore, which verification reports. */
  private void confirmRewrite(String key) {
    if (key.matches("guard/origin(-renewals/[0-9a-f]+)?")) {
      new RestoreGuard(store, environment.createRetrier()).confirmRestore();
    }
  }

  @Test
  void detectsValidBytesFromAnotherKey() {
    publisher.publishSegment("other", IdSet.of(1));
    publishPastShortHistory();
    String oldSnapshotKey = readHead().snapshot().getKey();
    new CatalogWriter(store, environment).rebuildCatalog();

    copyObject(oldSnapshotKey, readHead().snapshot().getKey());
    copyObject(Pointer.getKey("vip"), Pointer.getKey("other"));
    copyObject(VersionRecord.getKey("vip", 1), VersionRecord.getKey("vip", 2));

    assertThat(findErrors()).hasSize(3).allMatch(error -> error.contains("is corrupt"));
  }

  @Test
  void listsFromThePointersWithoutACatalog() {
    publisher.publishSegment("b", IdSet.of(1));
    publisher.publishSegment("a", IdSet.of(1));
    List<CatalogEntry> expected = inspector.listSegments();
    store.delete(CatalogHead.KEY);

    assertThat(inspector.listSegments())
        .isEqualTo(expected)
        .extracting(CatalogEntry::segment)
        .containsExactly("a", "b");
  }

  @Test
  void historyOutlivesTheData() {
    publishPastShortHistory();
    publisher.deleteSegment("vip", LoadOptions.DEFAULT);
    publisher.publishSegment("vip", IdSet.of(1));

    assertThat(inspector.readHistory("vip", 100))
        .hasSize(12)
        .extracting(HistoryEntry::state)
        .startsWith(
            VersionState.CURRENT,
            VersionState.DELETED,
            VersionState.RETAINED,
            VersionState.EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({"GET, history/vip/versions/2", "GET_RANGE, data/"})
  void versionThatIsCollectedDuringTheVerificationIsNoDamage(Operation operation, String prefix) {
    publishPastShortHistory();
    ObjectStore busy =
        interceptOnce(
            operation,
            prefix,
            request -> {
              publishPastShortHistory();
              return request.get();
            });

    var report = new StoreInspector(busy, environment).verifySegments(List.of());

    assertThat(readCatalog()).containsEntry("vip", 20L);
    assertThat(report.errors()).isEmpty();
    assertThat(report.byteCount()).isPositive();
  }

  @Test
  void damagedHistoryDoesNotHideAMissingObject() {
    publishPastShortHistory();
    String objectKey = listKeys("data/").getFirst();
    store.delete(objectKey);
    store.delete(VersionRecord.getKey("vip", 1));

    assertThat(findErrors())
        .satisfiesExactly(
            error -> assertThat(error).contains(objectKey + " is missing"),
            error -> assertThat(error).contains("versions/1 is missing"));
  }

  @Test
  void reportsASegmentOfWhichOnlyARecordRemains() {
    publishPastShortHistory();
    listKeys("").stream().filter(key -> !key.endsWith("/versions/2")).forEach(store::delete);

    assertThat(findErrors()).singleElement().asString().contains("the history reaches version 2");
  }

  @Test
  void warnsOfMissingSettings() {
    publisher.publishSegment("vip", IdSet.of(1));
    store.delete("settings/vip");

    assertThat(inspector.verifySegments(List.of()).warnings())
        .singleElement()
        .asString()
        .contains("settings/vip");
  }

  private void publishPastShortHistory() {
    for (int id = 0; id < Pointer.MAX_HISTORY_LENGTH + 2; id++) {
      publisher.publishSegment("vip", IdSet.of(id));
    }
    runCollections(3);
  }

  private void copyObject(String sourceKey, String destinationKey) {
    store.put(destinationKey, store.get(sourceKey).orElseThrow().content(), WriteCondition.NONE);
  }

  private List<String> findErrors() {
    return inspector.verifySegments(List.of()).errors();
  }
}
