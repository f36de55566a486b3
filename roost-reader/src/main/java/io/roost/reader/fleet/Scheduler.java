package io.roost.reader.fleet;

import java.util.concurrent.Executor;

/** The clock and the one thread of a reader's control plane. Any thread may call its methods. */
public interface Scheduler extends Executor {
  Time getTime();

  /** Runs {@code task} after the delay, never inside this call or beside another task. */
  void schedule(long delayNanos, Runnable task);

  @Override
  default void execute(Runnable task) {
    schedule(0, task);
  }
}
