package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetLatencyTest {
  @ParameterizedTest
  @CsvSource({"400, 10", "2000, 50", "100000, 50"})
  void hedgesAFortiethOfTheResponsesButAtMostFiftyASecond(int responseRate, int expectedRate) {
    var latency = new FleetLatency();
    var random = new SplittableRandom(1);
    int lateCount = 0;
    for (long index = -5L * responseRate; index < 20L * responseRate; index++) {
      long responseNanos = (long) (2e6 * random.nextExponential());
      lateCount += index >= 0 && responseNanos > latency.getHedgeDelayNanos() ? 1 : 0;
      latency.recordResponse(responseNanos, 2e6f, index * 1_000_000_000 / responseRate);
    }

    assertThat(lateCount / 20.0).isBetween(0.8 * expectedRate, 1.2 * expectedRate);
  }
}
