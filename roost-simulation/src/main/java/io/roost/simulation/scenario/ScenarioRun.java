package io.roost.simulation.scenario;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.SavedAssignment;
import io.roost.simulation.cluster.ClusterCounters;
import io.roost.simulation.cluster.SimulatedCluster;
import io.roost.simulation.cluster.SimulatedReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Scenario} on a {@link SimulatedCluster}, in steps of a tenth of a second. */
public final class ScenarioRun {
  private static final int STEPS_PER_SECOND = 10;
  private static final long STEP_NANOS = 1_000_000_000 / STEPS_PER_SECOND;

  private static final int MEASURED_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 30;
  private static final int READY_SECONDS = 2;

  /** Ends a wait that a broken fleet would never end. */
  private static final int MAX_WAIT_SECONDS = 90;

  private static final int MEAN_PUBLISH_INTERVAL_SECONDS = 5;

  private final Scenario scenario;
  private final Consumer<String> log;
  private final boolean isLogged;
  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final FaultInjector injector;
  private final Runnable checkSender;
  private final List<ClusterCounters> steps = new ArrayList<>();
  private boolean sendsChecks;
  private double checkDelayNanos;

  // The last step that ended in each state.
  private int lastUnroutedStep;
  private int lastUnreadyStep;

  private final List<Integer> readyCounts = new ArrayList<>();

  /** The first step after which each process was ready. */
  private final Map<SimulatedReader, Integer> readySteps = new LinkedHashMap<>();

  private int fleetOfOneStepCount;
  private double savedMemberShare = 1;

  private ScenarioRun(Scenario scenario, @Nullable Consumer<String> timeline) {
    this.scenario = scenario;
    random = new SplittableRandom(scenario.cluster().seed() + 1);
    cluster = new SimulatedCluster(scenario.cluster(), scenario.workload().createCatalog());
    isLogged = timeline != null;
    log =
        timeline == null
            ? _ -> {}
            : line -> timeline.accept("%6.1f  %s".formatted(cluster.clock.getSeconds(), line));
    injector = new FaultInjector(cluster, random.split(), log);
    injector.addExitListener(this::inspectSavedAssignment);
    checkSender = scenario.workload().createCheckSender(cluster, random.split());
  }

  /** {@code timeline} receives a line for each fault and each second. */
  public static Measurements runScenario(Scenario scenario, @Nullable Consumer<String> timeline) {
    return new ScenarioRun(scenario, timeline).runPhases();
  }

  private Measurements runPhases() {
    startReaders();
    sendsChecks = true;
    runSeconds(scenario.warmUpSeconds() + MEASURED_SECONDS);
    int faultStep = steps.size();
    fleetOfOneStepCount = 0;
    // A handover that is already in progress does not count as movement.
    Topology steadyTopology = getAssignment(cluster.listReaders().getFirst()).target().topology();

    CompletableFuture<?> faults = scheduleFaults();
    runUntil(faults::isDone, MAX_WAIT_SECONDS * (1 + scenario.cluster().readerCount()));
    // Throws if the injector has failed.
    faults.getNow(null);
    int recoveryStep = steps.size();
    runUntil(
        () ->
            Math.max(lastUnroutedStep, lastUnreadyStep) < steps.size()
                && steps.size() > recoveryStep,
        RECOVERY_SECONDS);
    double movedShare = computeMovedShare(steadyTopology, getServingTopology());
    runUntil(
        () ->
            steps.size() == recoveryStep + (RECOVERY_SECONDS + MEASURED_SECONDS) * STEPS_PER_SECOND,
        MAX_WAIT_SECONDS);
    int endStep = steps.size();
    runUntil(this::isSettled, MAX_WAIT_SECONDS);

    ClusterCounters steady = sumSteps(faultStep - MEASURED_SECONDS * STEPS_PER_SECOND, faultStep);
    int readyStep = Math.max(recoveryStep, lastUnreadyStep);
    return new Measurements(
        scenario,
        steady,
        sumSteps(faultStep, readyStep),
        sumSteps(endStep - MEASURED_SECONDS * STEPS_PER_SECOND, endStep),
        getSecondsUntil(lastUnroutedStep, recoveryStep),
        getSecondsUntil(lastUnreadyStep, recoveryStep),
        getSecondsUntil(
            IntStream.range(0, steps.size())
                    .filter(step -> steps.get(step).failedCount > 0)
                    .max()
                    .orElse(-1)
                + 1,
            recoveryStep),
        (double) fleetOfOneStepCount / STEPS_PER_SECOND,
        injector.getMaxDrainSeconds(),
        savedMemberShare,
        movedShare,
        computeReadyMissRate(steady, faultStep),
        readyCounts.subList(faultStep, readyStep),
        isSettled());
  }

