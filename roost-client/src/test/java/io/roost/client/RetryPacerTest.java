package io.roost.client;

import static io.roost.client.RetryPacer.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryPacerTest {
  private static final long MAX_DELAY_NANOS = 2 * INTERVAL_NANOS;

  private final RetryPacer pacer = new RetryPacer(0);

  @Test
  void postponesRetriesAndRefusesThoseThatWouldMissTheirDeadline() {
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(0);
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(INTERVAL_NANOS);
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).isEmpty();

    assertThat(pacer.reserveDelay(2 * INTERVAL_NANOS, MAX_DELAY_NANOS)).hasValue(0);
  }

  @Test
  void replyFreesOnePermitOfTheBacklog() {
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(0);
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(INTERVAL_NANOS);

    pacer.recordReply(() -> 0);

    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(INTERVAL_NANOS);
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).isEmpty();
  }

  @Test
  void savesNoPermitsWithoutABacklog() {
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(0);
    for (int i = 0; i < 100; i++) {
      pacer.recordReply(() -> 0);
    }

    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(0);
    assertThat(pacer.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(INTERVAL_NANOS);
  }
}
