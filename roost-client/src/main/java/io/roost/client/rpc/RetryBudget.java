package io.roost.client.rpc;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the hedges and retries of one process, so that they cannot sustain an overload.
 * Thread-safe.
 *
 * <p>Each takes a token from a bucket that replies and time refill. Without a token, a hedge or an
 * immediate retry is not sent. A retry after an outage's backoff is postponed instead, to at most
 * 20,000 per second plus one per reply, because an outage earns no tokens and should fail no check
 * that can still meet its deadline.
 *
 * <p>A retry after an overload's backoff needs a permit. An answered retry earns more than it took,
 * so retries stop while readers refuse most of them, and multiply as soon as readers have capacity.
 */
public final class RetryBudget {
  static final int MAX_TOKEN_COUNT = 1000;
  static final int REPLIES_PER_TOKEN = 25;
  static final long NANOS_PER_TOKEN = 100_000_000;
  static final long RETRY_INTERVAL_NANOS = 50_000;

  // A call that stays on an unresponsive reader may fail, so leaving costs less and may overdraw.
  static final int FAILOVERS_PER_TOKEN = 8;
  static final int MAX_OVERDRAFT_TOKEN_COUNT = 250;

  static final int MAX_PERMIT_COUNT = 2000;
  private static final int REPLIES_PER_PERMIT = 10;
  private static final long NANOS_PER_PERMIT = 5_000_000;
  private static final double PERMITS_PER_ANSWERED_RETRY = 1.5;

  /** The replies since {@code refillNanos}. A reply takes no lock. */
  private final AtomicLong replyCount = new AtomicLong();

  // Guarded by this.
  private long refillNanos;
  private double tokenCount = MAX_TOKEN_COUNT;
  private double permitCount = MAX_PERMIT_COUNT;
  private long backlogNanos;

  public RetryBudget(long nowNanos) {
    refillNanos = nowNanos;
  }

  public void recordReply() {
    replyCount.incrementAndGet();
  }

  /** Returns whether a hedge or an immediate retry may be sent. */
  public boolean tryAcquire(long nowNanos) {
    return tryTakeTokens(1, 0, nowNanos);
  }

  /** Returns whether an attempt that is in flight on an unresponsive reader may be hedged. */
  boolean tryAcquireForFailover(long nowNanos) {
    return tryTakeTokens(1.0 / FAILOVERS_PER_TOKEN, -MAX_OVERDRAFT_TOKEN_COUNT, nowNanos);
  }

  private synchronized boolean tryTakeTokens(double count, int minRemainingCount, long nowNanos) {
    refillTokens(nowNanos);
    if (tokenCount - count < minRemainingCount) {
      return false;
    }
    tokenCount -= count;
    return true;
  }

  /** Returns the extra delay of one retry, or nothing if it would reach {@code maxDelayNanos}. */
  synchronized OptionalLong reserveDelay(long nowNanos, long maxDelayNanos) {
    refillTokens(nowNanos);
    long delayNanos = backlogNanos;
    if (delayNanos >= maxDelayNanos) {
      return OptionalLong.empty();
    }
    tryAcquire(nowNanos);
    backlogNanos += RETRY_INTERVAL_NANOS;
    return OptionalLong.of(delayNanos);
  }

  /** Returns whether a retry may be sent now that the backoff of an overload has ended. */
  synchronized boolean tryAcquireOverloadPermit(long nowNanos) {
    refillTokens(nowNanos);
    if (permitCount < 1) {
      return false;
    }
    permitCount--;
    tryAcquire(nowNanos);
    return true;
  }

  /** Records the reply to a call that has taken a permit. */
  synchronized void recordAnsweredRetry() {
    permitCount = Math.min(MAX_PERMIT_COUNT, permitCount + PERMITS_PER_ANSWERED_RETRY);
  }

  private void refillTokens(long nowNanos) {
    long newReplyCount = replyCount.getAndSet(0);
    long elapsedNanos = Math.max(0, nowNanos - refillNanos);
    refillNanos += elapsedNanos;
    double earnedCount =
        (double) newReplyCount / REPLIES_PER_TOKEN + (double) elapsedNanos / NANOS_PER_TOKEN;
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + earnedCount);
    double earnedPermitCount =
        (double) newReplyCount / REPLIES_PER_PERMIT + (double) elapsedNanos / NANOS_PER_PERMIT;
    permitCount = Math.min(MAX_PERMIT_COUNT, permitCount + earnedPermitCount);
    backlogNanos = Math.max(0, backlogNanos - elapsedNanos - newReplyCount * RETRY_INTERVAL_NANOS);
  }
}
