package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The head guard on a store with S3's semantics. */
class CatalogRestoreTest {
  private final ResolverFixture fixture = new ResolverFixture();

  @BeforeEach
  void publishFirstVersion() {
    fixture.publishIds("vip", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {CatalogHead.KEY, "catalog/"})
  void newReaderDetectsARestoredCopy(String prefix) {
    Runnable restore = fixture.createBackup(prefix);
    fixture.publishIds("vip", 2);
    restore.run();
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);

    fixture.catalog.repairHead();
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unguardedHeadIsCorruptOnceAGuardExists(boolean isGuardCorrupt) {
    removeGuard();
    Runnable restore = fixture.createBackup("catalog/");
    fixture.publishIds("vip", 2);
    restore.run();
    if (isGuardCorrupt) {
      fixture.store.put(HeadGuard.KEY, new byte[40], WriteCondition.NONE);
    }
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);
  }

  @Test
  void unguardedCatalogStaysUsableWhileItGetsItsGuard() {
    removeGuard();
    long incarnation = readHead().incarnation();
    repairHeadWithHook(() -> assertThat(fixture.pollAndResolve("vip").version()).isOne());

    assertThat(readHead().isGuarded()).isTrue();
    assertThat(readHead().incarnation()).isEqualTo(incarnation);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isZero();
    assertThat(fixture.countRequests(SnapshotReference.PREFIX)).isOne();
  }

  @Test
  void rebuildBetweenTheReadsOfGuardAndHeadIsNotDamage() {
    long generation = readHead().generation();
    repairHeadWithHook(() -> {
      if (readHead().generation() == generation) {
        fixture.catalog.rebuildCatalog();
      }
    });
    assertThat(readHead().generation()).isEqualTo(generation + 1);
  }

  private void repairHeadWithHook(Runnable afterEachRequest) {
    var store =
        new InterceptingObjectStore(fixture.store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            T response = request.get();
            afterEachRequest.run();
            return response;
          }
        };
    // The hooks are not thread-safe, so parallel requests run on this thread.
    var environment =
        new StorageEnvironment(
            TimeSource.SYSTEM, new Random(), Runnable::run, Duration.ofSeconds(30));
    new CatalogWriter(store, environment).repairHead();
  }

  /** Leaves the catalog as release f3adcc0 writes it on S3. */
  private void removeGuard() {
    CatalogHead head = readHead();
    var unguarded =
        new CatalogHead(head.incarnation(), 0, head.epoch(), head.snapshot(), head.log());
    fixture.store.put(CatalogHead.KEY, unguarded.encode(), WriteCondition.NONE);
    fixture.store.delete(HeadGuard.KEY);
  }

  private CatalogHead readHead() {
    return new MetadataReader(fixture.store).readHead().orElseThrow();
  }
}
