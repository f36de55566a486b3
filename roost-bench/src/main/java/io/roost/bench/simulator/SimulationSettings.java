package io.roost.bench.simulator;

import io.roost.bench.driver.Scenario;
import io.roost.cache.CacheSettings;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The fleet and the period of a simulation.
 *
 * @param sampledReaderCount the readers that have a cache. They stand for the whole fleet.
 * @param cache the settings of each reader's cache
 * @param copyShare the share of the fleet's cache that copies may take
 * @param storeReadsPerSecond the rate above which prefetch reads wait
 * @param killedReaderCount the readers that die when the warm-up ends
 * @param restartsFleet whether all caches are emptied when the warm-up ends
 */
public record SimulationSettings(
    int readerCount,
    int zoneCount,
    int sampledReaderCount,
    CacheSettings cache,
    double copyShare,
    int storeReadsPerSecond,
    int warmUpSeconds,
    int measuredSeconds,
    int killedReaderCount,
    boolean restartsFleet,
    List<Scenario> sideScenarios) {
  long getWarmUpNanos() {
    return TimeUnit.SECONDS.toNanos(warmUpSeconds);
  }

  long getEndNanos() {
    return getWarmUpNanos() + TimeUnit.SECONDS.toNanos(measuredSeconds);
  }
}
