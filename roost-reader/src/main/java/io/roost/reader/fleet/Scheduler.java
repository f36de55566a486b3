package io.roost.reader.fleet;

import java.util.concurrent.Executor;

/** The clocks and the one thread of a reader's control plane. Any thread may call its methods. */
public interface Scheduler extends Executor {
  long getNanos();

  /** Returns the time of the lease and the epoch, which other readers compare. */
  long getWallMillis();

  /** Runs {@code task} after the delay, never inside this call or beside another task. */
  void schedule(long delayNanos, Runnable task);

  @Override
  default void execute(Runnable task) {
    schedule(0, task);
  }
}
