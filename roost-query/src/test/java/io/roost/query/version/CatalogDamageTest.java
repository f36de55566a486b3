package io.roost.query.version;

import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.KeyCreatingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers serve no stale version from a damaged catalog, on a store that behaves like MinIO. */
class CatalogDamageTest {
  private final ObjectStore store = new KeyCreatingObjectStore(new InMemoryObjectStore());
  private final ResolverFixture fixture = new ResolverFixture(store, Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsADeletedHeadThatAStalledWriteRecreates(boolean hasReaderSeenOldHead) {
    fixture.publishIds("vip", 1);
    StoredObject oldHead = store.get(CatalogHead.KEY).orElseThrow();
    if (hasReaderSeenOldHead) {
      assertThat(pollAndResolve("vip")).isEqualTo(1);
    }
    fixture.publishIds("vip", 2);
    store.delete(CatalogHead.KEY);
    store.put(CatalogHead.KEY, oldHead.content(), WriteCondition.ifMatch(oldHead.etag()));

    assertThat(pollAndResolve("vip")).isEqualTo(2);
    fixture.catalog.repairHead();
    assertResolvesFromCatalog("vip", 2);
  }

  @Test
  void compactorInstallsNothingInAHeadThatReusedItsSequenceNumbers() {
    fixture.publishIds("vip", 1);
    StoredObject baseHead = store.get(CatalogHead.KEY).orElseThrow();
    StoredObject baseGuard = store.get(HeadGuard.KEY).orElseThrow();
    fixture.publishIds("vip", 2);
    CatalogHead compactedHead = new MetadataReader(store).readHead().orElseThrow();
    // As if the head was deleted before the guard moved, and a stalled write continued baseHead.
    store.put(HeadGuard.KEY, baseGuard.content(), WriteCondition.NONE);
    store.put(CatalogHead.KEY, baseHead.content(), WriteCondition.NONE);
    fixture.publishIds("vip", 3);

    fixture.catalog.writeSnapshot(compactedHead);

    assertResolvesFromCatalog("vip", 3);
  }

  @Test
  void rejectsARecreatedHeadWhoseSnapshotWasFenced() {
    fixture.publishIds("vip", 1);
    var metadata = new MetadataReader(store);
    CatalogHead oldHead = metadata.readHead().orElseThrow();
    fixture.catalog.fenceSnapshots(fixture.catalog.writeSnapshot(oldHead));

    for (CatalogHead stalledHead : List.of(oldHead, oldHead.withNextEpoch())) {
      store.put(CatalogHead.KEY, stalledHead.encode(), WriteCondition.NONE);
      assertFailsWith(ErrorCode.CORRUPT_DATA, metadata::readHead);
    }
  }

  @Test
  void publisherReplacesACorruptGuard() {
    fixture.publishIds("vip", 1);
    store.put(HeadGuard.KEY, new byte[40], WriteCondition.NONE);
    assertThat(pollAndResolve("vip")).isEqualTo(1);
    fixture.publishIds("other", 1);
    assertResolvesFromCatalog("vip", 1);
  }

  @Test
  void corruptPointerFailsOnlyItsSegmentAfterARebuild() {
    fixture.publishIds("other", 1);
    fixture.publishIds("vip", 1);
    assertResolvesFromCatalog("vip", 1);
    CatalogEntry oldEntry = new MetadataReader(store).readPointer("vip").toCatalogEntry();
    fixture.publishIds("vip", 2);
    byte[] pointer = store.get(Pointer.getKey("vip")).orElseThrow().content();
    store.put(Pointer.getKey("vip"), new byte[40], WriteCondition.NONE);
    store.put(Pointer.PREFIX + ".stray", new byte[0], WriteCondition.NONE);
    store.delete(CatalogHead.KEY);
    fixture.catalog.repairHead();
    // Neither a late announcement nor a compaction may make version 1 look current.
    fixture.catalog.writeSnapshot(fixture.catalog.announceEntries(List.of(oldEntry)));

    assertResolvesFromCatalog("other", 1);
    assertFailsWith(ErrorCode.CORRUPT_DATA, () -> pollAndResolve("vip"));
    var collector = new GarbageCollector(store, CollectorOptions.DEFAULT);
    assertThat(collector.collectGarbage().problems())
        .singleElement()
        .asString()
        .contains("pointers/vip");

    store.put(Pointer.getKey("vip"), pointer, WriteCondition.NONE);
    assertThat(pollAndResolve("vip")).isEqualTo(2);
    assertThat(collector.collectGarbage().problems()).isEmpty();
    assertResolvesFromCatalog("vip", 2);
  }

  private void assertResolvesFromCatalog(String segment, long expectedVersion) {
    long pointerReadCount = fixture.countRequests(Pointer.PREFIX);
    assertThat(pollAndResolve(segment)).isEqualTo(expectedVersion);
    assertThat(fixture.countRequests(Pointer.PREFIX)).isEqualTo(pointerReadCount);
  }

  private long pollAndResolve(String segment) {
    return fixture.pollAndResolve(segment).version();
  }
}
