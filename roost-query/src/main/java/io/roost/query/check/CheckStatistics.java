package io.roost.query.check;

/**
 * The counters of a {@link CheckEngine}.
 *
 * @param forwardedCheckCount the checks that sent at least one request to another reader
 * @param peerRequestCount the requests sent to other readers
 * @param peerFailureCount the requests to other readers that failed
 * @param pendingBytes the heap reserved by checks that wait for a peer or the store
 */
public record CheckStatistics(
    long forwardedCheckCount, long peerRequestCount, long peerFailureCount, long pendingBytes) {}
