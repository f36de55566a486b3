package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roost.protocol.wire.TopSegments;
import io.roost.protocol.wire.TopSegments.Load;
import io.roost.protocol.wire.TopSegments.Order;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadSamplerTest {
  private static final int[] IDS = IntStream.range(0, 100_000).map(i -> i * 1000).toArray();
  private static final int SEGMENT_COUNT = 100;
  private static final int CHECKS_PER_TICK = 20;

  @Test
  void estimatesTheMissesOfOtherCacheSizes() {
    TopSegments top = runZipfTraffic(4).cache.summarizeLoad(Order.CHECKS);

    assertThat(top.total().checkRate()).isCloseTo(10 * CHECKS_PER_TICK, withinPercentage(10));
    assertThat(top.segments().getFirst().segment()).isEqualTo("s1");
    assertThat(top.missRateAtHalfMemory()).isCloseTo(measureMissRate(2), withinPercentage(20));
    assertThat(top.total().missRate()).isCloseTo(measureMissRate(4), withinPercentage(10));
    assertThat(top.missRateAtDoubleMemory()).isCloseTo(measureMissRate(8), withinPercentage(20));
  }

  @Test
  void namesTheSegmentsThatMissAndPromisesNoGainFromMemoryThatIsFree() {
    var fixture = new CacheFixture(32 << 20, 4 << 20);
    SegmentVersion hot = fixture.addObject("hot", 1, IDS);
    for (int tick = 0; tick < 700; tick++) {
      IntStream.range(0, 50).forEach(index -> fixture.checkId(hot, IDS[1000 * index]));
      // Each new version misses, at any size.
      if (tick % 10 < 3) {
        fixture.checkId(fixture.copyObject("changing" + tick % 10, tick + 1, hot), 0);
      }
      fixture.runMaintenance();
    }

    TopSegments top = fixture.cache.summarizeLoad(Order.MISSES);
    assertThat(top.segments().stream().map(Load::segment).limit(3))
        .containsExactlyInAnyOrder("changing0", "changing1", "changing2");
    assertThat(top.total().missRate()).isCloseTo(3, withinPercentage(10));
    assertThat(top.total().remoteMissRate()).isEqualTo(top.total().missRate());
    assertThat(top.missRateAtDoubleMemory()).isEqualTo(top.total().missRate());
    assertThat(top.total().cachedBytes()).isEqualTo(fixture.cache.getStatistics().cachedBytes());

    fixture.runTicks(600);
    assertThat(fixture.cache.summarizeLoad(Order.MISSES).total().checkRate()).isZero();
  }

  /** Returns the misses per second of a further 30 s, from the cache's exact counter. */
  private static double measureMissRate(int mebibytes) {
    CacheFixture fixture = runZipfTraffic(mebibytes);
    long missCount = fixture.getMissCount();
    sendChecks(fixture, 300, new SplittableRandom(2));
    return (fixture.getMissCount() - missCount) / 30.0;
  }

  private static CacheFixture runZipfTraffic(int mebibytes) {
    var fixture = new CacheFixture(mebibytes << 20, 4 << 20);
    sendChecks(fixture, 1490, new SplittableRandom(1));
    return fixture;
  }

  private static void sendChecks(CacheFixture fixture, int tickCount, SplittableRandom random) {
    SegmentVersion template = fixture.addObject("template", 1, IDS);
    List<SegmentVersion> versions =
        IntStream.range(0, SEGMENT_COUNT)
            .mapToObj(i -> fixture.copyObject("s" + i, 1, template))
            .toList();
    for (int tick = 0; tick < tickCount; tick++) {
      for (int i = 0; i < CHECKS_PER_TICK; i++) {
        int rank = (int) Math.pow(SEGMENT_COUNT, random.nextDouble());
        fixture.checkId(versions.get(rank), IDS[random.nextInt(IDS.length)]);
      }
      fixture.runMaintenance();
    }
  }
}
