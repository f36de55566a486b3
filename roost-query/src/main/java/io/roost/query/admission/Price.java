package io.roost.query.admission;

/**
 * What a check or a batch needs from this reader once it cannot be answered at once.
 *
 * @param heapBytes the heap that it retains until it ends
 * @param probeCount the probes that it needs a batch thread for, if it needs no reads yet
 * @param storeReadCount the pages that it reads from the store or a peer, and that no read in
 *     flight covers
 * @param diskReadCount the same for the disk tier
 * @param isForwarded whether it is part of a request that another reader has admitted
 */
public record Price(
    long heapBytes, long probeCount, int storeReadCount, int diskReadCount, boolean isForwarded) {}
