package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeEncoder;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

final class VersionDeriverTest {
  private static final int MIB = 1 << 20;

  private final CacheFixture fixture = new CacheFixture(16 * MIB, 4 * MIB);
  private final Map<SegmentVersion, ChangeRecord> changeSets = new HashMap<>();
  private final List<SegmentVersion> versions = new ArrayList<>();
  private final List<RoaringBitmap> contents = new ArrayList<>();
  private final RoaringBitmap changedIds = new RoaringBitmap();
  private final VersionDeriver deriver =
      new VersionDeriver(
          fixture.cache,
          version ->
              CompletableFuture.supplyAsync(
                  () ->
                      Optional.ofNullable(changeSets.get(version))
                          .map(
                              found -> ChangeRecord.decode(version, found.encode(version.nonce()))),
                  fixture.readExecutor),
          fixture,
          fixture.readExecutor);

  /** Large changes split and merge pages, add and empty chunks, and change container types. */
  @RepeatedTest(25)
  void derivedPagesEqualStoredPages(RepetitionInfo repetition) {
    var random = new SplittableRandom(repetition.getCurrentRepetition());
    loadFirstVersion(
        RoaringBitmap.xor(createSpreadIds(random, 100_000), CacheFixture.createMixedSet(random)));
    RoaringBitmap change = CacheFixture.createMixedSet(random).limit(65_536);
    long directoryBytes = 0;
    for (RoaringBitmap ids : List.of(change, createSpreadIds(random, random.nextInt(5)), change)) {
      directoryBytes += publishChange(ids).object().directoryLength();
      if (random.nextBoolean() || versions.size() == 4) {
        deriver.onNewVersion(versions.getLast());
      }
    }
    fixture.runTasks();

    assertThat(fixture.readBytes).isEqualTo(directoryBytes);
    assertThat(fixture.cache.getStatistics().pageCount()).isEqualTo(countPages(versions.getLast()));
    for (SegmentVersion version : versions) {
      assertThat(countEqualCopies(version)).isEqualTo(countPages(version));
    }
    assertAnswers(random);
  }

  @RepeatedTest(15)
  void aWrongOrMissingChangeSetChangesNoAnswer(RepetitionInfo repetition) {
    var random = new SplittableRandom(repetition.getCurrentRepetition());
    SegmentVersion base = loadFirstVersion(createSpreadIds(random, 200_000));
    RoaringBitmap change = createSpreadIds(random, 10);
    SegmentVersion next = publishChange(change);
    RoaringBitmap error = RoaringBitmap.or(CacheFixture.createMixedSet(random), change.limit(3));
    changeSets.put(
        next,
        random.nextInt(5) == 0
            ? null
            : new ChangeSet(base, InvertedIds.of(RoaringBitmap.xor(change, error).stream())));
    changedIds.or(error);

    deriver.onNewVersion(next);
    fixture.runTasks();

    assertThat(deriver.getDerivedBytes()).isLessThan(next.object().directoryOffset() - 8);
    assertThat(countEqualCopies(base) + countEqualCopies(next)).isPositive();
    assertAnswers(random);
  }

  /** The first chunk's bitmap container becomes an array of the same length. */
  @Test
  void densePagesAreDerived() {
    var random = new SplittableRandom(1);
    var ids = RoaringBitmap.bitmapOfUnordered(random.ints(1_000_000, 1 << 16, 1 << 21).toArray());
    ids.add(IntStream.rangeClosed(0, 4096).map(index -> 2 * index).toArray());
    loadFirstVersion(ids);
    RoaringBitmap change = RoaringBitmap.bitmapOf(0);
    change.add(random.ints(5000, 1 << 16, 1 << 21).toArray());
    SegmentVersion next = publishChange(change);

    deriver.onNewVersion(next);
    fixture.runTasks();

    assertThat(fixture.readBytes).isEqualTo(next.object().directoryLength());
    assertThat(countEqualCopies(next)).isEqualTo(countPages(next));
    assertAnswers(random);
  }

