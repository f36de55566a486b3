package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.DamageFixture;
import io.roost.storage.ObjectKey;
import io.roost.storage.RestoreGuard;
import io.roost.storage.admin.PointerRepairer.Outcome;
import io.roost.storage.backup.Backup;
import io.roost.storage.backup.DirectoryStore;
import io.roost.storage.backup.SegmentBackups;
import io.roost.storage.backup.TransferProgress;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectRecomputerTest extends DamageFixture {
  private final PointerRepairer repairer = new PointerRepairer(store, environment);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void recomputesTheSameBytesThroughUpdatesAndRollbacks(int seed) {
    var random = new Random(seed);
    publisher.publishSegment("vip", IdSet.of(random.ints(20_000, 0, 200_000).toArray()));
    String firstKey = readPointer().getData().getObjectKey();
    for (int step = 0; step < 40; step++) {
      time.sleep(Duration.ofSeconds(10));
      long version = readPointer().getVersion();
      IdSet ids = IdSet.of(random.ints(500, 0, 200_000).toArray());
      switch (step % 8) {
        case 3 ->
            publisher
                .beginLoad("vip", LoadOptions.DEFAULT)
                .publishUpdate(IdUpdate.of(IdSet.of(-step), ids));
        case 5 ->
            publisher.publishAfterUpdates(
                "vip",
                LoadOptions.DEFAULT.withStartVersion(version - random.nextInt(3)),
                load -> load.publishRollback(version - 3, _ -> {}));
        default -> publisher.addIds("vip", ids, LoadOptions.DEFAULT);
      }
    }
    Pointer expected = readPointer();
    String key = expected.getData().getObjectKey();
    byte[] content = store.get(key).orElseThrow().content();
    listKeys(ObjectKey.PREFIX).stream()
        .filter(other -> !other.equals(firstKey))
        .forEach(seed % 2 == 0 ? store::delete : other -> flipByte(other, 10));

    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.RECOMPUTED);

    assertThat(store.get(key).orElseThrow().content()).isEqualTo(content);
    assertThat(readPointer()).isEqualTo(expected);
    assertVerifies();
  }

  @ParameterizedTest
  @EnumSource
  void recomputesTheObjectOfADamagedPointerAndKeepsItsLoadIds(Damage damage) {
    publishVersions(2);
    LoadOptions addition = LoadOptions.DEFAULT.withLoadId("addition");
    publisher.addIds("vip", IdSet.of(7), addition);
    store.delete(readPointer().getData().getObjectKey());
    applyDamage(damage);

    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.RECOMPUTED);

    assertThat(publisher.addIds("vip", IdSet.of(7), addition).version()).isEqualTo(3);
    assertContent("vip", 2, 7);
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesAcrossTheGapOfARestoreWithoutThePointer(boolean hasSettings) {
    publishVersions(2);
    new RestoreGuard(store, environment.createRetrier()).finishRestore(true, environment);
    var restored = new Publisher(store, environment);
    store.delete(restored.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT).data().getObjectKey());
    store.delete(POINTER_KEY);
    if (!hasSettings) {
      store.delete("settings/vip");
    }

    repairer.repairPointer("vip", null);

    assertContent("vip", 2, 7);
    assertVerifies();
  }

  @Test
  void aSegmentOfUpdatesAloneNeedsNoObject() {
    publisher
        .beginLoad("vip", LoadOptions.DEFAULT.withBaseVersion(0L))
        .publishUpdate(IdUpdate.of(IdSet.of(0), null));
    IntStream.range(1, 300)
        .forEach(id -> publisher.addIds("vip", IdSet.of(id), LoadOptions.DEFAULT));
    listKeys(ObjectKey.PREFIX).forEach(store::delete);

    repairer.repairPointer("vip", null);

    assertContent("vip", IntStream.range(0, 300).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aBackupSuppliesTheVersionThatTheStoreHasLost(int additionCount, @TempDir Path directory) {
    publisher.publishSegment("vip", IdSet.of(0));
    var location = new DirectoryStore(directory);
    Backup.createBackup(
        store, location, environment, new Backup.Options(1, false), new TransferProgress());
    IntStream.rangeClosed(1, additionCount)
        .forEach(id -> publisher.addIds("vip", IdSet.of(id), LoadOptions.DEFAULT));
    listKeys(ObjectKey.PREFIX).forEach(store::delete);
    assertThatThrownBy(() -> repairer.repairPointer("vip", null)).hasMessageContaining("--from");

    repairer.setBackup(new SegmentBackups(location, environment, "vip"));
    repairer.repairPointer("vip", null);

    assertContent("vip", IntStream.rangeClosed(0, additionCount).toArray());
    assertVerifies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesNothingUnlessTheChecksumMatches(boolean hasOtherIds) {
    publishVersions(1);
    publisher.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT);
    store.delete(readPointer().getData().getObjectKey());
    String key = listKeys("history/vip/updates/").getFirst();
    store.put(
        key,
        hasOtherIds
            ? UpdateIds.of(IdSet.of(8), IdSet.of(), null, List.of()).encodeIds(key)
            : new byte[20],
        WriteCondition.NONE);
    List<ObjectSummary> before = store.list("");

    assertThatThrownBy(() -> repairer.repairPointer("vip", null)).hasMessageContaining("--object");

    assertThat(store.list("")).isEqualTo(before);
  }

  @Test
  void followsARepairsCopyOverTheNumberThatItSkipped() {
    String firstKey = publisher.publishSegment("vip", IdSet.of(1)).data().getObjectKey();
    byte[] content = store.get(firstKey).orElseThrow().content();
    store.put(new ObjectKey("vip", 2, 0, 1).format(), content, WriteCondition.NONE);
    store.delete(POINTER_KEY);
    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.REPUBLISHED);
    new Publisher(store, environment).addIds("vip", IdSet.of(7), LoadOptions.DEFAULT);
    listKeys(ObjectKey.PREFIX).stream().filter(key -> !key.equals(firstKey)).forEach(store::delete);

    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.RECOMPUTED);

    assertContent("vip", 1, 7);
  }

  @Test
  void anAbandonedUploadDoesNotStopTheRecomputation() {
    publishVersions(1);
    String key = publisher.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT).data().getObjectKey();
    byte[] content = store.get(key).orElseThrow().content();
    store.put(new ObjectKey("vip", 3, 0, 1).format(), content, WriteCondition.NONE);
    store.delete(key);
    assertThat(new StoreInspector(store, environment).verifySegments(List.of()).errors())
        .singleElement()
        .asString()
        .contains(key + " is missing");

    assertThat(repairer.repairPointer("vip", null).outcome()).isEqualTo(Outcome.RECOMPUTED);

    assertThat(store.get(key).orElseThrow().content()).isEqualTo(content);
    assertVerifies();
  }

  @Test
  void recomputesAnUnreadableObjectAndSkipsAnUnreadableBase() {
    publishVersions(1);
    String baseKey =
        publisher.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT).data().getObjectKey();
    String key = publisher.addIds("vip", IdSet.of(8), LoadOptions.DEFAULT).data().getObjectKey();
    ObjectStore damaged = createUnreadableView(createUnreadableView(store, baseKey), key);

    assertThat(new PointerRepairer(damaged, environment).repairPointer("vip", null).outcome())
        .isEqualTo(Outcome.RECOMPUTED);

    assertThat(damaged.get(key)).isPresent();
  }

  @Test
  void replacesAnUnreadableObjectOnlyOnRequestAndNeverInAnOutage() {
    publishVersions(1);
    String firstKey = readPointer().getData().getObjectKey();
    String key = publisher.publishSegment("vip", IdSet.of(7)).data().getObjectKey();
    var damaged = new PointerRepairer(createUnreadableView(store, key), environment);
    var unavailable =
        new PointerRepairer(
            createUnreadableView(createUnreadableView(store, key), key + "-probe"), environment);

    assertThatThrownBy(() -> damaged.repairPointer("vip", null)).hasMessageContaining("--object");
    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> unavailable.repairPointer("vip", firstKey));
    assertThat(readPointer().getVersion()).isEqualTo(2);

    assertThat(damaged.repairPointer("vip", firstKey).outcome()).isEqualTo(Outcome.REPUBLISHED);
  }

  @Test
  void doesNotReviveAVersionWhoseSuccessorHasNoRecord() {
    publishVersions(1);
    String key = publisher.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT).data().getObjectKey();
    store.delete(publisher.addIds("vip", IdSet.of(8), LoadOptions.DEFAULT).getKey());
    List.of(key, POINTER_KEY, CatalogHead.KEY).forEach(store::delete);

    assertThatThrownBy(() -> repairer.repairPointer("vip", null)).hasMessageContaining("--object");
  }
}
