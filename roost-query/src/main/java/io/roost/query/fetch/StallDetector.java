package io.roost.query.fetch;

/**
 * Finds that the store answers none of this reader's data reads. Callers learn that from the
 * reader's replies, and hedge the checks that wait for it. An overloaded reader is not stalled,
 * since responses keep arriving. See journal/decisions/stalled-store-reads.md. Thread-safe.
 */
final class StallDetector {
  /** A read has had two hedges by then. */
  private static final int HEDGE_DELAYS_PER_STALL = 4;

  private volatile boolean isStalled;
  private volatile boolean isOverdue;

  // Guarded by this.
  private long lastResponseNanos;

  /** The time that checks have waited since the last response. Idle periods do not reset it. */
  private long waitingNanos;

  boolean isStalled() {
    return isStalled;
  }

  /** As {@link #isStalled}, but also while throttling leaves no read in flight. */
  boolean isOverdue() {
    return isOverdue;
  }

  /** Records a response that ended {@code elapsedNanos} after its request. */
  synchronized void recordResponse(long elapsedNanos) {
    lastResponseNanos = elapsedNanos;
    waitingNanos = 0;
    isOverdue = false;
    isStalled = false;
  }

  /** Records one tick of the timer. Counting ticks excludes the pauses of this process. */
  synchronized void recordTick(boolean awaitsResponse, long tickNanos, long hedgeDelayNanos) {
    waitingNanos += awaitsResponse ? tickNanos : 0;
    // The hedge delay follows a store that has become slow only after dozens of responses.
    long timeoutNanos = Math.max(HEDGE_DELAYS_PER_STALL * hedgeDelayNanos, 2 * lastResponseNanos);
    isOverdue = waitingNanos > timeoutNanos;
    isStalled = awaitsResponse && isOverdue;
  }
}