  @Test
  void bothVersionsHitAlthoughOnlyOneIsInMemory() {
    var random = new SplittableRandom(1);
    loadFirstVersion(createSpreadIds(random, 2_000_000));
    long cachedBytes = fixture.cache.getStatistics().cachedBytes();
    SegmentVersion next = publishChange(createSpreadIds(random, 100));

    List<SegmentVersion> preparedVersions = new ArrayList<>();
    deriver.setListener(preparedVersions::add);
    deriver.onNewVersion(next);
    var _ = fixture.applyRate(next, 1000);
    deriver.onNewVersion(next);
    fixture.runMaintenance();
    assertAnswers(random);

    assertThat(preparedVersions).containsExactly(next);
    assertThat(fixture.getMissCount()).isZero();
    assertThat(fixture.readBytes).isEqualTo(next.object().directoryLength());
    assertThat(fixture.cache.getStatistics().cachedBytes())
        .isBetween(cachedBytes, cachedBytes + 4096);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missesDuringADerivationReadTheStoreOnlyWithoutAChangeSet(boolean hasChangeSet) {
    var random = new SplittableRandom(1);
    loadFirstVersion(createSpreadIds(random, 1_000_000));
    SegmentVersion next = publishChange(createSpreadIds(random, 100));
    changeSets.values().removeIf(_ -> !hasChangeSet);
    int[] ids = changedIds.toArray();

    deriver.onNewVersion(next);
    List<CompletableFuture<Boolean>> answers =
        IntStream.of(ids).mapToObj(id -> fixture.cache.load(next, id)).toList();
    fixture.runTasks();

    assertThat(answers.stream().map(CompletableFuture::resultNow))
        .isEqualTo(IntStream.of(ids).mapToObj(contents.getLast()::contains).toList());
    assertThat(fixture.readBytes == next.object().directoryLength()).isEqualTo(hasChangeSet);
    assertThat(fixture.cache.getStatistics().pageCount())
        .isLessThanOrEqualTo((hasChangeSet ? 1L : 2L) * countPages(next));
    assertAnswers(random);
  }

  /** One segment's 16 versions reserve about a sixth of the share of derivations. */
  @Test
  void aBacklogOfManySegmentsIsDerivedWithinItsHeapShare() {
    var random = new SplittableRandom(1);
    SegmentVersion base = addVersion(createSpreadIds(random, 100_000));
    List<SegmentVersion> firstVersions =
        IntStream.range(0, 24).mapToObj(i -> fixture.copyObject("list" + i, 1, base)).toList();
    for (SegmentVersion version : firstVersions) {
      var _ = fixture.applyRate(version, 1000);
    }
    fixture.runTicks(10);
    List<SegmentVersion> latestVersions = new ArrayList<>(firstVersions);
    for (int number = 2; number <= 17; number++) {
      RoaringBitmap change = createSpreadIds(random, 3);
      SegmentVersion template = publishChange(change);
      latestVersions.replaceAll(previous -> {
        SegmentVersion next =
            fixture.copyObject(previous.segment(), previous.version() + 1, template);
        changeSets.put(next, new ChangeSet(previous, InvertedIds.of(change.stream())));
        return next;
      });
    }
    List<Long> startedCounts = new ArrayList<>();
    deriver.setListener(
        _ -> startedCounts.add(latestVersions.stream().filter(fixture.cache::hasVersion).count()));
    fixture.readBytes = 0;

    latestVersions.forEach(deriver::onNewVersion);
    fixture.runTasks();

    assertThat(startedCounts).hasSize(24 * 16);
    assertThat(startedCounts.getFirst()).isLessThanOrEqualTo(6);
    assertThat(latestVersions).allMatch(latest -> countEqualCopies(latest) == countPages(latest));
    assertThat(fixture.readBytes).isLessThan(24L * 17 * base.object().directoryLength());
  }

  @Test
  void aMissReadsTheStoreIfItsChangeIsSlow() {
    var random = new SplittableRandom(1);
    loadFirstVersion(createSpreadIds(random, 200_000));
    SegmentVersion next = publishChange(createSpreadIds(random, 100));
    new VersionDeriver(fixture.cache, _ -> new CompletableFuture<>(), fixture, Runnable::run)
        .onNewVersion(next);

    int id = changedIds.first();
    CompletableFuture<Boolean> answer = fixture.cache.load(next, id);
    fixture.runTasks();
    fixture.runTicks(5);
    assertThat(answer).isNotDone();
    fixture.runTicks(2);
    assertThat(answer).isCompletedWithValue(contents.getLast().contains(id));
  }

  @Test
  void aVersionWithoutAChangeSetIsPrefetched() {
    var random = new SplittableRandom(1);
    loadFirstVersion(createSpreadIds(random, 200_000));
    SegmentVersion next = publishChange(createSpreadIds(random, 100));
    changeSets.clear();

    deriver.onNewVersion(next);
    fixture.runTasks();

    assertThat(countEqualCopies(next)).isEqualTo(countPages(next));
  }

  @Test
  void aReaderFetchesOnlyItsOwnBlocksOfALargeChange() {
    var random = new SplittableRandom(1);
    fixture.assignFleet(8);
    SegmentVersion base = addVersion(createSpreadIds(random, 3_000_000));
    var _ = fixture.applyRate(base, 1000);
    fixture.runMaintenance();
    int[] cachedKeys = fixture.listCachedKeys(base);
    SegmentVersion next = publishLargeChange(createSpreadIds(random, 150_000));
    fixture.readBytes = 0;

    deriver.onNewVersion(next);
    fixture.runTasks();

    assertThat(cachedKeys).isNotEmpty();
    assertThat(countEqualCopies(next))
        .isEqualTo(countEqualCopies(base))
        .isEqualTo(cachedKeys.length);
    assertThat(fixture.readBytes).isLessThan(getBlockBytes(next).length / 2);
    assertAnswers(random);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeChangeIsDerivedUnlessABlockIsDamaged(boolean isDamaged) {
    var random = new SplittableRandom(1);
    loadFirstVersion(createSpreadIds(random, 1_000_000));
    SegmentVersion next = publishLargeChange(createSpreadIds(random, 20_000));
    getBlockBytes(next)[10_000] ^= (byte) (isDamaged ? 1 : 0);

    deriver.onNewVersion(next);
    fixture.runTasks();

    assertThat(deriver.getDerivedBytes() == 0).isEqualTo(isDamaged);
    assertThat(fixture.readBytes > next.object().length() / 20).isEqualTo(isDamaged);
    assertThat(countEqualCopies(next)).isEqualTo(countPages(next));
    assertAnswers(random);
  }

  private SegmentVersion publishLargeChange(RoaringBitmap change) {
    var encoder = new ChangeEncoder(versions.getLast());
    SegmentVersion version = publishChange(change);
    for (var chunks = change.getContainerPointer();
        chunks.getContainer() != null;
        chunks.advance()) {
      long[] words = new long[Chunks.WORD_COUNT];
      chunks.getContainer().copyBitmapTo(words, 0);
      encoder.addChunk(chunks.key(), words);
    }
    fixture.objects.putAll(encoder.finish(version.getObjectKey(), version.nonce()));
    changeSets.put(
        version,
        ChangeRecord.decode(
            version, fixture.objects.get(ChangeSet.getKey(version.getObjectKey()))));
    return version;
  }

  private byte[] getBlockBytes(SegmentVersion version) {
    return fixture.objects.get(ChangeIndex.getBlocksKey(version.getObjectKey()));
  }

  private static RoaringBitmap createSpreadIds(SplittableRandom random, int count) {
    return RoaringBitmap.bitmapOfUnordered(random.ints(count).toArray());
  }

  private SegmentVersion loadFirstVersion(RoaringBitmap ids) {
    SegmentVersion version = addVersion(ids);
    var _ = fixture.applyRate(version, 1000);
    fixture.runMaintenance();
    assertThat(countEqualCopies(version)).isEqualTo(countPages(version));
    fixture.readBytes = 0;
    return version;
  }

  private SegmentVersion publishChange(RoaringBitmap change) {
    var changeSet = new ChangeSet(versions.getLast(), InvertedIds.of(change.stream()));
    SegmentVersion version = addVersion(RoaringBitmap.xor(contents.getLast(), change));
    changeSets.put(version, changeSet);
    changedIds.or(change);
    return version;
  }

  private SegmentVersion addVersion(RoaringBitmap ids) {
    contents.add(ids);
    versions.add(fixture.addObject("opted-out", contents.size(), ids.toArray()));
    return versions.getLast();
  }

  private int countPages(SegmentVersion version) {
    return fixture.parseDirectory(version).getPageCount();
  }

  /** Compares every page that the cache can copy with the stored one, and returns their number. */
  private int countEqualCopies(SegmentVersion version) {
    PageDirectory directory = fixture.parseDirectory(version);
    int count = 0;
    for (PageEntry page : PageEntry.listEntries(directory, 0, directory.getPageCount())) {
      MemorySegment copy = MemorySegment.ofArray(new byte[page.length()]);
      if (fixture.cache.copyPage(version, page.firstKey(), copy)) {
        assertThat(copy.mismatch(fixture.getBytes(version).asSlice(page.offset(), page.length())))
            .isEqualTo(-1);
        count++;
      }
    }
    return count;
  }

  /** Checks changed and random ids in every version, in a batch and one by one. */
  private void assertAnswers(SplittableRandom random) {
    int[] changed = changedIds.toArray();
    int[] ids =
        IntStream.concat(random.ints(300, 0, changed.length).map(i -> changed[i]), random.ints(100))
            .toArray();
    for (int index = 0; index < versions.size(); index++) {
      SegmentVersion version = versions.get(index);
      byte[] results = new byte[ids.length];
      fixture
          .cache
          .createProber()
          .probeAll(
              Collections.nCopies(ids.length, version).toArray(SegmentVersion[]::new),
              ids,
              ids.length,
              results);
      for (int i = 0; i < ids.length; i++) {
        assertThat(results[i]).isEqualTo(fixture.cache.probe(version, ids[i]));
      }
      for (int id : ids) {
        assertThat(fixture.checkId(version, id)).isEqualTo(contents.get(index).contains(id));
      }
    }
  }
}
