package io.roost.client.rpc;

/**
 * The response time of a normal reader, and the timeouts that follow from it. Both estimates are
 * stochastic quantiles, which take a small step per sample. Threads may race and lose a step.
 */
public final class FleetLatency {
  static final int MIN_HEDGE_DELAY_NANOS = 3_000_000;
  public static final long MIN_READ_IDLE_TIMEOUT_NANOS = 100_000_000;
  public static final long MAX_READ_IDLE_TIMEOUT_NANOS = 1_500_000_000;

  private static final int HEDGE_DELAYS_PER_READ_IDLE_TIMEOUT = 12;
  private static final float MIN_MEDIAN_NANOS = 100_000;

  /** The share of normal readers' responses that take longer than the hedge delay. */
  private static final float HEDGED_SHARE = 0.025f;

  /**
   * Lowers that share at a high rate. A check that leaves a late reader often misses the cache, and
   * then costs as much as 50 merged ones. See journal/decisions/dense-recovery.md.
   */
  static final float MAX_HEDGED_RESPONSES_PER_SECOND = 50;

  private static final float HEDGE_DELAY_STEP = 0.08f;
  private static final float MEDIAN_STEP = 0.02f;

  /** About the cost of leaving the zone. A smaller difference is no reason to avoid a reader. */
  private static final float SLOW_MARGIN_NANOS = 1_500_000;

  private static final float INITIAL_HEDGE_DELAY_NANOS = 10_000_000;

  /** A hedge delay above this multiple of the response time stems from an earlier overload. */
  private static final float MAX_HEDGE_DELAY_RATIO = 8;

  private float hedgeDelayNanos = INITIAL_HEDGE_DELAY_NANOS;

  /** The responses that may still exceed the hedge delay, as of {@code sampleNanos}. */
  private float hedgeAllowance = MAX_HEDGED_RESPONSES_PER_SECOND;

  private long sampleNanos;

  /** The median of the readers' mean response times, weighted by their requests. */
  private float medianNanos = 1_000_000;

  /** Returns how long a check waits for a reply or an acknowledgement before it is hedged. */
  public long getHedgeDelayNanos() {
    return (long) hedgeDelayNanos;
  }

  /**
   * Returns how long a reader with requests in flight may send nothing before it is unresponsive.
   * It grows when the whole fleet is slow, where bypassing readers would only add cache misses.
   */
  public long getReadIdleTimeoutNanos() {
    return Math.min(
        MAX_READ_IDLE_TIMEOUT_NANOS,
        Math.max(
            MIN_READ_IDLE_TIMEOUT_NANOS,
            HEDGE_DELAYS_PER_READ_IDLE_TIMEOUT * getHedgeDelayNanos()));
  }

  /** Returns the mean response time above which a reader is slow. */
  float getSlowThresholdNanos() {
    return 2 * medianNanos + SLOW_MARGIN_NANOS;
  }

  /** Records a response of a reader whose mean was {@code readerMeanNanos} before it. */
  void recordResponse(long responseNanos, float readerMeanNanos, long nowNanos) {
    if (readerMeanNanos <= getSlowThresholdNanos()) {
      float elapsedSeconds = advanceSampleTime(nowNanos);
      decayHedgeDelay(Math.max((float) responseNanos, readerMeanNanos), elapsedSeconds);
      float share = takeHedgedShare(elapsedSeconds);
      float direction = responseNanos > getHedgeDelayNanos() ? 1 - share : -share;
      hedgeDelayNanos =
          applyStep(hedgeDelayNanos, direction * HEDGE_DELAY_STEP, MIN_HEDGE_DELAY_NANOS);
    }
    float step = readerMeanNanos > medianNanos ? MEDIAN_STEP : -MEDIAN_STEP;
    medianNanos = applyStep(medianNanos, step, MIN_MEDIAN_NANOS);
  }

  /** Returns the seconds since the previous sample. */
  private float advanceSampleTime(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    // Another thread's reading of the clock may be later. The first one has an arbitrary origin.
    if (elapsedNanos <= 0 && elapsedNanos >= -MAX_READ_IDLE_TIMEOUT_NANOS) {
      return 0;
    }
    sampleNanos = nowNanos;
    return Math.abs(elapsedNanos / 1e9f);
  }

  /**
   * Steps alone take 2,500 samples to undo an overload. A reader may forward that many checks in an
   * hour, and would meanwhile wait 1.5 s for a paused peer. So the excess decays with time too. See
   * journal/bugs/paused-zone-is-slower.md.
   */
  private void decayHedgeDelay(float responseNanos, float elapsedSeconds) {
    float maxNanos = Math.max(INITIAL_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_RATIO * responseNanos);
    if (hedgeDelayNanos > maxNanos) {
      double factor = Math.exp(-elapsedSeconds * 1e9 / FailureDetector.DECAY_NANOS);
      hedgeDelayNanos = Math.max(maxNanos, (float) (hedgeDelayNanos * factor));
    }
  }

  private float takeHedgedShare(float elapsedSeconds) {
    float allowance = hedgeAllowance + elapsedSeconds * MAX_HEDGED_RESPONSES_PER_SECOND;
    float share = Math.min(HEDGED_SHARE, allowance);
    hedgeAllowance = Math.min(MAX_HEDGED_RESPONSES_PER_SECOND, allowance - share);
    return share;
  }

  private static float applyStep(float estimateNanos, float step, float minNanos) {
    return Math.min(
        (float) MAX_READ_IDLE_TIMEOUT_NANOS, Math.max(minNanos, estimateNanos * (1 + step)));
  }
}
