package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentLoads;
import io.roost.protocol.placement.SegmentRate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RateEstimatorTest {
  private final RateEstimator estimator = new RateEstimator(100L * RateEstimator.SEGMENT_BYTES);

  @BeforeEach
  void probeEveryTenSeconds() {
    for (int second = 0; second < 300; second++) {
      runSecond(second % 10 == 0 ? 1 : 0);
    }
  }

  @Test
  void ratesUnprobedSegmentsOnlyIfTrafficReachesMuchOfTheCatalog() {
    var young = new RateEstimator(16 << 20);
    IntStream.range(0, 200).forEach(i -> addLoad(young, "s" + i, 1));
    var _ = young.endInterval(1);
    assertThat(young.listUnprobedRates(IntStream.range(0, 600).mapToObj(i -> "s" + i)))
        .hasSize(400)
        .allMatch(rate -> rate.probeRate() == 0.5f);
    assertThat(young.listUnprobedRates(IntStream.range(0, 6000).mapToObj(i -> "s" + i))).isEmpty();
  }

  @Test
  void followsTheStartAndTheEndOfACampaign() {
    assertThat(getRate()).isBetween(0.09f, 0.11f);
    assertThat(runSecond(900)).extracting(SegmentRate::segment).containsExactly("vip");
    assertThat(getRate()).isGreaterThan(100);

    for (int second = 0; second < 30; second++) {
      runSecond(0);
    }
    assertThat(getRate()).isLessThan(2);
  }

  @Test
  void anOutageErasesNoHistory() {
    float rate = getRate();
    assertThat(estimator.endInterval(3600)).isEmpty();
    assertThat(getRate()).isEqualTo(rate);
  }

  @Test
  void forgetsTheColdestSegmentsWhenItsHeapIsFull() {
    for (int i = 0; i < 1000; i++) {
      addLoad(estimator, "cold-" + i, 1);
    }
    runSecond(0);

    assertThat(estimator.listRates(0))
        .hasSizeLessThan(100)
        .extracting(SegmentRate::segment)
        .contains("vip", "steady");
  }

  @Test
  void keepsEachNameWithItsRateThroughGrowthAndRemovals() {
    var large = new RateEstimator(2000L * RateEstimator.SEGMENT_BYTES);
    for (int second = 0; second < 10; second++) {
      IntStream.range(0, 3000).forEach(i -> addLoad(large, "s" + i * 7 % 3000, 1 + i * 7 % 3000));
      var _ = large.endInterval(1);
    }
    assertThat(large.listRates(0))
        .hasSizeBetween(1500, 2000)
        .extracting(SegmentRate::segment)
        .doesNotHaveDuplicates();
    assertThat(large.listRates(2990))
        .isNotEmpty()
        .allMatch(rate -> rate.segment().equals("s" + (Math.round(rate.probeRate()) - 1)));
  }

  @Test
  void aReportKeepsTheSegmentsWithTheMostProbesAndNoInvalidName() {
    var large = new RateEstimator(16 << 20);
    List<SegmentLoad> loads =
        IntStream.range(0, 5000)
            .mapToObj(i -> new SegmentLoad(i == 4999 ? "not valid" : "s" + i, 10 + i / 1500, 0))
            .toList();
    ByteBuf message = Unpooled.buffer().writeByte(0).skipBytes(1);
    SegmentLoads.of(loads).writeTo(message);
    large.addLoads(SegmentLoads.readFrom(message));
    var _ = large.endInterval(1);

    assertThat(message.isReadable()).isFalse();
    assertThat(large.listRates(0)).hasSize(2999);
    assertThat(large.listRates(12)).hasSize(1999);
  }

  private List<SegmentRate> runSecond(int probeCount) {
    addLoad(estimator, "steady", 50);
    addLoad(estimator, "vip", probeCount);
    return estimator.endInterval(1);
  }

  private static void addLoad(RateEstimator target, String segment, int probeCount) {
    target.addLoads(SegmentLoads.of(List.of(new SegmentLoad(segment, probeCount, probeCount))));
  }

  private float getRate() {
    return estimator.listRates(0).stream()
        .filter(rate -> rate.segment().equals("vip"))
        .findFirst()
        .orElseThrow()
        .probeRate();
  }
}
