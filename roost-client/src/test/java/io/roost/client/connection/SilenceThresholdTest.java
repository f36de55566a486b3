package io.roost.client.connection;

import static io.roost.client.connection.SilenceThreshold.HALF_LIFE_NANOS;
import static io.roost.client.connection.SilenceThreshold.MAX_TICKS;
import static io.roost.client.connection.SilenceThreshold.MIN_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceThresholdTest {
  /** {@link System#nanoTime} may overflow during the test's period. */
  private static final long START_NANOS = Long.MAX_VALUE - HALF_LIFE_NANOS;

  private final SilenceThreshold threshold = new SilenceThreshold(START_NANOS);

  @Test
  void risesWithEachFalsePositive() {
    assertThat(getTickCountAfter(0)).isEqualTo(MIN_TICKS);
    threshold.recordFalsePositive(START_NANOS);
    threshold.recordFalsePositive(START_NANOS);
    assertThat(getTickCountAfter(0)).isEqualTo(2 * MIN_TICKS);
  }

  @Test
  void decaysFromItsMaximumToItsMinimum() {
    for (int i = 0; i < 1_000; i++) {
      threshold.recordFalsePositive(START_NANOS);
    }
    assertThat(getTickCountAfter(0)).isEqualTo(MAX_TICKS);
    assertThat(getTickCountAfter(1)).isEqualTo(MAX_TICKS / 2);
    assertThat(getTickCountAfter(5)).isEqualTo(MIN_TICKS);
  }

  private int getTickCountAfter(int halfLifeCount) {
    return threshold.getTickCount(START_NANOS + halfLifeCount * HALF_LIFE_NANOS);
  }
}
