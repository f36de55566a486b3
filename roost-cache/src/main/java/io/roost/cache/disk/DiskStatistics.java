package io.roost.cache.disk;

import java.util.Map;

/**
 * A snapshot of a {@link DiskTier}'s counters.
 *
 * @param capacityBytes the limit, or less if the file system is full, or 0 without a directory
 * @param backlogCount the versions and reads that the fill has yet to finish
 * @param checkReadCount the part of {@code readCount} that checks waited for
 */
public record DiskStatistics(
    long usedBytes,
    long capacityBytes,
    int objectCount,
    int backlogCount,
    long readCount,
    long checkReadCount,
    long readBytes,
    long writtenBytes,
    Map<DiskFailure, Long> failureCounts) {}
