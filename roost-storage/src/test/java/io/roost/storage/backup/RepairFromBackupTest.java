package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of a segment that has lost more than one key. */
class RepairFromBackupTest extends BackupFixture {
  @BeforeEach
  void publishAndBackUp() {
    publisher.publishSegment("vip", IdSet.of(1));
    addIds(publisher, "vip", 7);
    publisher.beginLoad("vip", LoadOptions.DEFAULT).publishUpdate(IdUpdate.of(null, IdSet.of(7)));
    addIds(publisher, "vip", 8);
    var _ = publisher.cancelLoad("vip", "cancelled");
    createBackup();
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "earlier", "corrupt", "all", "continued", "rebuilt"})
  void aRepairOfThePointerTakesTheBackupsRecords(String damage) {
    if (damage.equals("continued")) {
      addIds(publisher, "vip", 9);
    }
    List<VersionRecord> history = publisher.readPointer("vip").history();
    switch (damage) {
      case "latest", "continued" -> store.delete(VersionRecord.getKey("vip", 4));
      case "earlier", "rebuilt" -> store.delete(VersionRecord.getKey("vip", 3));
      case "corrupt" -> invertBit(store, VersionRecord.getKey("vip", 3));
      default ->
          listKeys("").stream()
              .filter(key -> key.contains("vip") && !key.startsWith(Pointer.PREFIX))
              .forEach(store::delete);
    }
    invertBit(store, Pointer.getKey("vip"));
    if (damage.equals("rebuilt")) {
      new CatalogWriter(store, environment).rebuildCatalog();
    }

    assertThat(repairSegment(store).pointer().history()).isEqualTo(history);

    assertVerifies(store);
    assertThat(addSeven(store)).isEqualTo(2);
    assertThat(new Publisher(store, environment).readVersion("vip")).isEqualTo(history.size());
  }

  @Test
  void aRepairTakesNoVersionThatARestoreHasLost() {
    ObjectStore restored = restoreAndVerify(location);
    addIds(publisher, "vip", 9);
    createBackup();
    invertBit(restored, Pointer.getKey("vip"));

    assertThat(repairSegment(restored).pointer().getVersion()).isEqualTo(4);
  }

  @Test
  void aRepairAddsASegmentThatTheRestoreCouldNotRead() {
    publisher.publishSegment("other", IdSet.of(1));
    createBackup();
    ObjectStore restored = createStore();
    Restore.Report report =
        Restore.restoreBackup(
            restored,
            createUnreadableView(location, listObjectBlobKeys("vip").getFirst()),
            environment,
            new Restore.Options(null, true),
            new TransferProgress());
    assertThat(report.omittedSegments()).containsExactly("vip");
    var _ = new Publisher(restored, environment).cancelLoad("vip", "later");
    assertFails(ErrorCode.CONFLICT, () -> repairSegment(restored));
    restored.delete(Pointer.getKey("vip"));
    restored.delete(PointerSettings.getKey("vip"));
    for (String failedKey :
        List.of(VersionRecord.getKey("vip", 4), PointerSettings.getKey("vip"))) {
      ObjectStore interrupted =
          createView(
              restored,
              (operation, key, request) ->
                  operation == Operation.PUT && key.equals(failedKey)
                      ? throwTimeout()
                      : request.get());
      assertFails(ErrorCode.STORE_UNAVAILABLE, () -> repairSegment(interrupted));
    }

    assertThat(repairSegment(restored).pointer()).isEqualTo(publisher.readPointer("vip"));

    assertVerifies(restored);
    assertThat(addSeven(restored)).isEqualTo(2);
    assertThat(addIds(new Publisher(restored, environment), "vip", 10))
        .isEqualTo(report.versionFloor());
  }

  @Test
  void aSubstituteForLostSettingsKeepsEventTime() {
    publisher.updatePolicy("vip", policy -> policy.withChanges(null, null, true, null, null));
    PendingUpdate update = publisher.beginUpdate("vip", LoadOptions.DEFAULT);
    publisher.setChange(
        update, IdUpdate.of(IdSet.of(9), null, Instant.ofEpochMilli(time.currentTimeMillis())));
    publisher.createBatch(update).publishUpdates(() -> {});
    store.delete(Pointer.getKey("vip"));
    store.delete(PointerSettings.getKey("vip"));

    assertThat(repairSegment(store).pointer().policy().usesEventTime()).isTrue();
    assertVerifies(store);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void verifyReportsAMissingAbortRecord(boolean hasBackup) {
    store.delete(listKeys("history/vip/aborts/").getFirst());

    assertThat(new StoreInspector(store, environment).verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains("refused or cancelled load is missing");

    if (hasBackup) {
      assertThat(repairSegment(store).lostKeys()).isEmpty();
      LoadOptions cancelled = LoadOptions.DEFAULT.withLoadId("cancelled");
      assertFails(
          ErrorCode.CONFLICT, () -> publisher.publishSegment("vip", IdSet.of(2), cancelled));
    } else {
      assertThat(new PointerRepairer(store, environment).repairPointer("vip", null).lostKeys())
          .hasSize(1);
    }
    assertVerifies(store);
    createBackup();
    restoreAndVerify(location);
  }

  private PointerRepairer.RepairResult repairSegment(ObjectStore target) {
    var repairer = new PointerRepairer(target, environment);
    repairer.setBackup(new SegmentBackups(location, environment, "vip"));
    return repairer.repairPointer("vip", null);
  }

  private long addSeven(ObjectStore target) {
    return new Publisher(target, environment)
        .addIds("vip", IdSet.of(7), LoadOptions.DEFAULT.withLoadId("event-7"))
        .version();
  }
}
