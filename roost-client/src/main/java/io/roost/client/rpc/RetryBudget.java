package io.roost.client.rpc;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the hedges and retries of one class of requests to a share of its replies, so that they
 * cannot sustain an overload. Time alone earns nothing. Thread-safe.
 *
 * <p>Hedges and retries have separate tokens, so refused misses leave cached checks their hedges.
 * An answered retry earns more than it took. So retries die out while over a third of them are
 * refused, and multiply with each round trip once they are answered.
 *
 * <p>A retry without a token waits, and sends nothing. One waiting call at a time is sent as a
 * probe. Invariant: while a call waits, the next probe is scheduled.
 */
final class RetryBudget {
  static final int REPLIES_PER_TOKEN = 25;
  static final int MAX_HEDGE_TOKEN_COUNT = 1000;
  static final int INITIAL_RETRY_TOKEN_COUNT = 10;
  static final int MAX_RETRY_TOKEN_COUNT = 100;

  /** Leaving an unresponsive reader costs what its reply earns, and may overdraw this much. */
  static final int MAX_FAILOVER_COUNT = 2500;

  private static final int REPLIES_PER_ANSWERED_RETRY = REPLIES_PER_TOKEN * 3 / 2;

  /** A call whose backoff has ended. At most one method is called, once, and without a lock. */
  interface Retry {
    /** Starts an attempt, or returns false if the call needs none now. */
    boolean start();

    void expire();
  }

  /**
   * The schedule of one retry.
   *
   * @param roundCount the number of earlier retries of its call
   * @param hintNanos the time until the next probe if this retry is one
   * @param isOverload whether unanswered probes lengthen that time
   */
  record Schedule(int roundCount, long expiryNanos, long hintNanos, boolean isOverload) {}

  private static final class Waiter {
    final Schedule schedule;
    final long sequence;

    /** Cleared on leaving the queue, because the expiry timer keeps this object. */
    @Nullable Retry retry;

    Waiter(Retry retry, Schedule schedule, long sequence) {
      this.retry = retry;
      this.schedule = schedule;
      this.sequence = sequence;
    }
  }

  private final LongSupplier nanoClock;
  private final ObjLongConsumer<Runnable> timer;
  private final RandomGenerator random;
  private final LongAdder replyCount = new LongAdder();
  private volatile boolean hasWaiters;

  /** The {@link #replyCount} from which there is a retry token. */
  private volatile long nextTokenReplyCount;

  // Guarded by this. The balances are in replies.
  private long creditedReplyCount;
  private long hedgeBalance = MAX_HEDGE_TOKEN_COUNT * REPLIES_PER_TOKEN;
  private long retryBalance = INITIAL_RETRY_TOKEN_COUNT * REPLIES_PER_TOKEN;
  private long waiterCount;
  private boolean isProbeScheduled;
  private int unansweredProbeCount;
  private boolean isClosed;

