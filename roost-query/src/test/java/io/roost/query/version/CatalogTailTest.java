package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogTail;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that has read a head with 400 changes once. */
class CatalogTailTest {
  private final ResolverFixture fixture = new ResolverFixture();

  @BeforeEach
  void readLongHead() {
    fixture.publishIds("vip", 1);
    publishSegments("old", 399);
    assertThat(fixture.pollAndResolve("vip").version()).isOne();
  }

  @Test
  void aPollReadsOnlyTheLatestChanges() {
    for (int version = 2; version < 5; version++) {
      fixture.publishIds("vip", version);
      publishSegments("new" + version, 100);
      assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(version);
      assertThat(readTail().log().changes()).hasSize(101);
    }
    assertThat(fixture.pollAndResolve("new4-99").version()).isOne();
    assertThat(fixture.countRequests(CatalogHead.KEY)).isOne();
    assertThat(fixture.countRequests(Pointer.PREFIX)).isZero();
  }

  @Test
  void aReaderThatIsBehindTheTailReadsTheHeadOnce() {
    fixture.publishIds("vip", 2);
    fixture.advanceMillis(2000);
    publishSegments("new", 64);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);

    fixture.publishIds("vip", 3);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(3);
    assertThat(fixture.countRequests(CatalogHead.KEY)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "missing", "corrupt", "rejected"})
  void anUnusableTailHidesNoVersion(String fault) {
    fixture.publishIds("vip", 2);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);
    Runnable restore = fixture.createBackup(CatalogTail.KEY);
    fixture.publishIds("vip", 3);
    switch (fault) {
      case "old" -> restore.run();
      case "missing" -> fixture.store.delete(CatalogTail.KEY);
      case "corrupt" -> fixture.store.put(CatalogTail.KEY, new byte[40], WriteCondition.NONE);
      default ->
          fixture.requestListener =
              key -> {
                if (key.equals(CatalogTail.KEY)) {
                  throw new StoreException(StoreException.Kind.REJECTED, "injected failure");
                }
              };
    }
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(3);

    long tailReadCount = fixture.countRequests(CatalogTail.KEY);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(3);
    assertThat(fixture.countRequests(CatalogTail.KEY)).isEqualTo(tailReadCount);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {HeadGuard.KEY, "catalog/"})
  void aRestoredCopyHidesNoVersion(String prefix) {
    fixture.publishIds("vip", 2);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);
    Runnable restore = fixture.createBackup(prefix);
    fixture.publishIds("vip", 3);
    restore.run();
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(3);
  }

  @Test
  void theTailOfAnEarlierIncarnationHidesNoVersion() {
    fixture.publishIds("vip", 2);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(2);
    fixture.catalog.rebuildCatalog();
    fixture.publishIds("vip", 3);
    assertThat(fixture.pollAndResolve("vip").version()).isEqualTo(3);
  }

  private void publishSegments(String prefix, int segmentCount) {
    for (int i = 0; i < segmentCount; i++) {
      fixture.publishIds(prefix + "-" + i, i);
    }
  }

  private CatalogTail readTail() {
    return CatalogTail.decode(fixture.store.get(CatalogTail.KEY).orElseThrow().content());
  }
}
