package io.roost.bench.simulator;

import io.roost.cache.CacheSettings;
import java.util.concurrent.TimeUnit;

/**
 * The fleet and the period of a simulation.
 *
 * @param sampledReaderCount the readers whose Zipf checks are simulated and whose store reads are
 *     counted. They stand for the whole fleet. Campaigns run on all readers, which exchange hints.
 * @param cache the settings of each reader's cache
 * @param storeReadsPerSecond the rate above which prefetch reads wait
 * @param killedReaderCount the readers that die when the warm-up ends
 */
public record SimulationSettings(
    int readerCount,
    int sampledReaderCount,
    CacheSettings cache,
    int storeReadsPerSecond,
    int warmUpSeconds,
    int measuredSeconds,
    int killedReaderCount) {
  long getWarmUpNanos() {
    return TimeUnit.SECONDS.toNanos(warmUpSeconds);
  }

  long getEndNanos() {
    return getWarmUpNanos() + TimeUnit.SECONDS.toNanos(measuredSeconds);
  }
}
