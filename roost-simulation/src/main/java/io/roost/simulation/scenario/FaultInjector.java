package io.roost.simulation.scenario;

import io.roost.simulation.cluster.SimulatedCluster;
import io.roost.simulation.cluster.SimulatedReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Applies {@link Fault}s to a cluster, and reverts them. Faults may overlap. */
final class FaultInjector {
  private static final double THROTTLED_READS_PER_SECOND = 28;
  private static final double FAILURE_RATIO = 0.2;

  /** An orchestrator signals its targets in this share of the time over which they start. */
  private static final double SIGNAL_SPREAD_SHARE = 0.2;

  /** Kubernetes sends SIGKILL this long after SIGTERM. */
  private static final double GRACE_SECONDS = 30;

  private static final double POLL_SECONDS = 0.5;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Consumer<String> log;
  private final List<Runnable> exitListeners = new ArrayList<>();
  private double maxDrainSeconds;

  FaultInjector(SimulatedCluster cluster, RandomGenerator random, Consumer<String> log) {
    this.cluster = cluster;
    this.random = random;
    this.log = log;
  }

  /** Returns the longest time from a SIGTERM to its process's exit. */
  double getMaxDrainSeconds() {
    return maxDrainSeconds;
  }

  /** Adds a task that runs when all targets of a restart have exited. */
  void addExitListener(Runnable listener) {
    exitListeners.add(listener);
  }

  /** The result completes when the fault has been reverted and its last reader has started. */
  CompletableFuture<?> injectFault(Fault fault) {
    List<Integer> machines = selectMachines(fault.target());
    log.accept(fault + (fault.target() == Fault.Target.ALL ? "" : ": machines " + machines));
    return switch (fault.kind()) {
      case TERMINATE, KILL, REPLACE -> restartReaders(fault, machines);
      case ROLLING_RESTART -> {
        CompletableFuture<?> previous = CompletableFuture.allOf();
        for (int machine : machines) {
          previous =
              previous
                  .thenCompose(_ -> restartReaders(fault, List.of(machine)))
                  .thenCompose(_ -> waitUntilReady(machine));
        }
        yield previous;
      }
      case SPLIT -> applyTemporarily(fault, machines, cluster.network::setIsolated);
      case OUTAGE -> applyTemporarily(fault, machines, cluster.store::setDisconnected);
      case PAUSE ->
          applyTemporarily(
              fault,
              machines,
              (machine, isActive) ->
                  Optional.ofNullable(cluster.findReader(machine))
                      .ifPresent(reader -> reader.setPaused(isActive)));
      case THROTTLE ->
          applyTemporarily(
              fault,
              machines,
              (_, isActive) ->
                  cluster.store.setThrottling(
                      isActive ? THROTTLED_READS_PER_SECOND : cluster.settings.readsPerSecond(),
                      isActive ? FAILURE_RATIO : 0));
      case LOSS ->
          applyTemporarily(
              fault,
              machines,
              (_, isActive) -> cluster.network.setLossRatio(isActive ? FAILURE_RATIO : 0));
    };
  }

  private List<Integer> selectMachines(Fault.Target target) {
    int readerCount = cluster.settings.readerCount();
    int drawn = random.nextInt(readerCount);
    int groupCount = cluster.settings.zoneCount() == 1 ? 3 : cluster.settings.zoneCount();
    return IntStream.range(0, readerCount)
        .filter(machine ->
            switch (target) {
              case ONE -> machine == drawn;
              case PLANNER -> testReader(machine, reader -> reader.getDriver().isPlanner());
              case ZONE -> machine % groupCount == drawn % groupCount;
              case ALL -> true;
            })
        .boxed()
        .toList();
  }

  private CompletableFuture<?> applyTemporarily(
      Fault fault, List<Integer> machines, BiConsumer<Integer, Boolean> setActive) {
    machines.forEach(machine -> setActive.accept(machine, true));
    return waitSeconds(fault.seconds())
        .thenRun(() -> machines.forEach(machine -> setActive.accept(machine, false)));
  }

  private CompletableFuture<?> restartReaders(Fault fault, List<Integer> machines) {
    double spreadSeconds = machines.size() > 1 ? fault.spreadSeconds() : 0;
    return runForEach(
            machines, SIGNAL_SPREAD_SHARE * spreadSeconds, machine -> stopReader(fault, machine))
        .thenRun(() -> exitListeners.forEach(Runnable::run))
        .thenCompose(_ -> waitSeconds(fault.seconds()))
        .thenCompose(
            _ -> runForEach(machines, spreadSeconds, machine -> startReader(fault, machine)));
  }

  private CompletableFuture<?> stopReader(Fault fault, int machine) {
    SimulatedReader reader = cluster.findReader(machine);
    if (reader == null) {
      return CompletableFuture.allOf();
    }
    double startSeconds = cluster.clock.getSeconds();
    CompletableFuture<?> exit =
        fault.kind() == Fault.Kind.KILL || fault.kind() == Fault.Kind.REPLACE
            ? CompletableFuture.allOf()
            : CompletableFuture.anyOf(reader.terminate(), waitSeconds(GRACE_SECONDS));
    return exit.thenRun(() -> {
      reader.kill();
      maxDrainSeconds = Math.max(maxDrainSeconds, cluster.clock.getSeconds() - startSeconds);
    });
  }

  private CompletableFuture<?> startReader(Fault fault, int machine) {
    if (cluster.findReader(machine) == null && fault.kind() == Fault.Kind.REPLACE) {
      cluster.startReader(machine, "replacement-" + Long.toHexString(random.nextLong()));
    } else if (cluster.findReader(machine) == null) {
      cluster.startReader(machine);
    }
    return CompletableFuture.allOf();
  }

  private CompletableFuture<?> runForEach(
      List<Integer> machines, double spreadSeconds, Function<Integer, CompletableFuture<?>> task) {
    return CompletableFuture.allOf(
        machines.stream()
            .map(machine ->
                waitSeconds(spreadSeconds * random.nextDouble())
                    .thenCompose(_ -> task.apply(machine)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> waitUntilReady(int machine) {
    return testReader(machine, SimulatedReader::isReady)
        ? CompletableFuture.allOf()
        : waitSeconds(POLL_SECONDS).thenCompose(_ -> waitUntilReady(machine));
  }

  private boolean testReader(int machine, Predicate<SimulatedReader> condition) {
    SimulatedReader reader = cluster.findReader(machine);
    return reader != null && condition.test(reader);
  }

  private CompletableFuture<Void> waitSeconds(double seconds) {
    var result = new CompletableFuture<Void>();
    cluster.clock.scheduleSeconds(seconds, () -> result.complete(null));
    return result;
  }
}
