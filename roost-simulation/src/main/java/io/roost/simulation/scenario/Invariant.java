package io.roost.simulation.scenario;

import io.roost.simulation.cluster.ClusterCounters;
import io.roost.simulation.cluster.ClusterSettings;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What a run must show: each is a value of its {@link Measurements} with a limit. An expected
 * failure is a target that the fleet misses on some seeds today.
 * journal/decisions/fleet-simulation.md gives its cause, and it becomes required when that is
 * fixed.
 */
public enum Invariant {
  ONE_PLACEMENT(
      "runs that end without one planner and one placement",
      0,
      Status.REQUIRED,
      _ -> true,
      run -> run.isSettled() ? 0 : 1),
  NO_FLEET_OF_ONE(
      "seconds that a reader lists only itself after a restart of all",
      0,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      Measurements::fleetOfOneSeconds),
  RESTART_ROUTING(
      "seconds from a restart of all until all route to all",
      10,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      Measurements::routingSeconds),
  RESTART_FAILURES(
      "seconds from a restart of all until the start of the last check that fails",
      10,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      Measurements::failureSeconds),
  RESTART_MOVEMENT(
      "percent of the range replicas that a restart of all moves",
      10,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      run -> 100 * run.movedShare()),
  SHUTDOWN_TIME(
      "seconds from SIGTERM of all to the last exit",
      8,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      Measurements::maxDrainSeconds),
  SHUTDOWN_SAVE(
      "percent of the members that the placement saved by a stopped fleet lacks",
      0,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      run -> 100 * (1 - run.savedMemberShare())),
  BOUNDED_MOVEMENT(
      "range replicas moved by one reader's fault, over its share",
      3,
      Status.REQUIRED,
      scenario ->
          scenario.hasOnlyFault(fault -> fault.target().compareTo(Fault.Target.PLANNER) <= 0),
      run -> run.movedShare() * run.scenario().cluster().readerCount()),
  RECOVERY_TIME(
      "seconds from the end of the faults until all are ready and routed to",
      30,
      Status.REQUIRED,
      _ -> true,
      run -> Math.max(run.routingSeconds(), run.readySeconds())),
  RECOVERY_FAILURES(
      "checks that fail 30 s after the faults",
      0,
      Status.REQUIRED,
      _ -> true,
      run -> run.recovered().failedCount),
  RECOVERY_MISSES(
      "points by which misses exceed the steady ones 30 s after the faults",
      1,
      Status.REQUIRED,
      _ -> true,
      run -> getMissRise(run, run.recovered())),
  HANDOVER_FAILURES(
      "checks that fail while some readers drain and return",
      0,
      Status.REQUIRED,
      scenario -> scenario.hasOnlyFault(Fault::isGraceful),
      run -> run.disturbed().failedCount),
  HANDOVER_MISSES(
      "points by which misses rise while readers drain and return",
      0.3,
      Status.EXPECTED_FAILURE,
      scenario -> scenario.hasOnlyFault(Fault::isGraceful),
      run -> getMissRise(run, run.disturbed())),
  HANDOVER_EXCESS(
      "points of that rise beyond an estimate of what the lost capacity explains",
      0.3,
      Status.EXPECTED_FAILURE,
      scenario -> scenario.hasOnlyFault(Fault::isGraceful),
      run -> getMissRise(run, run.disturbed()) - run.computeCapacityMissRise()),
  READY_MISSES(
      "misses a second, beyond the steady ones, of a reader that is ready after a restart of all",
      28,
      Status.REQUIRED,
      Invariant::isFleetRestart,
      Measurements::readyMissRate),
  LOAD_BALANCE(
      "requests of the busiest reader over the mean",
      1.5,
      Status.EXPECTED_FAILURE,
      _ -> true,
      run -> run.steady().getImbalance()),
  MEDIAN_MISSES(
      "misses, less 0.03 points, over the lowest possible",
      1.2,
      Status.REQUIRED_MEDIAN,
      Invariant::hasMisses,
      run -> getMissFactor(run, 0.03, 1, 0)),
  TIGHT_CACHE_MISSES(
      "misses, less 0.05 points, over the lowest possible in 95% of the capacity",
      1.5,
      Status.REQUIRED,
      Invariant::hasMisses,
      run -> getMissFactor(run, 0.05, 0.95, run.scenario().computeUnlearnableMissRatio())),
  STEADY_MISSES(
      "misses, less 0.05 points, over the lowest possible",
      1.5,
      Status.EXPECTED_FAILURE,
      Invariant::hasMisses,
      run -> getMissFactor(run, 0.05, 1, 0));

  public enum Status {
    REQUIRED,
    /** Holds for the median of a sweep of many seeds. */
    REQUIRED_MEDIAN,
    EXPECTED_FAILURE
  }

  public final String description;
  public final double limit;
  public final Status status;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final Predicate<Scenario> isApplicable;

  @SuppressWarnings("ImmutableEnumChecker")
  private final ToDoubleFunction<Measurements> getValue;

  Invariant(
      String description,
      double limit,
      Status status,
      Predicate<Scenario> isApplicable,
      ToDoubleFunction<Measurements> getValue) {
    this.description = description;
    this.limit = limit;
    this.status = status;
    this.isApplicable = isApplicable;
    this.getValue = getValue;
  }

  /** Returns nothing if the invariant does not apply to the run's scenario. */
  public OptionalDouble findValue(Measurements run) {
    return isApplicable.test(run.scenario())
        ? OptionalDouble.of(getValue.applyAsDouble(run))
        : OptionalDouble.empty();
  }

  public boolean isViolated(Measurements run) {
    return status != Status.REQUIRED_MEDIAN && findValue(run).orElse(limit) > limit;
  }

  private static boolean isFleetRestart(Scenario scenario) {
    return scenario.hasOnlyFault(Fault::isFleetRestart);
  }

  private static boolean hasMisses(Scenario scenario) {
    return scenario.lowestMissRatio() >= 0.0005;
  }

  private static double getMissFactor(
      Measurements run, double allowedPoints, double cacheShare, double minMissRatio) {
    ClusterSettings cluster = run.scenario().cluster();
    long cacheBytes = (long) (cacheShare * cluster.cache().dataBytes() * cluster.readerCount());
    return (Measurements.getMissPercent(run.steady()) - allowedPoints)
        / (100
            * Math.max(
                minMissRatio,
                run.scenario().workload().createIdealCache().computeMissRate(cacheBytes)));
  }

  private static double getMissRise(Measurements run, ClusterCounters period) {
    return Measurements.getMissPercent(period) - Measurements.getMissPercent(run.steady());
  }
}
