package io.roost.query.fetch;

import java.util.concurrent.TimeUnit;

/**
 * The rate at which one reader may send data reads to the store, or to one prefix. Not thread-safe.
 *
 * <p>A store throttles a few percent of requests at any rate, and all those beyond a limit that the
 * whole fleet shares. So there is no limit until a cumulative sum shows that too many responses are
 * throttled. Each such alarm lowers the limit to the rate that the store accepts. Between alarms
 * the limit moves with each response, and is steady when about 8% are throttled. It also rises with
 * time alone, which moves the readers toward equal shares. See
 * journal/decisions/store-read-queue.md.
 */
final class RequestRateLimit {
  private static final double MIN_RATE = 1;

  /** A throttled response adds 1 to the sum. At 5% throttled, one in a million raises an alarm. */
  private static final double ALARM_SUM = 8;

  private static final double MIN_ALARM_FACTOR = 0.3;

  /** A throttled response lowers the rate by 1. */
  private static final double INCREASE_PER_SUCCESS = 1.0 / 14;

  private static final double INCREASE_PER_SECOND = 1;
  private static final double BURST_SECONDS = 0.1;

  /** After this long without throttling, each success raises the rate by 1. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A limit ends when it has delayed no read for this long. */
  private static final long EXPIRY_NANOS = 2 * RECOVERY_NANOS;

  /** Counts the reads that were sent and not throttled. */
  private final EventRate acceptedRate;

  private final double sumDecreasePerSuccess;

  private double rate = Double.POSITIVE_INFINITY;
  private double tokenCount;
  private double throttleSum;

  /** The responses since {@link #throttleSum} was last 0. */
  private int sampleCount;

  private int sampleSuccessCount;
  private long refillNanos;
  private long alarmNanos;
  private long throttleNanos;
  private long exhaustionNanos;

  /** Alarms start when over {@code toleratedShare} of the responses are throttled. */
  RequestRateLimit(double toleratedShare, long nowNanos) {
    this.sumDecreasePerSuccess = toleratedShare / (1 - toleratedShare);
    this.acceptedRate = new EventRate(nowNanos);
    this.alarmNanos = nowNanos;
    this.throttleNanos = nowNanos - EXPIRY_NANOS;
  }

  /** Returns the limit in reads per second, or infinity. */
  double getRate(long nowNanos) {
    if (isLimited() && nowNanos - exhaustionNanos > EXPIRY_NANOS) {
      rate = Double.POSITIVE_INFINITY;
    } else if (isLimited()) {
      double elapsedSeconds = (nowNanos - refillNanos) / 1e9;
      refillNanos = nowNanos;
      rate += elapsedSeconds * INCREASE_PER_SECOND;
      tokenCount = Math.min(tokenCount + elapsedSeconds * rate, 1 + BURST_SECONDS * rate);
    }
    return rate;
  }

  /** Has no effect without a limit. */
  void scaleRate(double factor) {
    rate = Math.max(MIN_RATE, rate * factor);
  }

  boolean isLimited() {
    return Double.isFinite(rate);
  }

  boolean wasThrottledRecently(long nowNanos) {
    return nowNanos - throttleNanos < RECOVERY_NANOS;
  }

  boolean hasToken(long nowNanos) {
    return Double.isInfinite(getRate(nowNanos)) || tokenCount >= 1;
  }

  void takeToken(long nowNanos) {
    acceptedRate.addEvent(nowNanos);
    if (isLimited() && --tokenCount < 1) {
      exhaustionNanos = nowNanos;
    }
  }

  /** Charges a read more than the token that it has taken. */
  void discardTokens(int count) {
    if (isLimited()) {
      tokenCount -= count;
    }
  }

  /** Takes a token ahead of those who wait for one, unless the debt exceeds a second's tokens. */
  boolean tryBorrowToken(long nowNanos) {
    boolean isAllowed = -getRate(nowNanos) <= tokenCount - 1;
    if (isAllowed) {
      takeToken(nowNanos);
    }
    return isAllowed;
  }

  /** Leaves the store's next tokens to a throttled request that does not wait for this limit. */
  void yieldTokens(long nowNanos) {
    if (Double.isFinite(getRate(nowNanos))) {
      tokenCount = Math.min(tokenCount, -BURST_SECONDS * rate);
    }
  }

  /** Reports that the store refused the read that took a token at {@code sentNanos}. */
  void recordRefusedRead(long sentNanos) {
    acceptedRate.removeEvent(sentNanos);
  }

  /** Adjusts the limit to the response to any request that shares the store's limit. */
  void recordResponse(boolean isThrottled, long sentNanos, long nowNanos) {
    if (throttleSum == 0) {
      sampleCount = 0;
      sampleSuccessCount = 0;
    }
    sampleCount++;
    if (!isThrottled) {
      sampleSuccessCount++;
      throttleSum = Math.max(0, throttleSum - sumDecreasePerSuccess);
      rate += wasThrottledRecently(nowNanos) ? INCREASE_PER_SUCCESS : 1;
      return;
    }
    throttleNanos = nowNanos;
    if (isLimited() && sentNanos - alarmNanos <= 0) {
      // The last alarm has already answered the rate at which this request was sent.
      return;
    }
    if (++throttleSum >= ALARM_SUM) {
      // The accepted rate lags behind a sudden drop, and the sample does not.
      double successShare = Math.max(MIN_ALARM_FACTOR, (double) sampleSuccessCount / sampleCount);
      rate = Math.max(MIN_RATE, Math.min(rate * successShare, acceptedRate.getRate(nowNanos)));
      throttleSum = 0;
      tokenCount = 0;
      refillNanos = nowNanos;
      alarmNanos = nowNanos;
      exhaustionNanos = nowNanos;
    } else {
      rate = Math.max(MIN_RATE, rate - 1);
    }
  }
}
