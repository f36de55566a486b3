package io.roost.simulation.cluster;

import io.roost.reader.fleet.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A process on the virtual clock. Its tasks wait while it is paused, and end with it. */
final class SimulatedProcess implements Scheduler {
  private final VirtualClock clock;
  private final long clockSkewMillis;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private boolean isPaused;
  private boolean hasExited;

  SimulatedProcess(VirtualClock clock, long clockSkewMillis) {
    this.clock = clock;
    this.clockSkewMillis = clockSkewMillis;
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public long getWallMillis() {
    return clock.getWallMillis() + clockSkewMillis;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    clock.schedule(
        delayNanos,
        () -> {
          if (isRunning()) {
            task.run();
          } else if (!hasExited) {
            deferredTasks.add(task);
          }
        });
  }

  /** Runs {@code task} after each interval until the process exits. */
  void scheduleRepeatedly(Duration interval, Runnable task) {
    schedule(
        interval.toNanos(),
        () -> {
          task.run();
          scheduleRepeatedly(interval, task);
        });
  }

  boolean isRunning() {
    return !isPaused && !hasExited;
  }

  boolean hasExited() {
    return hasExited;
  }

  void setPaused(boolean newValue) {
    isPaused = newValue;
    deferredTasks.forEach(this::execute);
    deferredTasks.clear();
  }

  void exit() {
    hasExited = true;
  }
}
