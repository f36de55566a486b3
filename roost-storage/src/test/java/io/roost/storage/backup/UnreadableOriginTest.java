package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.RestoreGuard;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each read of the origin key fails, as after bit rot on MinIO. */
class UnreadableOriginTest extends BackupFixture {
  private static final String KEY = "guard/origin";

  private final ObjectStore damaged = createUnreadableView(store, KEY);
  private final RestoreGuard guard = new RestoreGuard(damaged, environment.createRetrier());

  @BeforeEach
  void publishSegment() {
    publisher.publishSegment("vip", IdSet.of(1));
    time.sleep(Duration.ofMinutes(1));
  }

  @Test
  void loadsCollectionsBackupsAndRepairsContinue() {
    assertThat(guard.readOriginId())
        .isEqualTo(new RestoreGuard(store, environment.createRetrier()).readOriginId());
    assertThat(new Publisher(damaged, environment).publishSegment("vip", IdSet.of(2)).version())
        .isEqualTo(2);
    assertThat(createCollector(damaged).collectGarbage().problems()).isEmpty();
    assertThat(createBackup(damaged, location, KEEP_ONE).errors()).isEmpty();
    assertThat(new PointerRepairer(damaged, environment).repairPointer("vip", null).lostKeys())
        .isEmpty();
  }

  @Test
  void verifyReportsTheKeyAndARebuildDeletesIt() {
    assertThat(new StoreInspector(damaged, environment).verifySegments(List.of()).errors())
        .containsExactly(KEY + " is corrupt; rebuild-catalog deletes it");

    assertThat(guard.finishRestore(false, environment)).isEmpty();

    assertThat(store.get(KEY)).isEmpty();
  }

  @Test
  void aRebuildDeletesAnUnreadableRenewedMarker() {
    assertThat(listKeys(KEY + "-renewals/")).hasSize(2);
    for (String key : listKeys(KEY + "-renewals/")) {
      var other = new RestoreGuard(createUnreadableView(store, key), environment.createRetrier());
      assertThat(other.listCorruptKeys()).containsExactly(key);

      assertThat(other.finishRestore(false, environment)).isEmpty();

      assertThat(store.get(key)).isEmpty();
    }
  }

  @Test
  void aRestoreIsNotOverlooked() {
    store.put(KEY, store.get(KEY).orElseThrow().content(), WriteCondition.NONE);

    assertFails(
        ErrorCode.STORE_UNAVAILABLE,
        () -> new Publisher(damaged, environment).publishSegment("vip", IdSet.of(2)));
  }
}
