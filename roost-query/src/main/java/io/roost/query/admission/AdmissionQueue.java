package io.roost.query.admission;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A weighted fair queue of requests that wait for one {@link Budget}. Thread-safe.
 *
 * <p>Continuations go first, so that admitted requests finish. Other requests go in the order of
 * their client's admitted work plus their own, and one that fits passes those that do not. A
 * request is refused when its queue delay exceeds the limit, or when the queue is full and its
 * client has the most work waiting. For a while after any request has left the queue unserved,
 * recent arrivals go first: the oldest would start just before their callers time out.
 *
 * <p>The exception to passing is a waiter without a delay limit that has starved for {@link
 * #MAX_DELAY}: requests with more than {@code maxShortWork} and a smaller reservation then wait
 * until it is admitted. Waiters starve one at a time, so that those requests keep a share.
 *
 * <p>Futures complete outside the lock. See journal/admission.md.
 */
public final class AdmissionQueue {
  public static final Duration MAX_DELAY = Duration.ofSeconds(2);
  public static final Duration MAX_CONTINUATION_DELAY = Duration.ofSeconds(10);

  /** The delay limit of work whose refusal would fail a request that has begun. */
  public static final Duration UNLIMITED_DELAY = Duration.ofNanos(Long.MAX_VALUE);

  static final Duration TARGET_DELAY = Duration.ofMillis(100);

  /** Bounds the time of one dispatch, which sorts the waiters. */
  private static final int MAX_WAITER_COUNT = 512;

  /** The state of a client that has requests waiting. */
  private static final class Flow {
    final Object client;
    long virtualTime;
    long waitingWork;

    Flow(Object client, long virtualTime) {
      this.client = client;
      this.virtualTime = virtualTime;
    }
  }

  private record Waiter(
      Flow flow, QueueRequest price, long arrivalNanos, CompletableFuture<Reservation> result) {
    long getWork() {
      return Math.max(1, price.work());
    }
  }

  private final Budget budget;
  private final long maxWaitingBytes;
  private final long maxShortWork;
  private final LongSupplier nanoClock;
  private final Executor tickExecutor;
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCompleting = new AtomicBoolean();

  // Guarded by this.
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<Object, Flow> flowsByClient = new HashMap<>();
  private long virtualTime;
  private long waitingBytes;
  private long overloadEndNanos;
  private boolean isTickScheduled;

  /** Whether the next request needs nearly the whole budget, so that no other may pass it. */
  private boolean isDraining;

  private @Nullable Waiter starvedWaiter;
  private long starvationEndNanos;

  /** {@code tickExecutor} runs each task after a delay of a few milliseconds. */
  AdmissionQueue(
      Budget budget,
      long maxWaitingBytes,
      long maxShortWork,
      LongSupplier nanoClock,
      Executor tickExecutor) {
    this.budget = budget;
    this.maxWaitingBytes = maxWaitingBytes;
    this.maxShortWork = maxShortWork;
    this.nanoClock = nanoClock;
    this.tickExecutor = tickExecutor;
    this.overloadEndNanos = nanoClock.getAsLong();
    this.starvationEndNanos = overloadEndNanos;
    budget.setReleaseListener(this::dispatchWaiters);
  }

  /**
   * Returns the future reservation, which fails with {@code overloaded} if the request is refused.
   * Cancelling it leaves the queue.
   */
  public CompletableFuture<Reservation> requestAdmission(Object client, QueueRequest price) {
    var result = new CompletableFuture<Reservation>();
    synchronized (this) {
      Reservation reservation = isDraining || isHeld(price) ? null : tryReserve(client, price);
      if (reservation != null) {
        return CompletableFuture.completedFuture(reservation);
      }
      Flow flow = flowsByClient.computeIfAbsent(client, _ -> new Flow(client, virtualTime));
      addWaiter(new Waiter(flow, price, nanoClock.getAsLong(), result));
    }
    runCompletions();
    return result;
  }

  /** The blocking form of {@link #requestAdmission}. Interruption leaves the queue. */
  public Reservation awaitAdmission(Object client, QueueRequest price) throws InterruptedException {
    CompletableFuture<Reservation> admission = requestAdmission(client, price);
    try {
      return admission.get();
    } catch (ExecutionException refusal) {
      throw RoostException.from(refusal);
    } catch (InterruptedException interruption) {
      admission.cancel(false);
      var _ = admission.thenAccept(Reservation::close);
      throw interruption;
    }
  }

  public Budget getBudget() {
    return budget;
  }

  public synchronized int getWaiterCount() {
    return waiters.size();
  }

  /** With an empty budget, the starved waiter needs bytes that held requests have in a sibling. */
  private boolean isHeld(QueueRequest price) {
    return starvedWaiter != null
        && budget.getUsedBytes() > 0
        && price.work() > maxShortWork
        && price.runningBytes() < starvedWaiter.price.runningBytes();
  }

  private @Nullable Reservation tryReserve(Object client, QueueRequest price) {
    return budget.tryReserveBytes(client, Math.min(price.runningBytes(), budget.getLimitBytes()));
  }

  private void addWaiter(Waiter waiter) {
    waiters.add(waiter);
    waiter.flow.waitingWork += waiter.getWork();
    waitingBytes += waiter.price.waitingBytes();
    Cancellation.onCancel(waiter.result, () -> dropWaiter(waiter));
    while (waitingBytes > maxWaitingBytes || waiters.size() > MAX_WAITER_COUNT) {
      refuseWaiter(selectVictim(), "its queue is full with " + waiters.size() + " requests");
    }
    scheduleTick();
  }

  private Waiter selectVictim() {
    return Collections.max(
        waiters,
        Comparator.<Waiter, Boolean>comparing(waiter -> !waiter.price.isContinuation())
            .thenComparing(waiter -> !waiter.price.maxDelay().equals(UNLIMITED_DELAY))
            .thenComparingLong(waiter -> waiter.flow.waitingWork));
  }

  private void removeWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waitingBytes -= waiter.price.waitingBytes();
      waiter.flow.waitingWork -= waiter.getWork();
      if (waiter.flow.waitingWork == 0) {
        flowsByClient.remove(waiter.flow.client);
      }
      isDraining &= !waiters.isEmpty();
      if (waiter.equals(starvedWaiter)) {
        starvedWaiter = null;
        starvationEndNanos = nanoClock.getAsLong();
      }
    }
  }

  private synchronized void dropWaiter(Waiter waiter) {
    removeWaiter(waiter);
    overloadEndNanos = nanoClock.getAsLong() + MAX_DELAY.toNanos();
  }

  private void refuseWaiter(Waiter waiter, String reason) {
    dropWaiter(waiter);
    completions.add(() -> waiter.result.completeExceptionally(budget.recordRefusal(reason)));
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      tickExecutor.execute(this::runTick);
    }
  }

  /** Applies the delay limits, and uses bytes that the budget's siblings have released. */
  private void runTick() {
    synchronized (this) {
      long nowNanos = nanoClock.getAsLong();
      for (Waiter waiter : List.copyOf(waiters)) {
        Duration maxDelay = waiter.price.maxDelay();
        if (nowNanos - waiter.arrivalNanos >= maxDelay.toNanos()) {
          refuseWaiter(waiter, "the request was queued for " + maxDelay.toMillis() + " ms");
        } else if (starvedWaiter == null
            && maxDelay.equals(UNLIMITED_DELAY)
            && Math.min(nowNanos - waiter.arrivalNanos, nowNanos - starvationEndNanos)
                >= MAX_DELAY.toNanos()) {
          starvedWaiter = waiter;
        }
      }
      isTickScheduled = false;
      scheduleTick();
    }
    dispatchWaiters();
  }

  private void dispatchWaiters() {
    synchronized (this) {
      isDraining = false;
      admitStarvedWaiter();
      for (Waiter waiter : sortWaiters()) {
        if (isHeld(waiter.price)) {
          continue;
        }
        Reservation reservation = tryReserve(waiter.flow.client, waiter.price);
        if (reservation != null) {
          admitWaiter(waiter, reservation);
        } else if (budget.needsHeadroom(waiter.price.runningBytes())
            && !budget.needsHeadroom(budget.getUsedBytes())) {
          isDraining = true;
          break;
        }
      }
    }
    runCompletions();
  }

  private void admitStarvedWaiter() {
    Waiter waiter = starvedWaiter;
    if (waiter != null) {
      Reservation reservation = tryReserve(waiter.flow.client, waiter.price);
      if (reservation != null) {
        admitWaiter(waiter, reservation);
      }
    }
  }

  private List<Waiter> sortWaiters() {
    if (waiters.isEmpty()) {
      return List.of();
    }
    long nowNanos = nanoClock.getAsLong();
    long maxRecentNanos = nowNanos - overloadEndNanos < 0 ? TARGET_DELAY.toNanos() : Long.MAX_VALUE;
    var sorted = new ArrayList<>(waiters);
    sorted.sort(
        Comparator.<Waiter, Boolean>comparing(waiter -> !waiter.price.isContinuation())
            .thenComparing(waiter ->
                !waiter.price.isContinuation() && nowNanos - waiter.arrivalNanos > maxRecentNanos)
            .thenComparingLong(waiter -> waiter.flow.virtualTime + waiter.getWork()));
    return sorted;
  }

  private void admitWaiter(Waiter waiter, Reservation reservation) {
    // Under processor sharing, each waiting client would have received this much of the work.
    virtualTime += Math.ceilDiv(waiter.getWork(), flowsByClient.size());
    waiter.flow.virtualTime += waiter.getWork();
    removeWaiter(waiter);
    completions.add(() -> {
      if (!waiter.result.complete(reservation)) {
        reservation.close();
      }
    });
  }

  /** One thread at a time runs them, so that requests which end at once do not deepen the stack. */
  private void runCompletions() {
    while (!completions.isEmpty() && isCompleting.compareAndSet(false, true)) {
      try {
        for (Runnable completion; (completion = completions.poll()) != null; ) {
          completion.run();
        }
      } finally {
        isCompleting.set(false);
      }
    }
  }
}
