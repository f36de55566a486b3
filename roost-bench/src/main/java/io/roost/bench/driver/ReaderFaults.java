package io.roost.bench.driver;

import static java.util.stream.Collectors.joining;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Window;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.storage.StorageEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The scenarios that stop readers. Each is a schedule of interruptions, and an interruption stops a
 * group of readers together and restores them at a given time.
 */
final class ReaderFaults {
  private static final long STALL_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long STALL_PAUSE_NANOS = Duration.ofMillis(80).toNanos();

  /** The time between one reader's readiness and the next one's SIGTERM. */
  private static final int RESTART_INTERVAL_SECONDS = 5;

  private record Interruption(Consumer<ManagedProcess> stop, Consumer<ManagedProcess> restore) {}

  private static final Interruption SIGKILL =
      new Interruption(ManagedProcess::kill, ManagedProcess::restart);
  private static final Interruption SIGTERM =
      new Interruption(ManagedProcess::stop, ManagedProcess::restart);
  private static final Interruption SIGSTOP =
      new Interruption(ManagedProcess::pause, ManagedProcess::resume);

  private final RunContext run;
  private final List<ManagedProcess> readers;

  /** The completion of each reader's latest fault. Guarded by this. */
  private final Map<ManagedProcess, CompletableFuture<?>> lastFaults = new HashMap<>();

  ReaderFaults(RunContext run, List<ManagedProcess> readers) {
    this.run = run;
    this.readers = readers;
  }

  /**
   * Waits for earlier faults of the same readers, whose restarts take an unknown time. Returns when
   * the readers are ready again, and records a window that ends then.
   */
  void runScenario(Scenario scenario) {
    List<ManagedProcess> targets =
        scenario.target().selectReaders(readers, run.settings.zoneCount(), scenario.startSecond());
    var completion = new CompletableFuture<Scenario>();
    try {
      List<CompletableFuture<?>> earlierFaults = registerFault(targets, completion);
      earlierFaults.forEach(CompletableFuture::join);
      int start = earlierFaults.isEmpty() ? scenario.startSecond() : run.clock.getSecond() + 1;
      Arguments.checkRange("delayed scenario start", start, 0, run.settings.countSeconds() - 1L);
      run.sleepUntilSecond(start);
      injectFault(scenario, targets, start);
    } finally {
      completion.complete(scenario);
    }
  }

  /** Returns the unfinished faults of {@code targets}. */
  private synchronized List<CompletableFuture<?>> registerFault(
      List<ManagedProcess> targets, CompletableFuture<?> completion) {
    List<CompletableFuture<?>> earlierFaults = new ArrayList<>();
    for (ManagedProcess target : targets) {
      CompletableFuture<?> earlier = lastFaults.put(target, completion);
      if (earlier != null && !earlier.isDone()) {
        earlierFaults.add(earlier);
      }
    }
    return earlierFaults;
  }

  private void injectFault(Scenario scenario, List<ManagedProcess> targets, int start) {
    long startNanos = TimeUnit.SECONDS.toNanos(start);
    long durationNanos = TimeUnit.SECONDS.toNanos(scenario.durationSeconds());
    long endNanos = Math.min(startNanos + durationNanos, run.endNanos);
    switch (scenario.kind()) {
      case KILL -> interruptReaders(targets, SIGKILL, endNanos);
      case PAUSE -> interruptReaders(targets, SIGSTOP, endNanos);
      case RESTART -> interruptReaders(targets, SIGTERM, endNanos);
      case STALL -> {
        for (long time = startNanos;
            run.clock.sleepUntil(time) < endNanos;
            time += STALL_PERIOD_NANOS) {
          interruptReaders(targets, SIGSTOP, time + STALL_PAUSE_NANOS);
        }
      }
      case ROLLING_RESTART -> targets = restartInTurn(targets, durationNanos);
      default -> throw new IllegalArgumentException(scenario.kind() + " is not a reader fault");
    }
    String name =
        "%s %s of %s"
            .formatted(Formats.formatName(scenario.kind()), targets.size(), readers.size());
    String note =
        targets.size() == readers.size()
            ? ""
            : targets.stream().map(ManagedProcess::getName).collect(joining(" "));
    run.recorder.recordWindow(new Window(name, start, run.clock.getSecond() + 1, note, true));
  }

  /** Returns the readers that were restarted before the end of the run. */
  private List<ManagedProcess> restartInTurn(List<ManagedProcess> targets, long durationNanos) {
    int restartedCount = 0;
    while (restartedCount < targets.size() && run.clock.getNanos() < run.endNanos) {
      interruptReaders(
          List.of(targets.get(restartedCount++)), SIGTERM, run.clock.getNanos() + durationNanos);
      run.sleepUntilSecond(run.clock.getSecond() + RESTART_INTERVAL_SECONDS);
    }
    return targets.subList(0, restartedCount);
  }

  private void interruptReaders(
      List<ManagedProcess> group, Interruption interruption, long restoreNanos) {
    boolean isOutage = group.size() == readers.size();
    if (isOutage) {
      run.beginOutage();
    }
    StorageEnvironment.SYSTEM.forEachInParallel(group, group.size(), interruption.stop());
    run.clock.sleepUntil(Math.min(restoreNanos, run.endNanos));
    StorageEnvironment.SYSTEM.forEachInParallel(group, group.size(), interruption.restore());
    if (isOutage) {
      run.endOutage();
    }
  }
}
