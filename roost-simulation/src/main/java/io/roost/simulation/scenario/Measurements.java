package io.roost.simulation.scenario;

import io.roost.simulation.cluster.ClusterCounters;
import io.roost.simulation.cluster.IdealCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of a {@link ScenarioRun}. Recovery starts when the last fault has been reverted and
 * the last reader has opened its port. A time is infinite if its event never came.
 *
 * @param steady the period before the faults
 * @param disturbed from the first fault until all readers are ready again
 * @param recovered the period from 30 s into the recovery
 * @param routingSeconds into the recovery, from when all readers and clients route to all readers
 * @param readySeconds into the recovery, from when all readers are ready
 * @param failureSeconds into the recovery, from when no new check fails
 * @param fleetOfOneSeconds for how long after the steady period a reader listed only itself
 * @param maxDrainSeconds the longest time from a SIGTERM to its exit
 * @param savedMemberShare the least share of the fleet in the saved placement while none ran
 * @param movedShare the share of the range replicas that have moved when all are ready again
 * @param readyMissRate the most misses a second, beyond its steady ones, that a restarted reader
 *     has in its own partitions just after it becomes ready
 * @param readyCounts the number of ready readers in each step of the disturbed period
 * @param isSettled whether the run ends with one planner, one placement and no pending handover
 */
public record Measurements(
    Scenario scenario,
    ClusterCounters steady,
    ClusterCounters disturbed,
    ClusterCounters recovered,
    double routingSeconds,
    double readySeconds,
    double failureSeconds,
    double fleetOfOneSeconds,
    double maxDrainSeconds,
    double savedMemberShare,
    double movedShare,
    double readyMissRate,
    List<Integer> readyCounts,
    boolean isSettled) {
  public static double getMissPercent(ClusterCounters period) {
    return 100 * period.dividePerCheck(period.missCount);
  }

  /**
   * Returns the points by which the disturbed misses would exceed the steady ones if only capacity
   * mattered: in an ideal cache that has the steady misses, and shrinks with the ready readers.
   */
  public double computeCapacityMissRise() {
    IdealCache cache = scenario.workload().createIdealCache();
    long capacityBytes = cache.findCapacity(getMissPercent(steady) / 100);
    long readerBytes = capacityBytes / scenario.cluster().readerCount();
    Map<Integer, Double> ratesByCount = new HashMap<>();
    double meanRate =
        readyCounts.stream()
            .mapToDouble(count ->
                ratesByCount.computeIfAbsent(
                    count, _ -> cache.computeMissRate(count * readerBytes)))
            .average()
            .orElse(0);
    return 100 * Math.max(0, meanRate - cache.computeMissRate(capacityBytes));
  }

  @Override
  public String toString() {
    return """
    Misses: %.2f%% steady (%.2f%% is the lowest possible, %.2f%% are first checks), %.2f%% disturbed, %.2f%% recovered
    Failed checks: %.0f steady, %.0f disturbed, %.0f recovered
    Busiest reader over the mean: %.2f steady, %.2f recovered
    Routing after %.1f s, ready after %.1f s, longest drain %.1f s, range replicas moved %.0f%%\
    """
        .formatted(
            getMissPercent(steady),
            100 * scenario.lowestMissRatio(),
            100 * scenario.workload().computeFirstCheckShare(scenario.warmUpSeconds()),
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
