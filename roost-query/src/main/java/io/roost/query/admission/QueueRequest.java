package io.roost.query.admission;

/**
 * What a request needs from an {@link AdmissionQueue}.
 *
 * @param byteCount its reservation once admitted. More than the whole budget means all of it.
 * @param work its total cost in the queue's unit: reads or scanned bytes
 * @param maxDelayNanos the queue delay at which it is refused
 */
public record QueueRequest(long byteCount, long work, long maxDelayNanos) {
  /** The delay limit of a request that has begun. Only its cancellation ends its wait. */
  public static final long UNLIMITED_DELAY = Long.MAX_VALUE;

  public QueueRequest {
    work = Math.max(1, work);
  }
}
