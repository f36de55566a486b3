package io.roost.simulation.scenario;

import io.roost.simulation.cluster.ClusterCounters;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What a run must show: each is a value of its {@link Measurements} with a limit. An expected
 * failure is a target that the fleet misses on some seeds today. journal/fleet-simulation.md gives
 * its cause, and it becomes required when that is fixed.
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
      4,
      Status.REQUIRED,
      scenario ->
          scenario.hasOnlyFault(fault -> fault.target().compareTo(Fault.Target.PLANNER) <= 0),
      run -> run.movedShare() * run.scenario().cluster().readerCount()),
  MOVEMENT_TARGET(BOUNDED_MOVEMENT, 3),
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
      Status.EXPECTED_FAILURE,
      _ -> true,
      run -> getMissRise(run, run.recovered())),
  HANDOVER_FAILURES(
      "checks that fail while some readers drain and return",
      0,
      Status.REQUIRED,
      scenario -> scenario.hasOnlyFault(Fault::isGraceful),
      run -> run.disturbed().failedCount),
  HANDOVER_MISSES(
      "points by which misses rise while readers drain and return, beyond the lost capacity's",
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
  STEADY_MISSES(
      "misses, less 0.05 points, over the lowest possible",
      1.5,
      Status.EXPECTED_FAILURE,
      scenario -> scenario.lowestMissRatio() >= 0.0005,
      run ->
          (Measurements.getMissPercent(run.steady()) - 0.05)
              / (100 * run.scenario().lowestMissRatio()));

  public enum Status {
    REQUIRED,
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

  /** Creates an expected failure that has a stricter {@code limit} than {@code required}. */
  Invariant(Invariant required, double limit) {
    this(
        required.description,
        limit,
        Status.EXPECTED_FAILURE,
        required.isApplicable,
        required.getValue);
  }

  /** Returns nothing if the invariant does not apply to the run's scenario. */
  public OptionalDouble findValue(Measurements run) {
    return isApplicable.test(run.scenario())
        ? OptionalDouble.of(getValue.applyAsDouble(run))
        : OptionalDouble.empty();
  }

  public boolean isViolated(Measurements run) {
    return findValue(run).orElse(limit) > limit;
  }

  private static boolean isFleetRestart(Scenario scenario) {
    return scenario.hasOnlyFault(Fault::isFleetRestart);
  }

  private static double getMissRise(Measurements run, ClusterCounters period) {
    return Measurements.getMissPercent(period) - Measurements.getMissPercent(run.steady());
  }
}
