package io.roost.client.connection;

import static io.roost.client.connection.SilenceThreshold.MAX_TICKS;
import static io.roost.client.connection.SilenceThreshold.MIN_TICKS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceThresholdTest {
  /** {@link System#nanoTime} may overflow during the test's period. */
  private static final long START_NANOS = Long.MAX_VALUE - SECONDS.toNanos(1);

  @Test
  void risesWithEachFalsePositive() {
    var threshold = new SilenceThreshold(() -> 8, START_NANOS);
    assertThat(threshold.getTickCount(START_NANOS)).isEqualTo(MIN_TICKS);
    threshold.recordFalsePositive(START_NANOS);
    threshold.recordFalsePositive(START_NANOS);
    assertThat(threshold.getTickCount(START_NANOS)).isEqualTo(2 * MIN_TICKS);
  }

  @ParameterizedTest
  @CsvSource({"8, 2", "50, 5", "200, 16"})
  void decaysMoreSlowlyInALargerFleet(int readerCount, long halfLifeSeconds) {
    var threshold = new SilenceThreshold(() -> readerCount, START_NANOS);
    for (int i = 0; i < 1_000; i++) {
      threshold.recordFalsePositive(START_NANOS);
    }
    long halfLifeNanos = SECONDS.toNanos(halfLifeSeconds);
    assertThat(threshold.getTickCount(START_NANOS)).isEqualTo(MAX_TICKS);
    assertThat(threshold.getTickCount(START_NANOS + halfLifeNanos)).isEqualTo(MAX_TICKS / 2);
    assertThat(threshold.getTickCount(START_NANOS + 5 * halfLifeNanos)).isEqualTo(MIN_TICKS);
  }
}
