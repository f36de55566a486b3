package io.roost.bench.driver;

import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunSettings;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** The clock, the records and the threads that the tasks of one driver share. */
final class RunContext {
  final RunSettings settings;
  final RunClock clock;
  final Recorder recorder;
  final Verifier verifier;
  final long endNanos;

  private final Queue<CompletableFuture<?>> tasks = new ConcurrentLinkedQueue<>();
  private volatile long warmUpEndNanos;

  RunContext(RunSettings settings, Instant start) {
    this.settings = settings;
    clock = new RunClock(start);
    recorder = new Recorder(settings);
    verifier = new Verifier(recorder);
    endNanos = TimeUnit.SECONDS.toNanos(settings.countSeconds());
    warmUpEndNanos = TimeUnit.SECONDS.toNanos(settings.warmUpSeconds());
  }

  /** Returns false until the end of the warm-up, which an outage of all readers starts again. */
  boolean isFleetWarm(long timeNanos) {
    return timeNanos >= warmUpEndNanos;
  }

  void beginOutage() {
    warmUpEndNanos = Long.MAX_VALUE;
  }

  void endOutage() {
    warmUpEndNanos = clock.getNanos() + TimeUnit.SECONDS.toNanos(settings.warmUpSeconds());
  }

  /** Runs {@code task} on a platform thread. Its failure makes the run invalid. */
  void startTask(String name, Runnable task) {
    tasks.add(
        CompletableFuture.runAsync(task, Thread.ofPlatform().daemon().name("bench-" + name)::start)
            .handle((_, failure) -> {
              if (failure != null) {
                recorder.recordFailure(Outcome.FAILED_TASK, clock.getNanos(), failure);
              }
              return name;
            }));
  }

  /** Waits for all tasks, including those that other tasks start. */
  void waitForTasks() {
    for (var task = tasks.poll(); task != null; task = tasks.poll()) {
      task.join();
    }
  }

  /** Sleeps until {@code second} or the end of the run, whichever comes first. */
  void sleepUntilSecond(int second) {
    clock.sleepUntilSecond(Math.min(second, settings.countSeconds()));
  }
}
