package io.roost.client.connection;

import static io.roost.client.connection.SilenceThreshold.DECAY_NANOS_PER_TICK;
import static io.roost.client.connection.SilenceThreshold.MAX_TICKS;
import static io.roost.client.connection.SilenceThreshold.MIN_TICKS;
import static io.roost.client.connection.SilenceThreshold.TICKS_PER_FALSE_POSITIVE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceThresholdTest {
  /** {@link System#nanoTime} may overflow during the test's period. */
  private static final long START_NANOS = Long.MAX_VALUE - DECAY_NANOS_PER_TICK;

  private final SilenceThreshold threshold = new SilenceThreshold(START_NANOS);

  @Test
  void risesWithEachFalsePositive() {
    assertThat(getTickCountAfter(0)).isEqualTo(MIN_TICKS);
    threshold.recordFalsePositive(START_NANOS);
    threshold.recordFalsePositive(START_NANOS);
    assertThat(getTickCountAfter(0)).isEqualTo(MIN_TICKS + 2 * TICKS_PER_FALSE_POSITIVE);
  }

  @Test
  void decaysFromItsMaximumToItsMinimum() {
    for (int i = 0; i < 1_000; i++) {
      threshold.recordFalsePositive(START_NANOS);
    }
    assertThat(getTickCountAfter(0)).isEqualTo(MAX_TICKS);
    assertThat(getTickCountAfter(10)).isEqualTo(MAX_TICKS - 10);
    assertThat(getTickCountAfter(MAX_TICKS)).isEqualTo(MIN_TICKS);
  }

  private int getTickCountAfter(int decayStepCount) {
    return threshold.getTickCount(START_NANOS + decayStepCount * DECAY_NANOS_PER_TICK);
  }
}
