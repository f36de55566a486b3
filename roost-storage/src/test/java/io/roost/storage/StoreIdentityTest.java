package io.roost.storage;

import static io.roost.storage.StoreIdentity.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class StoreIdentityTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();

  @Test
  void idSurvivesTheLossOfTheCatalogAndACollection() {
    new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog();
    List<String> ids = loadIdentity(store).getIds();

    store.list("catalog/").forEach(object -> store.delete(object.key()));
    new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog();
    new GarbageCollector(store, CollectorOptions.DEFAULT, StorageEnvironment.SYSTEM)
        .collectGarbage();

    assertThat(loadIdentity(store).getIds()).hasSize(2).isEqualTo(ids);
    assertThat(loadIdentity(new InMemoryObjectStore()).getIds()).doesNotContainAnyElementsOf(ids);
  }

  @Test
  void copyOfTheBucketHasAnotherId() {
    List<String> ids = loadIdentity(store).getIds();
    var copy =
        new InterceptingObjectStore(store) {
          @Override
          public String getUrl() {
            return "s3://copy/";
          }

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            return request.get();
          }
        };

    assertThat(loadIdentity(copy).getIds()).hasSize(1).doesNotContainAnyElementsOf(ids);
  }

  @Test
  void startWaitsForTheFirstRefresh() {
    ObjectStore slowStore = interceptWrites(() -> TimeSource.SYSTEM.sleep(Duration.ofMillis(100)));
    try (var identity = new StoreIdentity(slowStore)) {
      identity.startRefreshing();

      assertThat(identity.getIds()).hasSize(1);
    }
  }

  @Test
  void loserOfACreationRaceAdoptsTheWinnersId() {
    var winner = new StoreIdentity(store);

    StoreIdentity loser = loadIdentity(interceptWrites(winner::refreshIds));

    assertThat(loser.getIds()).hasSize(1).isEqualTo(winner.getIds());
  }

  @Test
  void serverWithoutWritePermissionHasNoIdUntilAnotherCreatesIt() {
    var readOnly =
        new StoreIdentity(
            interceptWrites(() -> {
              throw new StoreException(StoreException.Kind.REJECTED, "access is denied");
            }));
    assertThatThrownBy(readOnly::refreshIds).isInstanceOf(StoreException.class);
    assertThat(readOnly.getIds()).isEmpty();

    List<String> ids = loadIdentity(store).getIds();
    readOnly.refreshIds();

    assertThat(readOnly.getIds()).isEqualTo(ids);
  }

  @Test
  void startingServerReplacesAnUnreadableKeyAndKeepsTheIds() {
    new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog();
    var _ = new RestoreGuard(store, StoreRetrier.NONE).checkOrigin(StorageEnvironment.SYSTEM);
    List<String> ids = loadIdentity(store).getIds();
    var isDamaged = new AtomicBoolean(true);
    var starting =
        new StoreIdentity(
            new InterceptingObjectStore(store) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                if (key.equals(KEY) && operation == Operation.GET && isDamaged.get()) {
                  throw new StoreException(StoreException.Kind.THROTTLED, "503 SlowDownRead");
                } else if (key.equals(KEY) && operation == Operation.PUT) {
                  isDamaged.set(false);
                }
                return request.get();
              }
            });
    for (int i = 0; i < 9; i++) {
      assertThatThrownBy(starting::refreshIds).isInstanceOf(StoreException.class);
    }
    starting.refreshIds();

    assertThat(isDamaged).isFalse();
    assertThat(starting.getIds()).isEqualTo(ids).isEqualTo(loadIdentity(store).getIds());
  }

  @Test
  void runningServerRestoresTheKeyAfterAnyDamage() {
    StoreIdentity running = loadIdentity(store);
    byte[] original = readContent();
    List<byte[]> corruptContents = new ArrayList<>(List.of(new byte[0]));
    for (int bit = 0; bit < Byte.SIZE * original.length; bit++) {
      corruptContents.add(original.clone());
      corruptContents.getLast()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }

    for (byte[] content : corruptContents) {
      store.put(KEY, content, WriteCondition.NONE);
      running.refreshIds();
      assertThat(readContent()).isEqualTo(original);
    }
    store.delete(KEY);
    running.refreshIds();
    assertThat(readContent()).isEqualTo(original);
  }

  @Test
  void bothIdsAreValidIfAServerStartsBeforeTheKeyIsRestored() {
    StoreIdentity running = loadIdentity(store);
    String firstId = running.selectId(null);
    store.delete(KEY);
    StoreIdentity started = loadIdentity(store);
    String secondId = started.selectId(null);

    running.refreshIds();
    started.refreshIds();

    for (StoreIdentity identity : List.of(running, started, loadIdentity(store))) {
      assertThat(identity.getIds()).containsExactly(firstId, secondId);
      assertThat(identity.selectId(secondId)).isEqualTo(secondId);
      assertThat(identity.selectId("unknown")).isEqualTo(firstId);
    }
  }

  @Test
  void refreshEndsIfEveryWriteFailsItsCondition() {
    var writeCount = new AtomicInteger();
    ObjectStore refusing =
        interceptWrites(() -> {
          assertThat(writeCount.incrementAndGet()).isLessThan(100);
          throw new StoreException(StoreException.Kind.PRECONDITION_FAILED, "injected 412");
        });

    assertThatThrownBy(() -> loadIdentity(refusing)).hasFieldOrPropertyWithValue("transient", true);
  }

  private byte[] readContent() {
    return store.get(KEY).orElseThrow().content();
  }

  private ObjectStore interceptWrites(Runnable beforeWrite) {
    return new InterceptingObjectStore(store) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        if (operation == Operation.PUT) {
          beforeWrite.run();
        }
        return request.get();
      }
    };
  }

  private static StoreIdentity loadIdentity(ObjectStore source) {
    var identity = new StoreIdentity(source);
    identity.refreshIds();
    return identity;
  }
}
