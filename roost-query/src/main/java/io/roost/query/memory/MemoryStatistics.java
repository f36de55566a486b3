package io.roost.query.memory;

/**
 * The state of a {@link MemoryMonitor}.
 *
 * @param cacheLimitBytes the memory that the cache may use now
 * @param maxCacheLimitBytes the memory that the plan gives to the cache
 * @param reclaimedBytes the sum of all reductions of {@code cacheLimitBytes}
 * @param maxGrowthBytes the largest growth of the memory outside the cache between two samples
 */
public record MemoryStatistics(
    long cacheLimitBytes, long maxCacheLimitBytes, long reclaimedBytes, long maxGrowthBytes) {}
