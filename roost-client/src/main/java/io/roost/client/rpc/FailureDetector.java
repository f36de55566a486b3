package io.roost.client.rpc;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One caller's evidence about one reader. A reader that was never called is healthy. Thread-safe.
 *
 * <ul>
 *   <li>A <em>slow</em> reader has a mean response time far above the fleet's. An acknowledgement
 *       counts as the response, so waiting for the store does not make a reader slow.
 *   <li>A <em>suspected</em> reader has sent nothing for the hedge delay although a check awaits
 *       its response, or has just reported that it cannot reach the store, and answered nothing
 *       else meanwhile.
 *   <li>An <em>unresponsive</em> reader has lost its connection or exceeded the read idle timeout.
 *       Only this state moves requests to readers that have no copy of the data.
 * </ul>
 */
public final class FailureDetector {
  /** How long a reader that cannot reach the store is avoided. */
  public static final long STORE_FAILURE_NANOS = 1_000_000_000;

  /**
   * Samples lose weight with time and not with their number. So one pause hardly affects a busy
   * endpoint, while a few samples decide for an endpoint that has no others.
   */
  static final double DECAY_NANOS = 3e9;

  private final FleetLatency fleetLatency;
  private final AtomicBoolean isResponsive = new AtomicBoolean(true);
  private volatile boolean isOverdue;
  private volatile long storeFailureEndNanos;

  /** The mean at {@code sampleNanos}, which is an upper bound until the next sample. */
  private volatile float lastMeanNanos;

  private int answerCount;

  // Guarded by this.
  private long sampleNanos;
  private double sampleWeight;
  private double weightedSumNanos;

  public FailureDetector(FleetLatency fleetLatency, long nowNanos) {
    this.fleetLatency = fleetLatency;
    storeFailureEndNanos = nowNanos;
    sampleNanos = nowNanos;
  }

  /** Returns whether the reader is neither suspected nor slower than the others. */
  public boolean isHealthy(long nowNanos) {
    return !isSuspected(nowNanos) && getExcessLatencyNanos(nowNanos) == 0;
  }

  public boolean isResponsive() {
    return isResponsive.get();
  }

  /** Returns whether the state has changed. */
  public boolean setResponsive(boolean newValue) {
    return isResponsive.compareAndSet(!newValue, newValue);
  }

  public void setOverdue(boolean newValue) {
    if (isOverdue != newValue) {
      isOverdue = newValue;
    }
  }

  /** Records the time from sending a check to its reply or acknowledgement. */
  public synchronized void recordResponse(long responseNanos, long nowNanos) {
    fleetLatency.recordResponse(responseNanos, decayMean(nowNanos), nowNanos);
    sampleWeight++;
    weightedSumNanos += (double) Math.min(responseNanos, fleetLatency.getReadIdleTimeoutNanos());
    updateMean();
  }

  /** Records a reply that is no error. Concurrent calls may count as one. */
  public void recordAnswer() {
    answerCount++;
  }

  /** Returns a number that changes with {@link #recordAnswer}. */
  int getAnswerCount() {
    return answerCount;
  }

  public void recordStoreFailure(long nowNanos) {
    storeFailureEndNanos = nowNanos + STORE_FAILURE_NANOS;
  }

  public boolean hasStoreFailure(long nowNanos) {
    return nowNanos - storeFailureEndNanos < 0;
  }

  boolean isSuspected(long nowNanos) {
    return isOverdue || hasStoreFailure(nowNanos);
  }

  /** Returns by how much the mean response time exceeds the threshold, or 0 unless it is slow. */
  long getExcessLatencyNanos(long nowNanos) {
    float thresholdNanos = fleetLatency.getSlowThresholdNanos();
    return lastMeanNanos <= thresholdNanos
        ? 0
        : (long) Math.max(0, decayMean(nowNanos) - thresholdNanos);
  }

  private synchronized float decayMean(long nowNanos) {
    if (nowNanos - sampleNanos > 0) {
      double factor = Math.exp((sampleNanos - nowNanos) / DECAY_NANOS);
      sampleNanos = nowNanos;
      sampleWeight *= factor;
      weightedSumNanos *= factor;
      updateMean();
    }
    return lastMeanNanos;
  }

  /** One constant sample of zero lowers an avoided reader's mean until it is tried again. */
  private void updateMean() {
    lastMeanNanos = (float) (weightedSumNanos / (sampleWeight + 1));
  }
}
