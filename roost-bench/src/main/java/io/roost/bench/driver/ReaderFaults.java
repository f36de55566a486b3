package io.roost.bench.driver;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The scenarios that stop readers. Each is a schedule of interruptions, and an interruption stops a
 * group of readers together and restores them at a given time.
 */
final class ReaderFaults {
  private static final long STALL_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long STALL_PAUSE_NANOS = Duration.ofMillis(80).toNanos();

  /** The time between one reader's readiness and the next one's SIGTERM. */
  private static final int RESTART_INTERVAL_SECONDS = 5;

  /** How long after a restart the reads of global segments still count as its cost. */
  private static final int READ_OBSERVATION_SECONDS = 30;

  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private record Interruption(Consumer<ManagedProcess> stop, Consumer<ManagedProcess> restore) {}

  private static final Interruption SIGKILL =
      new Interruption(ManagedProcess::kill, ManagedProcess::start);
  private static final Interruption SIGTERM =
      new Interruption(ManagedProcess::stop, ManagedProcess::start);
  private static final Interruption SIGSTOP =
      new Interruption(ManagedProcess::pause, ManagedProcess::resume);

  private final RunContext run;
  private final List<ManagedProcess> readers;
  private final StoreMonitor storeMonitor;
  private final List<SyntheticSegment> globalSegments;
  private final Map<ManagedProcess, Integer> portOpenSeconds = new ConcurrentHashMap<>();

  /** The completion of each reader's latest fault. Guarded by this. */
  private final Map<ManagedProcess, CompletableFuture<?>> lastFaults = new HashMap<>();

  ReaderFaults(
      RunContext run, List<ManagedProcess> readers, Dataset dataset, StoreMonitor storeMonitor) {
    this.run = run;
    this.readers = readers;
    this.storeMonitor = storeMonitor;
    globalSegments = dataset.getSegments().subList(0, Dataset.GLOBAL_COUNT);
  }

  /**
   * Waits for earlier faults of the same readers, whose restarts take an unknown time. Records a
   * window that ends when the readers are ready again, or with the run.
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
    var initialReads =
        CompletableFuture.supplyAsync(this::readGlobalBytes, Thread::startVirtualThread);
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
    int end = run.clock.getSecond() + 1;
    if (scenario.kind() == Scenario.Kind.PAUSE || scenario.kind() == Scenario.Kind.STALL) {
      run.recorder.recordWindow(new Window(name, start, end, note, Window.Kind.FAULT, null));
      return;
    }
    int portsOpenSecond =
        targets.stream()
            .mapToInt(target -> portOpenSeconds.getOrDefault(target, end))
            .max()
            .orElse(end);
    run.startTask(
        "scenario",
        () -> {
          run.sleepUntilSecond(end + READ_OBSERVATION_SECONDS);
          var restart =
              new Window.Restart(portsOpenSecond, computeGlobalReads(initialReads.join()));
          run.recorder.recordWindow(new Window(name, start, end, note, Window.Kind.FAULT, restart));
        });
  }

  private Map<SegmentVersion, Long> readGlobalBytes() {
    return globalSegments.stream()
        .map(storeMonitor::readCurrentVersion)
        .collect(toMap(version -> version, storeMonitor::readObjectBytes));
  }

  private Map<String, Double> computeGlobalReads(Map<SegmentVersion, Long> initialBytes) {
    Map<String, Double> reads = new HashMap<>();
    initialBytes.forEach((version, byteCount) ->
        reads.put(
            version.segment(),
            (double) (storeMonitor.readObjectBytes(version) - byteCount)
                / version.object().length()));
    return reads;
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
    if (!interruption.equals(SIGSTOP)) {
      StorageEnvironment.SYSTEM.forEachInParallel(group, group.size(), this::waitForRestart);
    }
    if (isOutage) {
      run.endOutage();
    }
  }

  private void waitForRestart(ManagedProcess reader) {
    waitUntil(reader, ManagedProcess::isListening);
    portOpenSeconds.put(reader, run.clock.getSecond());
    waitUntil(reader, ManagedProcess::isReady);
    if (!reader.isAlive()) {
      throw new IllegalStateException("a restarted reader has exited: see " + reader.getLogFile());
    }
  }

  /** Also returns at the end of the run, and if the reader exits. */
  private void waitUntil(ManagedProcess reader, Predicate<ManagedProcess> condition) {
    while (run.clock.getNanos() < run.endNanos && reader.isAlive() && !condition.test(reader)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }
}
