package io.roost.simulation.cluster;

import io.roost.cache.CacheSettings;
import io.roost.protocol.Member;

/**
 * The machines of a {@link SimulatedCluster}.
 *
 * @param seed of all delays, losses, incarnations and clock skews
 * @param realCacheCount the first readers, which have a real cache. Their misses stand for the
 *     fleet's. In a larger fleet, messages are not encoded and readers share their topologies.
 * @param cache the settings of each reader's cache
 * @param copyShare the share of the fleet's cache that copies may take
 * @param readsPerSecond each reader's share of the store's request rate
 */
public record ClusterSettings(
    long seed,
    int readerCount,
    int zoneCount,
    int realCacheCount,
    CacheSettings cache,
    double copyShare,
    double readsPerSecond) {
  public static final int DEFAULT_REAL_CACHE_COUNT = 24;

  public boolean hasModelledCaches() {
    return readerCount > realCacheCount;
  }

  String getZone(int machineIndex) {
    return zoneCount == 1 ? Member.NO_ZONE : "zone-" + machineIndex % zoneCount;
  }
}
