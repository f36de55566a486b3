package io.roost.query.admission;

/**
 * What a request needs from an {@link AdmissionQueue}.
 *
 * @param runningBytes its reservation once admitted. More than the whole budget means all of it.
 * @param waitingBytes the heap that it retains while it waits
 * @param work its total cost in the queue's unit: probes, store reads or scanned bytes
 * @param isContinuation whether it is part of a request that this or another reader has admitted
 */
public record Price(long runningBytes, long waitingBytes, long work, boolean isContinuation) {}
