package io.roost.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final long HEDGE_DELAY = 100;

  private final StallDetector detector = new StallDetector();

  private boolean isStalledAfter(boolean awaitsResponse, long elapsedNanos) {
    detector.recordTick(awaitsResponse, elapsedNanos, HEDGE_DELAY);
    return detector.isStalled();
  }

  @Test
  void addsUpOnlyTheTimeWithUnansweredReads() {
    assertThat(isStalledAfter(true, 300)).isFalse();
    assertThat(isStalledAfter(false, 10_000)).isFalse();
    assertThat(isStalledAfter(true, 1)).isFalse();
    assertThat(isStalledAfter(true, 100)).isTrue();
    assertThat(isStalledAfter(false, 1)).isFalse();
    assertThat(isStalledAfter(true, 1)).isTrue();
  }

  @Test
  void acceptsASlowStoreAfterItsFirstResponse() {
    assertThat(isStalledAfter(true, 800)).isTrue();
    detector.recordResponse(800);
    assertThat(detector.isStalled()).isFalse();
    assertThat(isStalledAfter(true, 1000)).isFalse();
    assertThat(isStalledAfter(true, 1000)).isTrue();
  }
}
