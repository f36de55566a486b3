package io.roost.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoadFlagsTest {
  private static final Duration OFFSET = Duration.ofHours(1);

  @AfterEach
  void clearLaunchTime() {
    System.clearProperty(LaunchTime.PROPERTY);
  }

  @Test
  void aLoadStartsWithTheLauncher() {
    assertThat(measureOriginAge(OFFSET.negated())).isGreaterThanOrEqualTo(OFFSET);
  }

  @Test
  void aLaunchTimeInTheFutureCountsAsNow() {
    assertThat(measureOriginAge(OFFSET)).isBetween(Duration.ZERO, OFFSET);
  }

  private static Duration measureOriginAge(Duration launchOffset) {
    long launchMillis = System.currentTimeMillis() - 1 + launchOffset.toMillis();
    System.setProperty(LaunchTime.PROPERTY, launchMillis + "000");
    long arrivalNanos = new LoadFlags().createLoadOptions("").origin().arrivalNanos();
    return Duration.ofNanos(System.nanoTime() - arrivalNanos);
  }
}
