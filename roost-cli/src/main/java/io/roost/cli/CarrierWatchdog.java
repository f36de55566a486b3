package io.roost.cli;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while runnable virtual threads get none.
 *
 * <p>A virtual thread that blocks while it loads or initializes a class is pinned to its carrier,
 * and the JDK does not replace that carrier. If all are pinned and wait for an unmounted virtual
 * thread, the process deadlocks. No fixed number of carriers prevents that.
 *
 * <p>Invariant: the watchdog's thread loads nothing from the class path and never logs, because the
 * blocked threads may hold the locks that this would need.
 */
final class CarrierWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);
  private static final int MAX_EMPTY_TASKS_PER_PROBE = 1024;

  /** The limit of {@link java.util.concurrent.ForkJoinPool}. */
  private static final int MAX_PARALLELISM = 32_767;

  private CarrierWatchdog() {}

  static void startMonitoring() {
    Thread.ofPlatform().daemon().name("roost-carrier-watchdog").start(CarrierWatchdog::runProbes);
  }

  private static void runProbes() {
    while (true) {
      try {
        Thread.sleep(PROBE_INTERVAL);
        if (isStarved()) {
          addCarriers();
        }
      } catch (InterruptedException _) {
        return;
      } catch (OutOfMemoryError _) {
        // The process may survive another thread's allocation, so the next probe must run.
      }
    }
  }

  private static boolean isStarved() throws InterruptedException {
    return !Thread.startVirtualThread(() -> {}).join(PROBE_TIMEOUT);
  }

  /** Doubles the carriers until one is free. The added ones exit once they are idle. */
  private static void addCarriers() throws InterruptedException {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    try {
      do {
        int mountedCount = scheduler.getMountedVirtualThreadCount();
        scheduler.setParallelism(Math.clamp(2L * mountedCount, parallelism, MAX_PARALLELISM));
        // The scheduler starts carriers only when a task finds its queue empty or fills it.
        for (int taskCount = 0;
            taskCount < MAX_EMPTY_TASKS_PER_PROBE
                && scheduler.getMountedVirtualThreadCount() == mountedCount;
            taskCount++) {
          Thread.startVirtualThread(() -> {});
        }
        // Each new carrier starts the next one, so the limit must stay raised.
        Thread.sleep(PROBE_INTERVAL);
      } while (isStarved());
    } finally {
      scheduler.setParallelism(parallelism);
    }
  }
}
