package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.PageDirectory;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CachePolicyTest {
  private static final int ID_STRIDE = 1000;

  private final SplittableRandom random = new SplittableRandom(1);
  private CacheFixture fixture = new CacheFixture(4 << 20, 1 << 20);

  private SegmentVersion addObject(String segment, long number, int cardinality) {
    return fixture.addObject(
        segment, number, IntStream.range(0, cardinality).map(i -> i * ID_STRIDE).toArray());
  }

  /** Runs ticks with one random member check on each version, and returns their misses. */
  private long runTicks(int tickCount, SegmentVersion... versions) {
    long initialMissCount = fixture.getMissCount();
    for (int tick = 0; tick < tickCount; tick++) {
      for (SegmentVersion version : versions) {
        assertThat(
                fixture.checkId(
                    version, random.nextInt((int) version.object().cardinality()) * ID_STRIDE))
            .isTrue();
      }
      fixture.runMaintenance();
    }
    return fixture.getMissCount() - initialMissCount;
  }

  private void walkInOrder(SegmentVersion audience, int memberCount) {
    for (int rank = 0; rank < memberCount; rank += 100) {
      assertThat(fixture.checkId(audience, rank * ID_STRIDE)).isTrue();
      if (rank % 2000 == 0) {
        fixture.runMaintenance();
      }
    }
  }

  @Test
  void prefersTheSmallerOfTwoEquallyPopularSegments() {
    SegmentVersion large = addObject("large", 1, 4_000_000);
    SegmentVersion small = addObject("small", 1, 1_000_000);
    runTicks(300, large);
    runTicks(300, large, small);
    assertThat(runTicks(10, small)).isZero();
    assertThat(runTicks(30, large)).isPositive();
  }

  @Test
  void reloadsItsBestPagesAfterShrinkingAndTheRestAfterGrowing() {
    fixture = new CacheFixture(16 << 20, 1 << 20);
    SegmentVersion large = addObject("large", 1, 4_000_000);
    SegmentVersion small = addObject("small", 1, 1_000_000);
    runTicks(300, large);
    runTicks(300, large, small);

    fixture.cache.setMemoryLimit(4 << 20);
    fixture.runTasks();
    assertThat(fixture.listCachedKeys(small)).isEmpty();
    runTicks(1);
    assertThat(runTicks(10, small)).isZero();
    assertThat(runTicks(30, large)).isPositive();
    assertThat(fixture.cache.getResidentBytes()).isLessThanOrEqualTo(4 << 20);

    fixture.cache.setMemoryLimit(Long.MAX_VALUE);
    runTicks(100, small);
    assertThat(runTicks(100, large, small)).isZero();
  }

  @Test
  void fillsAPopularSegmentInFewReads() {
    assertThat(runTicks(500, addObject("a", 1, 1_000_000))).isLessThan(5);
    assertThat(fixture.readCount).isLessThan(10);
  }

  @Test
  void warmsANewVersionAndThenFreesTheOldOne() {
    runTicks(100, addObject("a", 1, 500_000));
    long versionBytes = fixture.cache.getStatistics().cachedBytes();
    SegmentVersion next = addObject("a", 2, 500_000);
    fixture.readBytes = 0;
    fixture.cache.onNewVersion(next);
    fixture.runTasks();
    assertThat(runTicks(150, next)).isZero();
    assertThat(fixture.readBytes).isLessThanOrEqualTo(next.object().length());
    assertThat(fixture.cache.getStatistics().cachedBytes()).isEqualTo(versionBytes);
  }

  @Test
  void aNewVersionInAFullCacheTakesTheRoomOfTheOldOneAtTheSwitch() {
    fixture = new CacheFixture(16 << 20, 4 << 20);
    SegmentVersion hot = addObject("hot", 1, 3_000_000);
    SegmentVersion other = addObject("other", 1, 4_000_000);
    var _ = fixture.applyRate(hot, 1000);
    var _ = fixture.applyRate(other, 400);
    assertThat(runTicks(1) + runTicks(50, hot, other)).isZero();
    int[] hotKeys = fixture.listCachedKeys(hot);
    int[] otherKeys = fixture.listCachedKeys(other);

    SegmentVersion next = fixture.copyObject("hot", 2, hot);
    fixture.readBytes = 0;
    fixture.cache.onNewVersion(next);
    assertThat(runTicks(10, hot, other)).isZero();
    assertThat(fixture.listCachedKeys(next)).hasSizeBetween(1, hotKeys.length / 2);

    runTicks(3, next, other);
    assertThat(fixture.listCachedKeys(next)).isEqualTo(hotKeys);
    assertThat(fixture.listCachedKeys(other)).isEqualTo(otherKeys);
    assertThat(fixture.readBytes).isLessThanOrEqualTo(next.object().length());
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureANewVersionInAFullCacheIsLoadedBeforeTheSwitch() {
    fixture = new CacheFixture(16 << 20, 4 << 20);
    SegmentVersion hot = addObject("hot", 1, 3_000_000);
    SegmentVersion other = addObject("other", 1, 4_000_000);
    var _ = fixture.applyRate(hot, 1000);
    var _ = fixture.applyRate(other, 400);
    runTicks(50, hot, other);
    int[] hotKeys = fixture.listCachedKeys(hot);
    SegmentVersion next = fixture.copyObject("hot", 2, hot);
    fixture.cache.onNewVersion(next);
    runTicks(17, hot, other);

    assertThatThrownBy(() -> assertThat(fixture.listCachedKeys(next)).isEqualTo(hotKeys))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void loadsEveryVersionOfASegmentThatIsPublishedFasterThanReadersSwitch() {
    List<SegmentVersion> versions = new ArrayList<>(List.of(addObject("a", 1, 150_000)));
    runTicks(100, versions.getFirst());
    for (int number = 2; number < 50; number++) {
      versions.add(fixture.copyObject("a", number, versions.getFirst()));
      fixture.cache.onNewVersion(versions.getLast());
      assertThat(runTicks(4, versions.get(Math.max(0, number - 4)))).isZero();
    }
  }

  @Test
  void keepsAReplacedVersionThatQueriesStillName() {
    SegmentVersion pinned = addObject("a", 1, 500_000);
    runTicks(100, pinned);
    fixture.cache.onNewVersion(fixture.copyObject("a", 2, pinned));
    assertThat(runTicks(300, pinned)).isZero();
  }

  @Test
  void keepsItsHistoryWhileNoProbesArrive() {
    SegmentVersion popular = addObject("popular", 1, 1_000_000);
    runTicks(100, popular);
    runTicks(10_000);
    var _ = fixture.applyRate(addObject("rare", 1, 4_000_000), 1);
    runTicks(100);
    assertThat(runTicks(100, popular)).isZero();
  }

  @Test
  void prefetchesTheIdRangeThatIsHotInOtherSegments() {
    fixture = new CacheFixture(16 << 20, 8 << 20);
    SegmentVersion template = addObject("template", 1, 1_000_000);
    int[] firstKeys = {0, (490_000 * ID_STRIDE) >>> 16, (510_000 * ID_STRIDE) >>> 16};
    fixture.cache.setKeyWeights(new KeyDistribution(firstKeys, new float[] {0.05f, 0.9f, 0.05f}));
    for (int i = 0; i < 300; i++) {
      var _ = fixture.applyRate(fixture.copyObject("s" + i, 1, template), 0.03f);
    }
    runTicks(100);
    var _ = fixture.applyRate(template, 0.03f);
    runTicks(10);
    assertThat(fixture.cache.probe(template, 500_000 * ID_STRIDE)).isEqualTo(SegmentCache.PRESENT);
    assertThat(fixture.listCachedKeys(template)).hasSizeLessThan(6);
  }

  @Test
  void holdsFortyThousandTinySegments() {
    var large = new CacheFixture(64 << 20, 24 << 20);
    SegmentVersion template =
        large.addObject("template", 1, IntStream.range(0, 200).map(i -> i << 20).toArray());
    List<SegmentVersion> versions =
        IntStream.range(0, 40_000).mapToObj(i -> large.copyObject("s" + i, 1, template)).toList();
    for (int i = 0; i < 2 * versions.size(); i++) {
      assertThat(large.checkId(versions.get(i % versions.size()), 1 << 20)).isTrue();
      large.runTicks(i % 500 == 0 ? 1 : 0);
    }
    assertThat(large.getMissCount()).isEqualTo(versions.size());
  }

  @Test
  void readsAheadOfACampaignThatIsLargerThanTheCache() {
    walkInOrder(addObject("audience", 1, 4_000_000), 4_000_000);
    assertThat(fixture.getMissCount()).isLessThan(3);
  }

  @Test
  void answersWhenPrefetchIsRefused() {
    fixture.refusesPrefetch = true;
    walkInOrder(addObject("audience", 1, 1_000_000), 1_000_000);
    assertThat(fixture.cache.getStatistics().prefetchedBytes()).isZero();
  }

  @Test
  void backsOffWhilePrefetchFailsAndThenResumesWithoutAProbe() {
    SegmentVersion other = addObject("other", 1, 100);
    runTicks(1, other);
    runTicks(100, addObject("a", 1, 500_000));
    SegmentVersion next = addObject("a", 2, 500_000);
    var _ = fixture.cache.getDirectory(next);
    fixture.runTasks();
    fixture.readError = ErrorCode.STORE_UNAVAILABLE;
    fixture.cache.onNewVersion(next);
    fixture.runTasks();

    fixture.readCount = 0;
    runTicks(20, other);
    assertThat(fixture.readCount).isLessThanOrEqualTo(20);

    fixture.readError = null;
    runTicks(70, other);
    assertThat(runTicks(500, next)).isLessThan(10);
  }

  @Test
  void scannedPagesDisplaceNoCheckedPage() {
    SegmentVersion checked = addObject("checked", 1, 1_000_000);
    runTicks(100, checked);
    SegmentVersion scanned = addObject("scanned", 1, 4_000_000);
    MemorySegment object = MemorySegment.ofArray(fixture.objects.get(scanned.getObjectKey()));
    PageDirectory directory =
        PageDirectory.parse(scanned.object(), object.asSlice(scanned.object().directoryOffset()));
    for (int i = 0; i < directory.getPageCount(); i++) {
      fixture.cache.offerPage(
          scanned, directory, i, object.asSlice(directory.getOffset(i), directory.getLength(i)));
    }
    assertThat(fixture.cache.hasPage(scanned, 0)).isTrue();
    assertThat(runTicks(100, checked)).isZero();
  }

  @Test
  void concurrentMissesOnLargeSegmentsStayWithinTheMetadataBudget() {
    SegmentVersion template = addObject("large", 1, 4_000_000);
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      var version = new SegmentVersion("large-" + i, 1, 0, 0, template.object());
      fixture.objects.put(version.getObjectKey(), fixture.objects.get(template.getObjectKey()));
      answers.add(fixture.cache.load(version, random.nextInt(4_000_000) * ID_STRIDE));
    }
    fixture.runTasks();
    assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
    assertThat(fixture.cache.getStatistics().metadataBytes()).isLessThan(1 << 20);
  }

  @Test
  void millionsOfOneIdChunksStayWithinBothBudgets() {
    int[] ids = IntStream.range(0, 65_536).map(key -> key << 16 | key).toArray();
    SegmentVersion template = fixture.addObject("sparse", 1, ids);
    for (int i = 0; i < 160; i++) {
      var version = new SegmentVersion("sparse-" + i, 1, 0, 0, template.object());
      fixture.objects.put(version.getObjectKey(), fixture.objects.get(template.getObjectKey()));
      for (int key = i; key < ids.length; key += 256) {
        assertThat(fixture.checkId(version, ids[key])).isTrue();
        assertThat(fixture.checkId(version, ids[key] ^ 1)).isFalse();
      }
      fixture.runMaintenance();
      assertThat(fixture.cache.getStatistics().metadataBytes()).isLessThan(1 << 20);
      assertThat(fixture.cache.getStatistics().cachedBytes()).isLessThanOrEqualTo(4 << 20);
    }
    assertThat(fixture.readBytes).isGreaterThan(40 << 20);
    assertThat(fixture.cache.getStatistics().cachedBytes()).isGreaterThan(2 << 20);
  }

  @Test
  void manySmallSegmentsStayWithinTheMetadataBudget() {
    SegmentVersion popular = addObject("popular", 1, 1000);
    for (int i = 0; i < 5000; i++) {
      assertThat(runTicks(1, popular, addObject("small-" + i, 1, 3))).isEqualTo(i == 0 ? 2 : 1);
      assertThat(fixture.cache.getStatistics().metadataBytes()).isLessThan(1 << 20);
    }
  }
}