  /** See {@link Measurements#readyMissRate}. */
  private double computeReadyMissRate(ClusterCounters steady, int faultStep) {
    double maxRate = 0;
    for (var entry : readySteps.entrySet()) {
      int machine = entry.getKey().machineIndex;
      int endStep = entry.getValue() + READY_SECONDS * STEPS_PER_SECOND;
      if (entry.getValue() > faultStep && endStep <= steps.size()) {
        double rate =
            (double) sumSteps(entry.getValue(), endStep).replicaMissCounts[machine] / READY_SECONDS;
        maxRate =
            Math.max(maxRate, rate - (double) steady.replicaMissCounts[machine] / MEASURED_SECONDS);
      }
    }
    return maxRate;
  }

  private void startReaders() {
    int readerCount = scenario.cluster().readerCount();
    sendsChecks = scenario.joinGroupSize() == readerCount;
    for (int start = 0; start < readerCount; start += scenario.joinGroupSize()) {
      int end = Math.min(readerCount, start + scenario.joinGroupSize());
      IntStream.range(start, end)
          .forEach(machine ->
              cluster.clock.scheduleSeconds(
                  random.nextDouble(), () -> cluster.startReader(machine)));
      runUntil(() -> countReaders(SimulatedReader::isReady) == end, MAX_WAIT_SECONDS);
    }
  }

  private CompletableFuture<?> scheduleFaults() {
    List<CompletableFuture<?>> ends = new ArrayList<>();
    for (Fault fault : scenario.faults()) {
      var start = new CompletableFuture<Fault>();
      cluster.clock.scheduleSeconds(fault.delaySeconds(), () -> start.complete(fault));
      ends.add(start.thenCompose(injector::injectFault));
    }
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }

  private void runSeconds(int seconds) {
    runUntil(() -> false, seconds);
  }

  private void runUntil(BooleanSupplier condition, int maxSeconds) {
    for (int i = 0; i < maxSeconds * STEPS_PER_SECOND && !condition.getAsBoolean(); i++) {
      runStep();
    }
  }

  private void runStep() {
    long startNanos = cluster.clock.getNanos();
    if (sendsChecks) {
      Workload workload = scenario.workload();
      int otherCount = workload.objects().size() - workload.globalCount();
      if (otherCount > 0 && random.nextInt(MEAN_PUBLISH_INTERVAL_SECONDS * STEPS_PER_SECOND) == 0) {
        cluster.publishVersion(workload.globalCount() + random.nextInt(otherCount));
      }
      for (;
          checkDelayNanos < STEP_NANOS;
          checkDelayNanos += 1e9 * random.nextExponential() / workload.checksPerSecond()) {
        cluster.clock.advanceTo(startNanos + (long) checkDelayNanos);
        checkSender.run();
      }
      checkDelayNanos -= STEP_NANOS;
    }
    cluster.clock.advanceTo(startNanos + STEP_NANOS);
    steps.add(cluster.takeCounters());
    int readerCount = scenario.cluster().readerCount();
    lastUnroutedStep = isRouted() ? lastUnroutedStep : steps.size();
    List<SimulatedReader> ready =
        cluster.listReaders().stream().filter(SimulatedReader::isReady).toList();
    ready.forEach(reader -> readySteps.putIfAbsent(reader, steps.size()));
    readyCounts.add(ready.size());
    lastUnreadyStep = ready.size() == readerCount ? lastUnreadyStep : steps.size();
    fleetOfOneStepCount += countReaders(ScenarioRun::isFleetOfOne) > 0 ? 1 : 0;
    if (isLogged && steps.size() % STEPS_PER_SECOND == 0) {
      logSecond();
    }
  }

  private static boolean isFleetOfOne(SimulatedReader reader) {
    return reader.getDriver().getMembers().equals(List.of(reader.getDriver().getSelf()));
  }

