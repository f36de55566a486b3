package io.roost.cache;

/** The cache's counters since start-up and its current sizes. Hits and misses count probes. */
public record CacheStatistics(
    long hitCount,
    long missCount,
    long remoteCheckMissCount,
    long remoteBatchMissCount,
    long cachedBytes,
    long capacityBytes,
    long metadataBytes,
    long pageCount,
    long evictionCount,
    long prefetchedBytes) {}
