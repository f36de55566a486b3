package io.roost.query.scan;

/**
 * The state of a reader's scans.
 *
 * @param activeCount scans that are reading or evaluating
 * @param queuedCount scans that wait for admission
 * @param reservedBytes heap and fetch buffer memory that scans hold now
 * @param refusedCount {@code overloaded} refusals since start-up
 * @param hedgeCount parts of counts that were sent to another reader since start-up
 */
public record ScanStatistics(
    int activeCount, int queuedCount, long reservedBytes, long refusedCount, long hedgeCount) {}
