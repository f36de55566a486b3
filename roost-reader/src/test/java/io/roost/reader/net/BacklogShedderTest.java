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
      assertThat(shedder.checkRead(FULL_READ_BYTES, true)).isNull();
    }
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(shedder.checkRead(FULL_READ_BYTES, true).getRetryAfterMillis()).isPositive();
    assertThat(shedder.checkRead(100, true)).isNull();
    eventLoopTasks.forEach(Runnable::run);
    assertThat(shedder.checkRead(FULL_READ_BYTES, true)).isNull();
  }

  @Test
  void refusesOnlyPartOfModeratelyLongRound() {
    assertThat(shedder.checkRead(FULL_READ_BYTES, true)).isNull();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(450);
    for (int index = 0; index < 10_000; index++) {
      var _ = shedder.checkRead(FULL_READ_BYTES, true);
    }
    assertThat(refusalCount).isBetween(4000, 6000);
  }

  @Test
  void deepBacklogsTakeTurnsOnceARoundIsLong() {
    List<String> resumed = new ArrayList<>();
    var _ = shedder.checkRead(FULL_READ_BYTES, true);
    assertThat(shedder.tryPause(FULL_READ_BYTES, () -> resumed.add("first"))).isFalse();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(2);
    assertThat(shedder.tryPause(100, () -> resumed.add("light"))).isFalse();
    assertThat(shedder.tryPause(FULL_READ_BYTES, () -> resumed.add("a"))).isTrue();
    assertThat(shedder.tryPause(FULL_READ_BYTES, () -> resumed.add("b"))).isTrue();

    endRound();
    assertThat(resumed).containsExactly("a");
    assertThat(refusalCount).isZero();
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    endRound();
    assertThat(resumed).containsExactly("a", "b");
    assertThat(refusalCount).as("reports of saturation").isOne();
  }

  private void endRound() {
    List<Runnable> tasks = List.copyOf(eventLoopTasks);
    eventLoopTasks.clear();
    tasks.forEach(Runnable::run);
  }

  @Test
  void refusesNothingAfterPause() {
    assertThat(shedder.checkRead(FULL_READ_BYTES, true)).isNull();
    nowNanos += TimeUnit.SECONDS.toNanos(10);
    assertThat(shedder.checkRead(FULL_READ_BYTES, true)).isNull();
  }
}