  /** Returns whether every reader and client lists exactly the processes that run. */
  private boolean isRouted() {
    List<Member> expected =
        cluster.listReaders().stream()
            .map(reader -> reader.getDriver().getSelf())
            .sorted(Comparator.comparing(Member::id))
            .toList();
    // The readers of a large fleet share their lists, so each is compared once.
    Set<List<Member>> lists = Collections.newSetFromMap(new IdentityHashMap<>());
    lists.addAll(cluster.listClientMembers());
    cluster.listReaders().forEach(reader -> lists.add(reader.getDriver().getMembers()));
    return lists.stream().allMatch(expected::equals);
  }

  private boolean isSettled() {
    long topologyId = getServingTopology().getId();
    return Math.max(lastUnroutedStep, lastUnreadyStep) < steps.size()
        && countReaders(reader -> reader.getDriver().isPlanner()) == 1
        && cluster.listReaders().stream()
            .flatMap(reader -> AssignmentCodec.getTopologyIds(getAssignment(reader)).stream())
            .allMatch(id -> id == topologyId);
  }

  private void inspectSavedAssignment() {
    if (cluster.listReaders().isEmpty()) {
      int memberCount =
          cluster.store.readSavedAssignment().stream()
              .map(SavedAssignment::assignment)
              .mapToInt(saved -> saved.target().topology().getMemberCount())
              .sum();
      savedMemberShare =
          Math.min(savedMemberShare, (double) memberCount / scenario.cluster().readerCount());
    }
  }

  /**
   * Samples the id range, and returns the share of the earlier replicas that are replicas no more.
   */
  private double computeMovedShare(Topology before, Topology after) {
    var rule = new SegmentRule(true, Math.max(1, before.getRangeReplicaCount()));
    var placements =
        Stream.of(before, after)
            .map(topology -> new SegmentPlacement(topology, rule, "", 0))
            .toList();
    long movedCount = 0;
    int keyCount = scenario.workload().keyCount();
    for (int key = 0; key < keyCount; key++) {
      for (int rank = 0; rank < placements.getFirst().getReplicaCount(); rank++) {
        String id = before.getMember(placements.getFirst().getChoice(key << 16, rank)).id();
        movedCount += placements.getLast().isReplica(key << 16, after.findMemberIndex(id)) ? 0 : 1;
      }
    }
    return (double) movedCount / keyCount / rule.replicaCount();
  }

  private Topology getServingTopology() {
    return getAssignment(cluster.listReaders().getFirst()).serving().topology();
  }

  private static Assignment getAssignment(SimulatedReader reader) {
    return reader.getDriver().getAssignment().getAssignment();
  }

  private long countReaders(Predicate<SimulatedReader> condition) {
    return cluster.listReaders().stream().filter(condition).count();
  }

  private ClusterCounters sumSteps(int startStep, int endStep) {
    return ClusterCounters.sumCounters(steps.subList(startStep, endStep));
  }

  private double getSecondsUntil(int lastStep, int startStep) {
    return lastStep == steps.size()
        ? Double.POSITIVE_INFINITY
        : (double) Math.max(0, lastStep - startStep) / STEPS_PER_SECOND;
  }

  private void logSecond() {
    ClusterCounters second = sumSteps(steps.size() - STEPS_PER_SECOND, steps.size());
    List<String> planners =
        cluster.listReaders().stream()
            .filter(reader -> reader.getDriver().isPlanner())
            .map(reader -> {
              Assignment assignment = getAssignment(reader);
              return "%s serves %d (%04x), target %d (%04x), %d rules"
                  .formatted(
                      reader.getDriver().getSelf().id(),
                      assignment.serving().topology().getMemberCount(),
                      assignment.serving().topology().getId() & 0xFFFF,
                      assignment.target().topology().getMemberCount(),
                      assignment.target().topology().getId() & 0xFFFF,
                      assignment.serving().rules().size());
            })
            .toList();
    log.accept(
        "running %3d  ready %3d  misses %6.2f%%  failed %6.2f%%  reads %5.0f  busiest %.2f  planner %s"
            .formatted(
                cluster.listReaders().size(),
                countReaders(SimulatedReader::isReady),
                Measurements.getMissPercent(second),
                100 * second.dividePerCheck(second.failedCount),
                second.storeReadCount,
                second.getImbalance(),
                planners.isEmpty() ? "none" : String.join("; ", planners)));
  }
}
