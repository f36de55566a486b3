package io.roost.cache.peer;

/**
 * Totals since the reader started.
 *
 * @param failureCount the requests to peers that failed, timed out or returned corrupt bytes
 */
public record FillStatistics(
    long requestCount, long failureCount, long receivedBytes, long sentBytes) {}
