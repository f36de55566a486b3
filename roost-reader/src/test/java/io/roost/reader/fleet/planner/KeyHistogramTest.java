package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.KeySample;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyHistogramTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyHistogram histogram = new KeyHistogram();

  @Test
  void uniformProbesGiveEveryKeyTheSameShare() {
    KeyDistribution keys = runPeriod(() -> random.nextInt(32_768));
    assertThat(IntStream.range(0, 32_768).mapToDouble(key -> 32_768 * keys.getShare(key, key)))
        .allMatch(weight -> Math.abs(weight - 1) < 0.01);
  }

  @Test
  void followsASteepSkewIntoItsTail() {
    IntSupplier recentKeys = () -> 5999 - (int) (170 * random.nextExponential());
    var _ = runPeriod(recentKeys);
    KeyDistribution keys = runPeriod(recentKeys);
    for (int distance = 0; distance <= 850; distance += 170) {
      assertThat(keys.getShare(0, 5999 - distance))
          .isCloseTo(Math.exp(-distance / 170.0), withinPercentage(25));
    }
  }

  @Test
  void omitsAHotRangeThatMovesOn() {
    var _ = runPeriod(() -> random.nextInt(random.nextBoolean() ? 40_000 : 1000));
    KeyDistribution keys =
        runPeriod(() -> random.nextBoolean() ? random.nextInt(40_000) : random.nextInt(1000, 2000));
    assertThat(keys.getShare(0, 1999)).isLessThan(1.5 * keys.getShare(2000, 3999));
  }

  private KeyDistribution runPeriod(IntSupplier keys) {
    histogram.addSample(new KeySample(IntStream.generate(keys).limit(20_000).boxed().toList(), 3));
    return histogram.endPeriod();
  }
}
