package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.query.admission.BackgroundShare;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/**
 * One core that a fair scheduler divides among an event loop, the disk fill, and the threads that
 * read and collect for the fill. Time advances in ticks of 0.1 ms.
 */
class CpuShortageTest {
  private static final long TICK_NANOS = 100_000;
  private static final int TICKS_PER_SECOND = 10_000;
  private static final int SLICE_TICKS = 30;
  private static final int FILL_STEP_TICKS = 20;
  private static final int EVENT_LOOP = 0;
  private static final int FILL = 1;

  /** The ticks of work that each thread has left. Those after {@link #FILL} work for it. */
  private final double[] backlogs = new double[6];

  private long tick;
  private final BackgroundShare share = new BackgroundShare(() -> tick * TICK_NANOS);
  private boolean reportsStalls = true;
  private int runningThread;
  private int remainingSliceTicks;
  private long eventLoopTicks;
  private Runnable timerTask;
  private long timerTick;
  private long fillStartTick;
  private int fillStepCount;

  CpuShortageTest() {
    new StallSampler(
            (task, delayNanos) -> {
              timerTask = task;
              timerTick = tick + delayNanos / TICK_NANOS;
            },
            () -> tick * TICK_NANOS,
            () -> eventLoopTicks * TICK_NANOS,
            stallNanos -> share.recordStall(reportsStalls ? stallNanos : 0))
        .scheduleSample(0);
  }

  @Test
  void fillAtFullSpeedStarvesAnEventLoopThatNeedsHalfOfTheCore() {
    reportsStalls = false;

    assertThat(runChecks(0.5, 20)).isGreaterThan(5.0 * TICKS_PER_SECOND);
  }

  @Test
  void fillYieldsToThatEventLoopButContinues() {
    assertThat(runChecks(0.5, 20)).isLessThan(0.05 * TICKS_PER_SECOND);
    assertThat(fillStepCount).isGreaterThan(200);
  }

  @Test
  void fillRegainsItsSpeedWhenTheChecksEnd() {
    runChecks(0.5, 5);
    assertThat(share.getShare()).isLessThan(1);

    runChecks(0, 2);

    assertThat(share.getShare()).isEqualTo(1);
  }

  @Test
  void eventLoopThatIsLateByItsOwnWorkSlowsNoFill() {
    for (int i = 0; i < 10; i++) {
      tick += TICKS_PER_SECOND;
      eventLoopTicks += TICKS_PER_SECOND;
      timerTask.run();
    }

    assertThat(share.getShare()).isEqualTo(1);
  }

  /** Offers checks that take {@code load} cores, and returns their largest backlog in ticks. */
  private double runChecks(double load, int seconds) {
    double maxBacklog = 0;
    for (long endTick = tick + (long) seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
      backlogs[EVENT_LOOP] += load;
      maxBacklog = Math.max(maxBacklog, backlogs[EVENT_LOOP]);
      if (tick == fillStartTick) {
        backlogs[FILL] = FILL_STEP_TICKS;
      }
      for (int i = 0; i < backlogs.length && !canContinue(); i++) {
        runningThread = (runningThread + 1) % backlogs.length;
        remainingSliceTicks = SLICE_TICKS;
      }
      if (canContinue()) {
        runThread();
      }
    }
    return maxBacklog;
  }

  private boolean canContinue() {
    return remainingSliceTicks > 0
        && (backlogs[runningThread] >= 1 || (runningThread == EVENT_LOOP && tick >= timerTick));
  }

  private void runThread() {
    remainingSliceTicks--;
    backlogs[runningThread] = Math.max(0, backlogs[runningThread] - 1);
    if (runningThread == EVENT_LOOP) {
      if (tick >= timerTick) {
        timerTask.run();
      }
      eventLoopTicks++;
    } else if (runningThread == FILL && backlogs[FILL] == 0) {
      fillStepCount++;
      Arrays.setAll(backlogs, i -> backlogs[i] + (i > FILL ? FILL_STEP_TICKS : 0));
      long pauseNanos = share.getPauseNanos((tick + 1 - fillStartTick) * TICK_NANOS);
      fillStartTick = tick + 1 + pauseNanos / TICK_NANOS;
    }
  }
}
