package io.roost.query.version;

import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAHeadThatWasPutBackWithItsGuard(boolean hasReaderSeenOldHead) {
    fixture.publishIds("vip", 1);
    List<String> keys = List.of(CatalogHead.KEY, HeadGuard.KEY);
    List<byte[]> contents =
        keys.stream().map(key -> store.get(key).orElseThrow().content()).toList();
    if (hasReaderSeenOldHead) {
      assertThat(pollAndResolve("vip")).isEqualTo(1);
    }
    fixture.publishIds("vip", 2);
    fixture.catalog.repairHead();
    for (int index = 0; index < keys.size(); index++) {
      store.put(keys.get(index), contents.get(index), WriteCondition.NONE);
    }

    assertThat(pollAndResolve("vip")).isEqualTo(2);
    new ResolverFixture(store, Long.MAX_VALUE).catalog.repairHead(); // A writer that starts later
    assertResolvesFromCatalog("vip", 2);
  }

  /** The store is then the same as after a publisher that stopped before its announcement. */
  @Test
  void expectedFailureRejectsAnUndoneHeadThatNoWriterHasSeen() {
    fixture.publishIds("vip", 1);
    byte[] head = store.get(CatalogHead.KEY).orElseThrow().content();
    byte[] guard = store.get(HeadGuard.KEY).orElseThrow().content();
    fixture.publishIds("vip", 2);
    store.put(CatalogHead.KEY, head, WriteCondition.NONE);
    store.put(HeadGuard.KEY, guard, WriteCondition.NONE);

    long version = pollAndResolve("vip");
    assertThatThrownBy(() -> assertThat(version).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  /** A known issue: without a head, each segment needs a pointer read every 1.9 s. */
  @Test
  void expectedFailureAReaderWithoutAHeadResolvesAThousandSegmentsInTwoSeconds() {
    List<String> segments = IntStream.range(0, 1000).mapToObj(i -> "segment-" + i).toList();
    segments.forEach(segment -> fixture.publishIds(segment, 1));
    assertThat(measureResolutionMillis(segments)).isZero();

    store.delete(CatalogHead.KEY);
    long elapsedMillis = measureResolutionMillis(segments);

    assertThatThrownBy(() -> assertThat(elapsedMillis).isLessThan(2000))
        .isInstanceOf(AssertionError.class);
  }

  /** Only the limit on the rate of pointer reads advances the fixture's clock. */
  private long measureResolutionMillis(List<String> segments) {
    fixture.advanceMillis(2000);
    long startNanos = fixture.nanos;
    for (String segment : segments) {
      fixture.resolver.pollCatalog();
      assertThat(fixture.resolveExpression(segment, RequestedVersions.NONE).getVersionNumber(0))
          .isEqualTo(1);
    }
    return Duration.ofNanos(fixture.nanos - startNanos).toMillis();
  }

  @Test
  void noListingOmitsASegmentOfUnknownVersion() {
    List.of("a", "b", "c").forEach(segment -> fixture.publishIds(segment, 1));
    store.put(Pointer.getKey("b"), new byte[40], WriteCondition.NONE);
    store.delete(CatalogHead.KEY);
    fixture.catalog.repairHead();
    fixture.resolver.pollCatalog();

    assertFailsWith(ErrorCode.CORRUPT_DATA, () -> fixture.resolver.listNames("", "", 9));
    assertFailsWith(ErrorCode.CORRUPT_DATA, () -> fixture.resolver.listSegments("", "a", 1));
    assertThat(fixture.resolver.listNames("", "", 1)).containsExactly("a");
    assertThat(fixture.resolver.listNames("c", "", 9)).containsExactly("c");
    assertThat(fixture.resolver.listLatestVersions("")).hasSize(2);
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
