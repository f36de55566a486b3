package io.roost.query.admission;

import java.time.Duration;

/**
 * What a request needs from an {@link AdmissionQueue}.
 *
 * @param runningBytes its reservation once admitted. More than the whole budget means all of it.
 * @param waitingBytes the heap that it retains while it waits
 * @param work its total cost in the queue's unit: probes, store reads or scanned bytes
 * @param isContinuation whether it is part of a request that this or another reader has admitted
 * @param maxDelay the queue delay after which it is refused
 */
public record QueueRequest(
    long runningBytes, long waitingBytes, long work, boolean isContinuation, Duration maxDelay) {
  /** Creates a price with the default {@code maxDelay} of a new request or of a continuation. */
  public QueueRequest(long runningBytes, long waitingBytes, long work, boolean isContinuation) {
    this(
        runningBytes,
        waitingBytes,
        work,
        isContinuation,
        isContinuation ? AdmissionQueue.MAX_CONTINUATION_DELAY : AdmissionQueue.MAX_DELAY);
  }

  public QueueRequest withMaxDelay(Duration delay) {
    return new QueueRequest(runningBytes, waitingBytes, work, isContinuation, delay);
  }
}
