package io.roost.reader.fleet;

import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats blocking tasks until it is closed. Each has a platform thread, because data reads can
 * occupy the carriers of virtual threads for seconds.
 */
final class PeriodicTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  void start(String name, Duration interval, Runnable task) {
    threads.add(Thread.ofPlatform().name(name).daemon().start(() -> repeat(name, interval, task)));
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }

  private void repeat(String name, Duration interval, Runnable task) {
    boolean hasFailed = false;
    while (!isClosed) {
      try {
        task.run();
        hasFailed = false;
      } catch (RuntimeException failure) {
        if (!hasFailed && !isClosed) {
          LOGGER.warn(
              "{} failed and will retry: {}", name, RoostException.from(failure).getMessage());
          LOGGER.debug("{} failed", name, failure);
        }
        hasFailed = true;
      }
      try {
        Thread.sleep(interval);
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