  /**
   * Calls that fail again and again come last, so that they hold up no others. Otherwise the newest
   * comes first, since in a lasting overload the oldest has no time left for an answer.
   */
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingInt(waiter -> waiter.schedule.roundCount)
              .thenComparingLong(waiter -> -waiter.sequence));

  RetryBudget(LongSupplier nanoClock, ObjLongConsumer<Runnable> timer, RandomGenerator random) {
    this.random = random;
    this.nanoClock = nanoClock;
    this.timer = timer;
  }

  void recordReplies(int count) {
    replyCount.add(count);
    // The event loops would otherwise contend for the lock with every reply of an overload.
    if (hasWaiters && replyCount.sum() >= nextTokenReplyCount) {
      startWaiters();
    }
  }

  /** Records the reply to a call that has taken a retry token or was a probe. */
  void recordAnsweredRetry() {
    synchronized (this) {
      unansweredProbeCount = 0;
      addRetryBalance(REPLIES_PER_ANSWERED_RETRY);
    }
    startWaiters();
  }

  synchronized boolean hasHedgeToken() {
    creditReplies();
    return hedgeBalance >= REPLIES_PER_TOKEN;
  }

  synchronized boolean tryAcquireHedge() {
    return tryTakeHedgeBalance(REPLIES_PER_TOKEN, 0);
  }

  synchronized boolean tryAcquireFailover() {
    return tryTakeHedgeBalance(1, -MAX_FAILOVER_COUNT);
  }

  synchronized boolean tryAcquireRetry() {
    creditReplies();
    boolean hasToken = retryBalance >= REPLIES_PER_TOKEN;
    addRetryBalance(hasToken ? -REPLIES_PER_TOKEN : 0);
    return hasToken || isClosed;
  }

  /** Starts {@code retry} once it has a token or is the probe, unless it expires first. */
  void submitRetry(Retry retry, Schedule schedule) {
    Waiter waiter;
    synchronized (this) {
      waiter = new Waiter(retry, schedule, waiterCount++);
      waiters.add(waiter);
      hasWaiters = true;
    }
    startWaiters();
    startProbe();
    synchronized (this) {
      if (waiter.retry == null) {
        return;
      }
    }
    timer.accept(() -> expireWaiter(waiter), schedule.expiryNanos - nanoClock.getAsLong());
  }

  /** Starts all waiting and later retries, whose attempts then fail. */
  void close() {
    synchronized (this) {
      isClosed = true;
    }
    startWaiters();
  }

  private void startWaiters() {
    while (true) {
      Retry retry;
      synchronized (this) {
        if (waiters.isEmpty() || !tryAcquireRetry()) {
          return;
        }
        retry = removeWaiter(waiters.first());
      }
      if (retry == null || !retry.start()) {
        addRetryBalance(REPLIES_PER_TOKEN);
      }
    }
  }

  private void startProbe() {
    while (true) {
      Retry retry;
      long intervalNanos;
      synchronized (this) {
        if (isProbeScheduled || waiters.isEmpty()) {
          return;
        }
        isProbeScheduled = true;
        Schedule schedule = waiters.first().schedule;
        intervalNanos = computeProbeIntervalNanos(schedule);
        unansweredProbeCount++;
        retry = removeWaiter(waiters.first());
      }
      if (retry != null && retry.start()) {
        timer.accept(
            () -> {
              endProbeInterval();
              startProbe();
            },
            intervalNanos);
        return;
      }
      endProbeInterval();
    }
  }

  /** Backoff is bounded by the probe's own wait, so that later calls get a probe in their time. */
  private long computeProbeIntervalNanos(Schedule probe) {
    long backoffNanos =
        Backoff.computeDelayNanos(
            probe.hintNanos, probe.isOverload ? unansweredProbeCount : 0, random);
    long remainingNanos = probe.expiryNanos - nanoClock.getAsLong();
    return Math.max(probe.hintNanos, Math.min(backoffNanos, remainingNanos / 2));
  }

  private synchronized void endProbeInterval() {
    isProbeScheduled = false;
  }

  private void expireWaiter(Waiter waiter) {
    Retry retry = removeWaiter(waiter);
    if (retry != null) {
      retry.expire();
    }
  }

  private synchronized @Nullable Retry removeWaiter(Waiter waiter) {
    Retry retry = waiter.retry;
    waiter.retry = null;
    waiters.remove(waiter);
    hasWaiters = !waiters.isEmpty();
    return retry;
  }

  private boolean tryTakeHedgeBalance(int amount, int minBalance) {
    creditReplies();
    boolean isAffordable = hedgeBalance - amount >= minBalance;
    hedgeBalance -= isAffordable ? amount : 0;
    return isAffordable;
  }

  private void creditReplies() {
    long newCount = replyCount.sum() - creditedReplyCount;
    creditedReplyCount += newCount;
    hedgeBalance = Math.min(MAX_HEDGE_TOKEN_COUNT * REPLIES_PER_TOKEN, hedgeBalance + newCount);
    addRetryBalance(newCount);
  }

  private synchronized void addRetryBalance(long amount) {
    retryBalance = Math.min(MAX_RETRY_TOKEN_COUNT * REPLIES_PER_TOKEN, retryBalance + amount);
    nextTokenReplyCount = creditedReplyCount + REPLIES_PER_TOKEN - retryBalance;
  }
}
