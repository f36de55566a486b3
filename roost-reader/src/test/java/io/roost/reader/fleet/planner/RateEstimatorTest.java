package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.placement.SegmentLoad;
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
    IntStream.range(0, 200).forEach(i -> young.addLoad(new SegmentLoad("s" + i, 1, 1)));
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
      estimator.addLoad(new SegmentLoad("cold-" + i, 1, 1));
    }
    runSecond(0);

    assertThat(estimator.listRates(0))
        .hasSizeLessThan(100)
        .extracting(SegmentRate::segment)
        .contains("vip", "steady");
  }

  private List<SegmentRate> runSecond(int probeCount) {
    estimator.addLoad(new SegmentLoad("steady", 50, 50));
    estimator.addLoad(new SegmentLoad("vip", probeCount, probeCount));
    return estimator.endInterval(1);
  }

  private float getRate() {
    return estimator.listRates(0).stream()
        .filter(rate -> rate.segment().equals("vip"))
        .findFirst()
        .orElseThrow()
        .probeRate();
  }
}
