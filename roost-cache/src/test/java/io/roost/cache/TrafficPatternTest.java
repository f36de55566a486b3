package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Traffic beside the checks of a hot segment, on a full cache without a planner. */
class TrafficPatternTest {
  private static final int[] IDS = IntStream.range(0, 4_000_000).map(i -> i * 1000).toArray();
  private static final int HOT_CARDINALITY = 3_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final CacheFixture fixture = new CacheFixture(10 << 20, 4 << 20);
  private final SegmentVersion hot =
      fixture.addObject("hot", 1, Arrays.copyOf(IDS, HOT_CARDINALITY));
  private final SegmentVersion cold = fixture.addObject("cold", 1, IDS);
  private int hotMissCount;

  @BeforeEach
  void fillCache() {
    SegmentVersion filler = fixture.copyObject("filler", 1, cold);
    PageDirectory directory = fixture.parseDirectory(filler);
    for (int i = 0; i < directory.getPageCount(); i++) {
      var _ =
          fixture.cache.offerPeerPages(
              filler,
              directory,
              i,
              fixture.getBytes(filler).asSlice(directory.getOffset(i), directory.getLength(i)));
      fixture.runTasks();
    }
    IntStream.range(0, 300).forEach(_ -> runTick());
    assertThat(
            fixture.cache.getStatistics().capacityBytes()
                - fixture.cache.getStatistics().cachedBytes())
        .isLessThan(Page.MAX_LENGTH);
    hotMissCount = 0;
    fixture.readBytes = 0;
  }

  private void runTick() {
    for (int i = 0; i < 10; i++) {
      hotMissCount += countMisses(hot, random.nextInt(HOT_CARDINALITY));
    }
    fixture.runMaintenance();
  }

  private int countMisses(SegmentVersion version, int rank) {
    long initialCount = fixture.getMissCount();
    assertThat(fixture.checkId(version, IDS[rank])).isTrue();
    return (int) (fixture.getMissCount() - initialCount);
  }

  @Test
  void repeatedColdIdsMissOnceAndStartNoReadAhead() {
    for (int i = 0; i < 200; i++) {
      SegmentVersion version = fixture.copyObject("cold-" + i, 1, cold);
      int rank = random.nextInt(IDS.length);
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThat(countMisses(version, rank)).isEqualTo(attempt == 0 ? 1 : 0);
        runTick();
      }
    }
    assertThat(hotMissCount).isZero();
    assertThat(fixture.readBytes)
        .isLessThan(200L * (Page.MAX_LENGTH + cold.object().directoryLength()));
  }

  @Test
  void randomBatchesDisplaceNoHotPage() {
    for (int i = 0; i < 30; i++) {
      int[] ids = random.ints(10_000, 0, IDS.length).sorted().map(rank -> IDS[rank]).toArray();
      CompletableFuture<boolean[]> members =
          fixture.cache.loadAll(fixture.copyObject("cold-" + i, 1, cold), ids);
      runTick();
      assertThat(members.resultNow()).containsOnly(true);
    }
    assertThat(hotMissCount).isZero();
  }

  @Test
  void segmentThatBatchesKeepProbingBecomesHot() {
    for (int i = 0; i < 50; i++) {
      int[] ids = random.ints(1000, 0, IDS.length).sorted().map(rank -> IDS[rank]).toArray();
      var _ = fixture.cache.loadAll(cold, ids);
      runTick();
    }
    assertThat(fixture.listCachedKeys(cold))
        .hasSizeGreaterThan(fixture.parseDirectory(cold).getPageCount() * 9 / 10);
  }

  @ParameterizedTest(name = "step {0}, {1} workers")
  @CsvSource({"200, 1", "-200, 1", "200, 8", "-200, 8"})
  void readsAheadOfCampaigns(int step, int workerCount) {
    int partLength = IDS.length / workerCount;
    int missCount = 0;
    for (int i = 0; i < IDS.length / Math.abs(step); i++) {
      int offset = (step < 0 ? partLength - 1 : 0) + i / workerCount * step;
      missCount += countMisses(cold, i % workerCount * partLength + offset);
      if (i % 20 == 0) {
        runTick();
      }
    }
    assertThat(missCount).isLessThanOrEqualTo(3 * workerCount);
    assertThat(hotMissCount).isLessThan(10);
  }

  @Test
  void keepsTheLastScannedPagesOfAFullCache() {
    PageDirectory directory = fixture.parseDirectory(cold);
    for (int i = 0; i < directory.getPageCount(); i++) {
      fixture.cache.offerPage(
          cold,
          directory,
          i,
          fixture.getBytes(cold).asSlice(directory.getOffset(i), directory.getLength(i)));
      runTick();
      assertThat(fixture.cache.hasPage(cold, directory.getFirstKey(Math.max(0, i - 5)))).isTrue();
    }
    assertThat(hotMissCount).isZero();
  }
}
