package io.roost.query.admission;

import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A weighted fair queue of requests that wait for one {@link Budget}. Thread-safe.
 *
 * <p>A request's tag is the virtual time at which its client's work would end under processor
 * sharing, and requests start strictly in that order. So a small request passes large ones, but
 * only until the virtual time reaches their tags. While requests wait, the queue measures how fast
 * work ends. It refuses a new request at once if the work before it would outlast its delay limit.
 *
 * <p>Futures complete outside the lock. See journal/decisions/admission.md.
 */
public final class AdmissionQueue {
  /** The time constant of {@link #workPerSecond}, which counts only time with a backlog. */
  private static final double RATE_SECONDS = 1;

  /** A client's share is this many times that of {@link RequestContext#RETRY_CLIENT}. */
  private static final int RETRY_SHARE_DIVISOR = 8;

  /** Sets the predicted delay that arrivals may have, from an overflow until the queue is empty. */
  interface OverloadLimit {
    /** {@code servedShare} is the rate of the work that ends over that of the work that arrives. */
    long getDelayNanos(long maxDelayNanos, double servedShare);
  }

  /** The state of a client that has requests waiting. */
  private static final class Flow {
    double lastTag;
    int waiterCount;
  }

  private record Waiter(
      Object client,
      QueueRequest request,
      double tag,
      long sequence,
      long arrivalNanos,
      CompletableFuture<Reservation> result) {}

  private final Budget budget;
  private final OverloadLimit overloadLimit;
  private final DoubleConsumer rateListener;
  private final LongSupplier nanoClock;
  private final Executor tickExecutor;
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCompleting = new AtomicBoolean();

