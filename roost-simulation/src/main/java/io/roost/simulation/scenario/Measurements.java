package io.roost.simulation.scenario;

import io.roost.simulation.cluster.ClusterCounters;

/**
 * The result of a {@link ScenarioRun}. Recovery starts when the last fault has been reverted and
 * the last reader has opened its port. A time is infinite if its event never came.
 *
 * @param steady the period before the faults
 * @param disturbed from the first fault until all readers are ready again
 * @param recovered the period from 30 s into the recovery
 * @param routingSeconds into the recovery, from when all readers and clients route to all readers
 * @param readySeconds into the recovery, from when all readers are ready
 * @param fleetOfOneSeconds for how long after the steady period a reader listed only itself
 * @param maxDrainSeconds the longest time from a SIGTERM to its exit
 * @param savedMemberShare the least share of the fleet in the saved placement while none ran
 * @param movedShare the share of the range replicas that have moved when all are ready again
 * @param isSettled whether the run ends with one planner, one placement and no pending handover
 */
public record Measurements(
    Scenario scenario,
    ClusterCounters steady,
    ClusterCounters disturbed,
    ClusterCounters recovered,
    double routingSeconds,
    double readySeconds,
    double fleetOfOneSeconds,
    double maxDrainSeconds,
    double savedMemberShare,
    double movedShare,
    boolean isSettled) {
  public static double getMissPercent(ClusterCounters period) {
    return 100 * period.dividePerCheck(period.missCount);
  }

  @Override
  public String toString() {
    return """
    Misses: %.2f%% steady (%.2f%% is the lowest possible), %.2f%% disturbed, %.2f%% recovered
    Failed checks: %.0f steady, %.0f disturbed, %.0f recovered
    Busiest reader over the mean: %.2f steady, %.2f recovered
    Routing after %.1f s, ready after %.1f s, longest drain %.1f s, range replicas moved %.0f%%\
    """
        .formatted(
            getMissPercent(steady),
            100 * scenario.lowestMissRatio(),
            getMissPercent(disturbed),
            getMissPercent(recovered),
            steady.failedCount,
            disturbed.failedCount,
            recovered.failedCount,
            steady.getImbalance(),
            recovered.getImbalance(),
            routingSeconds,
            readySeconds,
            maxDrainSeconds,
            100 * movedShare);
  }
}
