package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.UpdateFixture;
import io.roost.storage.admin.PointerRepairer.Outcome;
import io.roost.storage.backup.Backup;
import io.roost.storage.backup.DirectoryStore;
import io.roost.storage.backup.SegmentBackups;
import io.roost.storage.backup.TransferProgress;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verification and repair of the keys of a history other than its records and their load keys. */
class HistoryDamageTest extends UpdateFixture {
  private final PointerRepairer repairer = new PointerRepairer(store, environment);

  @Test
  void updateIdsWithoutACopyAreNamedAsLostUntilABackupSuppliesThem(@TempDir Path directory) {
    enableEventTime();
    Instant lateTime = getCurrentTime();
    time.sleep(Duration.ofMinutes(1));
    publishEvent(7, true, getCurrentTime());
    ObjectStore location = new DirectoryStore(directory);
    assertThat(createBackup(location, false).errors()).isEmpty();
    String key = listKeys("history/list/updates/").getFirst();

    flipByte(key, 10);
    assertThat(listErrors()).singleElement().asString().contains(key);
    assertThatThrownBy(() -> repairer.repairPointer("list", null))
        .hasMessageContainingAll(key, "--from", "delete the key");

    store.delete(key);
    assertThat(listErrors()).singleElement().asString().contains(key);
    assertThat(repairer.repairPointer("list", null).lostKeys()).containsExactly(key);
    assertThat(listErrors()).isEmpty();
    assertThat(createBackup(location, true).errors()).isEmpty();
    assertFails(ErrorCode.VERSION_EXPIRED, () -> publishLateRemoval(lateTime));

    repairer.setBackup(new SegmentBackups(location, environment, "list"));
    assertThat(repairer.repairPointer("list", null).outcome()).isEqualTo(Outcome.RESTORED);
    publishLateRemoval(lateTime);
    assertContent("list", 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedKeyOfACombinedLoadIsWrittenAgain(boolean isMissing) {
    publishBatch(
        Stream.of(1, 2)
            .map(id ->
                beginUpdate(OPTIONS.withLoadId("load-" + id), IdUpdate.of(IdSet.of(id), null)))
            .toList());
    IntStream.range(3, 260).forEach(this::addId);
    assertThat(listErrors()).as("before the collector writes the keys").isEmpty();
    runCollections(1);
    String key = VersionRecord.getAdditionKey("list", "load-1");
    byte[] expected = store.get(key).orElseThrow().content();
    if (isMissing) {
      store.delete(key);
    } else {
      flipByte(key, 10);
    }

    assertThat(listErrors()).singleElement().asString().contains(key);
    assertThat(repairer.repairPointer("list", null).outcome()).isEqualTo(Outcome.RESTORED);

    assertThat(store.get(key).orElseThrow().content()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedRetentionMarkerIsRaisedOverTheErasedIds(boolean isMissing) {
    IntStream.range(0, 3).forEach(this::addId);
    collectAfter(Duration.ofDays(1));
    collectAfter(Duration.ofDays(91));
    String key = listKeys("history/list/retention/").getFirst();
    byte[] expected = store.get(key).orElseThrow().content();
    if (isMissing) {
      store.delete(key);
    } else {
      flipByte(key, 10);
    }

    assertThat(listErrors()).hasSize(1);
    assertThat(repairer.repairPointer("list", null).lostKeys()).isEmpty();

    assertThat(store.get(key).orElseThrow().content()).isEqualTo(expected);
  }

  @Test
  void aCancellationWhoseRecordIsDeclaredLostStillHolds() {
    var _ = publisher.cancelLoad("list", "cancelled");
    String key = listKeys("history/list/aborts/").getFirst();
    flipByte(key, 10);

    assertThat(listErrors()).singleElement().asString().contains(key);
    assertThat(repairer.repairPointer("list", null).lostKeys()).containsExactly(key);

    assertThat(listErrors()).isEmpty();
    LoadOptions options = OPTIONS.withLoadId("cancelled");
    assertFails(
        ErrorCode.CONFLICT,
        () -> new Publisher(store, environment).publishSegment("list", IdSet.of(1), options));
  }

  private void publishLateRemoval(Instant asOf) {
    var other = new Publisher(store, environment);
    var update = other.beginUpdate("list", OPTIONS);
    other.setChange(update, IdUpdate.of(null, IdSet.of(7), asOf));
    other.createBatch(update).publishUpdates(() -> {});
    var _ = update.awaitResult();
  }

  private Backup.Report createBackup(ObjectStore location, boolean isFull) {
    return Backup.createBackup(
        store, location, environment, new Backup.Options(2, isFull), new TransferProgress());
  }

  private List<String> listErrors() {
    return new StoreInspector(store, environment).verifySegments(List.of()).errors();
  }
}
