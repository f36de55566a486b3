package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {50, 1000, 20_000})
  void fewResponsesRestoreTheReadIdleTimeoutAfterAnOverload(int intervalMillis) {
    var latency = new FleetLatency();
    var detector = new FailureDetector(latency, 0);
    long nowNanos = 0;
    for (int index = 0; index < 3000; index++, nowNanos += 1_000_000) {
      detector.recordResponse(500_000_000, nowNanos);
    }
    assertThat(latency.getReadIdleTimeoutNanos())
        .isEqualTo(FleetLatency.MAX_READ_IDLE_TIMEOUT_NANOS);

    for (int millis = 0; millis < 40_000; millis += intervalMillis) {
      nowNanos += intervalMillis * 1_000_000L;
      detector.recordResponse(500_000, nowNanos);
    }

    assertThat(latency.getReadIdleTimeoutNanos()).isLessThan(150_000_000);
  }

  @Test
  void aLastingOverloadKeepsItsHedgeDelayBetweenRareResponses() {
    var latency = new FleetLatency();
    var detector = new FailureDetector(latency, 0);
    var random = new SplittableRandom(1);
    int lateCount = 0;
    for (long index = -1000; index < 4000; index++) {
      long responseNanos = (long) (50e6 * random.nextExponential());
      lateCount += index >= 0 && responseNanos > latency.getHedgeDelayNanos() ? 1 : 0;
      detector.recordResponse(responseNanos, (index + 1000) * 200_000_000);
    }

    assertThat(lateCount / 4000.0).isLessThan(0.04);
  }
}
