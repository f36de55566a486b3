package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogShedderTest {
  private static final int FULL_READ_BYTES = 32 << 10;

  private final List<Runnable> eventLoopTasks = new ArrayList<>();
  private long nowNanos;
  private int refusalCount;
  private final BacklogShedder shedder =
      new BacklogShedder(eventLoopTasks::add, () -> nowNanos, () -> refusalCount++);

  @Test
  void refusesOnlyDeepBacklogsUntilLongRoundEnds() {
    for (int index = 0; index < 1000; index++) {
      assertThat(shedder.checkRead(FULL_READ_BYTES)).isNull();
    }
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(shedder.checkRead(FULL_READ_BYTES).getRetryAfterMillis()).isPositive();
    assertThat(shedder.checkRead(100)).isNull();
    eventLoopTasks.forEach(Runnable::run);
    assertThat(shedder.checkRead(FULL_READ_BYTES)).isNull();
  }

  @Test
  void refusesOnlyPartOfModeratelyLongRound() {
    assertThat(shedder.checkRead(FULL_READ_BYTES)).isNull();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(450);
    for (int index = 0; index < 10_000; index++) {
      var _ = shedder.checkRead(FULL_READ_BYTES);
    }
    assertThat(refusalCount).isBetween(4000, 6000);
  }

  @Test
  void refusesNothingAfterPause() {
    assertThat(shedder.checkRead(FULL_READ_BYTES)).isNull();
    nowNanos += TimeUnit.SECONDS.toNanos(10);
    assertThat(shedder.checkRead(FULL_READ_BYTES)).isNull();
  }
}
