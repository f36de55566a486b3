package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
  @Test
  void answersChecksWithoutReader() {
    assertThat(ClientWarmUp.sendChecks(100, Duration.ofMinutes(1))).isEqualTo(100);
  }

  @Test
  void stopsAtTimeout() {
    assertThat(ClientWarmUp.sendChecks(100, Duration.ofNanos(1))).isZero();
  }

  @Test
  void refusesNegativeTimeout() {
    assertThatThrownBy(() -> RoostClient.warmUp(Duration.ofSeconds(-1)))
        .hasMessageContaining("timeout must be positive");
  }
}
