package io.roost.storage;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts in the emptied bucket of a restore, beside one running server. */
class RetiredStoreIdTest extends StorageFixture {
  private StoreIdentity running;
  private String originalId;
  private Map<String, byte[]> backup;

  @BeforeEach
  void emptyBucket() {
    publisher.publishSegment("vip", IdSet.of(1));
    running = startServer();
    originalId = running.getIds().getFirst();
    backup =
        listKeys("").stream()
            .collect(toMap(key -> key, key -> store.get(key).orElseThrow().content()));
    listKeys("").forEach(store::delete);
    running.refreshIds();
  }

  @Test
  void aServerThatStartsDuringARestoreRetiresTheIdsThatItAdopted() {
    StoreIdentity restarted = startServer();
    restoreBackup();

    restarted.refreshIds();

    assertThat(restarted.getIds()).isNotEmpty().doesNotContain(originalId);
  }

  @Test
  void aNewServerIgnoresARetiredIdThatAnOlderServerWritesAgain() {
    restoreBackup();
    running.refreshIds();
    List<String> mergedNonces =
        Stream.concat(Stream.of(originalId), running.getIds().stream())
            .map(id -> id.substring(0, id.indexOf('-')))
            .toList();
    store.put(StoreIdentity.KEY, StoreIdentity.encodeNonces(mergedNonces), WriteCondition.NONE);

    assertThat(startServer().getIds()).isEqualTo(running.getIds()).doesNotContain(originalId);
  }

  @Test
  void aNewServerGetsTheIdsInUseWhileTheRetiredOnesAreUnreadable() {
    restoreBackup();
    var _ = new RestoreGuard(store, StoreRetrier.NONE).finishRestore(false, environment);
    running.refreshIds();
    List<String> mergedNonces =
        Stream.concat(Stream.of(originalId), running.getIds().stream())
            .map(id -> id.substring(0, id.indexOf('-')))
            .toList();
    store.put(StoreIdentity.KEY, StoreIdentity.encodeNonces(mergedNonces), WriteCondition.NONE);

    StoreIdentity starting = failNineReadsOfRetiredIds();
    starting.refreshIds();

    assertThat(starting.isPending()).isFalse();
    assertThat(starting.getIds()).isEqualTo(running.getIds()).doesNotContain(originalId);
  }

  @Test
  void aNewServerIgnoresARecordThatIsOlderThanTheUnreadableRetiredIds() {
    restoreBackup();
    var guard = new RestoreGuard(store, StoreRetrier.NONE);
    var _ = guard.finishRestore(false, environment);
    running.refreshIds();
    time.sleep(Duration.ofSeconds(1));
    var _ = guard.finishRestore(/* isRestored= */ true, environment);

    StoreIdentity starting = failNineReadsOfRetiredIds();

    assertThatThrownBy(starting::refreshIds).hasMessageContaining("no server has recorded");
    assertThat(starting.isPending()).isTrue();
  }

  /** Returns a new server whose next refresh finds that the retired ids are unreadable. */
  private StoreIdentity failNineReadsOfRetiredIds() {
    var identity =
        new StoreIdentity(
            new InterceptingObjectStore(store) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                if (key.startsWith("members/retired-store-ids/")) {
                  assertThat(operation).isEqualTo(Operation.GET);
                  throw new StoreException(StoreException.Kind.THROTTLED, "503 SlowDownRead");
                }
                return request.get();
              }
            });
    for (int i = 0; i < 9; i++) {
      assertThatThrownBy(identity::refreshIds).hasMessageContaining("503 SlowDownRead");
    }
    return identity;
  }

  private StoreIdentity startServer() {
    var identity = new StoreIdentity(store);
    identity.refreshIds();
    return identity;
  }

  private void restoreBackup() {
    time.sleep(Duration.ofSeconds(1));
    backup.forEach((key, content) -> store.put(key, content, WriteCondition.NONE));
  }
}