  // Guarded by this.
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingDouble(Waiter::tag).thenComparingLong(Waiter::sequence));
  private final Map<Object, Flow> flowsByClient = new HashMap<>();
  private double virtualTime;
  private long lastSequence;
  private long waitingWork;
  private double workPerSecond;
  private long measuredNanos;
  private double offeredWorkPerSecond;
  private long offeredNanos;
  private boolean isTickScheduled;

  /** Whether the queue has overflowed since it was last empty. */
  private boolean isOverloaded;

  /** The error of all requests that are refused at once until the next tick. */
  private @Nullable RoostException sharedRefusal;

  /**
   * Creates a queue that is the only user of {@code budget}.
   *
   * @param workPerSecond the estimate until there has been a backlog
   * @param rateListener receives each later estimate, and may change the budget's limit
   * @param tickExecutor runs each task after a delay of a few milliseconds
   */
  AdmissionQueue(
      Budget budget,
      double workPerSecond,
      OverloadLimit overloadLimit,
      DoubleConsumer rateListener,
      LongSupplier nanoClock,
      Executor tickExecutor) {
    this.budget = budget;
    this.workPerSecond = workPerSecond;
    this.overloadLimit = overloadLimit;
    this.rateListener = rateListener;
    this.nanoClock = nanoClock;
    this.offeredNanos = nanoClock.getAsLong();
    this.tickExecutor = tickExecutor;
    budget.setReleaseListener(this::dispatchWaiters);
  }

  /**
   * Returns the future reservation, which fails with {@code overloaded} if the request is refused.
   * Cancelling it leaves the queue.
   */
  public CompletableFuture<Reservation> requestAdmission(Object client, QueueRequest request) {
    Waiter waiter;
    synchronized (this) {
      long nowNanos = nanoClock.getAsLong();
      offeredWorkPerSecond = addWork(offeredWorkPerSecond, nowNanos - offeredNanos, request.work());
      offeredNanos = nowNanos;
      double tag = getTag(client, request.work());
      boolean isFirst = waiters.isEmpty() || tag < waiters.first().tag;
      Reservation reservation = isFirst ? tryAdmit(client, request, tag) : null;
      if (reservation != null) {
        return CompletableFuture.completedFuture(reservation);
      }
      RoostException refusal = isFirst ? null : findRefusal(tag, request.maxDelayNanos());
      if (refusal != null) {
        return CompletableFuture.failedFuture(refusal);
      }
      waiter =
          new Waiter(
              client,
              request,
              tag,
              ++lastSequence,
              nanoClock.getAsLong(),
              new CompletableFuture<>());
      addWaiter(waiter);
    }
    Cancellation.onCancel(waiter.result, () -> removeWaiter(waiter));
    return waiter.result;
  }

  /** Returns why a request would be refused at once, or null. A refusal allocates nothing. */
  synchronized @Nullable RoostException findRefusal(Object client, long work, long maxDelayNanos) {
    return waiters.isEmpty() ? null : findRefusal(getTag(client, work), maxDelayNanos);
  }

  private @Nullable RoostException findRefusal(double tag, long maxDelayNanos) {
    double precedingWork =
        Math.min((double) waitingWork, (tag - virtualTime) * flowsByClient.size());
    long delayNanos = (long) (precedingWork / workPerSecond * 1e9);
    if (delayNanos
        <= (isOverloaded
            ? overloadLimit.getDelayNanos(maxDelayNanos, workPerSecond / offeredWorkPerSecond)
            : maxDelayNanos)) {
      return null;
    }
    // One caller's short deadline is no overload.
    isOverloaded |= delayNanos > RATE_SECONDS * 1e9 / 2;
    if (sharedRefusal == null) {
      // The queue lasts that long, so an earlier retry adds nothing to the goodput.
      int delayMillis = (int) (Math.min(delayNanos, maxDelayNanos) / 1_000_000);
      sharedRefusal =
          budget.createRefusal("its queue delay is " + delayMillis + " ms", delayMillis);
    }
    budget.countRefusal();
    return sharedRefusal;
  }

  /** Reports that a request has found no heap in which to wait. */
  synchronized void reportOverflow() {
    isOverloaded = true;
  }

  private double getTag(Object client, long work) {
    Flow flow = flowsByClient.get(client);
    int cost = client.equals(RequestContext.RETRY_CLIENT) ? RETRY_SHARE_DIVISOR : 1;
    return Math.max(virtualTime, flow == null ? 0 : flow.lastTag) + (double) work * cost;
  }

  /** The blocking form of {@link #requestAdmission}. Interruption leaves the queue. */
  public Reservation awaitAdmission(Object client, QueueRequest request)
      throws InterruptedException {
    CompletableFuture<Reservation> admission = requestAdmission(client, request);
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

  private @Nullable Reservation tryAdmit(Object client, QueueRequest request, double tag) {
    Reservation reservation =
        budget.tryReserveBytes(client, Math.min(request.byteCount(), budget.getLimitBytes()));
    if (reservation != null) {
      // Half the speed of processor sharing, so that the waiters' tags stay ahead of small ones.
      double progress = (double) request.work() / (2 * Math.max(1, flowsByClient.size()));
      virtualTime = Math.max(virtualTime + progress, tag - (double) request.work());
      reservation.addCloseAction(() -> recordEnd(request.work()));
    }
    return reservation;
  }

  private synchronized void recordEnd(long work) {
    if (!waiters.isEmpty()) {
      long nowNanos = nanoClock.getAsLong();
      workPerSecond = addWork(workPerSecond, nowNanos - measuredNanos, work);
      measuredNanos = nowNanos;
      rateListener.accept(workPerSecond);
    }
  }

  private static double addWork(double workPerSecond, long elapsedNanos, long work) {
    return workPerSecond * Math.exp(-elapsedNanos / 1e9 / RATE_SECONDS) + work / RATE_SECONDS;
  }

  private void addWaiter(Waiter waiter) {
    if (waiters.isEmpty()) {
      measuredNanos = waiter.arrivalNanos;
      isOverloaded = false;
    }
    Flow flow = flowsByClient.computeIfAbsent(waiter.client, _ -> new Flow());
    flow.lastTag = waiter.tag;
    flow.waiterCount++;
    waiters.add(waiter);
    waitingWork += waiter.request.work();
    scheduleTick();
  }

  private synchronized void removeWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waitingWork -= waiter.request.work();
      flowsByClient.computeIfPresent(
          waiter.client, (_, flow) -> --flow.waiterCount == 0 ? null : flow);
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      tickExecutor.execute(this::runTick);
    }
  }

  /** Refuses the waiters whose delay was underestimated. */
  private void runTick() {
    synchronized (this) {
      long nowNanos = nanoClock.getAsLong();
      for (Waiter waiter :
          waiters.stream()
              .filter(each -> nowNanos - each.arrivalNanos >= each.request.maxDelayNanos())
              .toList()) {
        removeWaiter(waiter);
        long delayMillis = waiter.request.maxDelayNanos() / 1_000_000;
        RoostException refusal =
            budget.recordRefusal("the request was queued for " + delayMillis + " ms", 0);
        completions.add(() -> waiter.result.completeExceptionally(refusal));
      }
      isTickScheduled = false;
      sharedRefusal = null;
      scheduleTick();
    }
    dispatchWaiters();
  }

  private void dispatchWaiters() {
    synchronized (this) {
      while (!waiters.isEmpty()) {
        Waiter waiter = waiters.first();
        Reservation reservation = tryAdmit(waiter.client, waiter.request, waiter.tag);
        if (reservation == null) {
          break;
        }
        removeWaiter(waiter);
        completions.add(() -> {
          if (!waiter.result.complete(reservation)) {
            reservation.close();
          }
        });
      }
    }
    // One thread at a time runs them, so that requests which end at once do not deepen the stack.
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
