package io.roost.reader.fleet;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a platform thread, because data reads can occupy the carriers of virtual threads. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SystemScheduler.class);

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("roost-fleet").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Discards all later tasks. Without a drain, peers see this as a crash. */
  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException failure) {
      LOGGER.error("A task of the fleet's control plane failed", failure);
    }
  }
}
