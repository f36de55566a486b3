package io.roost.client.rpc;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.roost.client.AttemptListener;
import io.roost.protocol.RequestClass;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/** What the {@link HedgedCall}s of one process share. Thread-safe. */
public final class CallContext {
  private static final long TIMER_RESOLUTION_NANOS = 1_000_000;

  public final AttemptListener attemptListener;
  final long maxOutageNanos;
  final RandomGenerator random;
  final LongAdder failureCount = new LongAdder();

  /** Runs a task after a delay in nanoseconds. */
  final ObjLongConsumer<Runnable> timer;

  /** Each class has its own, so that cheap replies pay for no costly retries. */
  private final Map<RequestClass, RetryBudget> budgets = new EnumMap<>(RequestClass.class);

  private final LongSupplier nanoClock;
  private volatile boolean isClosed;

  /**
   * Creates a context on the system clock.
   *
   * @param maxOutageNanos the total backoff of one call for unavailable readers or store
   */
  public CallContext(AttemptListener attemptListener, long maxOutageNanos) {
    this(
        attemptListener,
        maxOutageNanos,
        System::nanoTime,
        createTimer(),
        () -> ThreadLocalRandom.current().nextLong());
  }

  /**
   * Its thread exists only while calls wait. The JVM's shared timer would make the calls of one
   * overloaded client outlast the timeouts of all.
   */
  private static ObjLongConsumer<Runnable> createTimer() {
    var executor =
        new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("roost-retry", true));
    executor.setKeepAliveTime(10, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    return (task, delayNanos) -> {
      // The retries of an overload share the timer's wake-ups.
      long roundingNanos = Math.floorMod(-System.nanoTime() - delayNanos, TIMER_RESOLUTION_NANOS);
      var unused = executor.schedule(task, delayNanos + roundingNanos, TimeUnit.NANOSECONDS);
    };
  }

  /** Creates a context whose calls a simulation can replay. */
  public CallContext(
      AttemptListener attemptListener,
      long maxOutageNanos,
      LongSupplier nanoClock,
      ObjLongConsumer<Runnable> timer,
      RandomGenerator random) {
    this.random = random;
    this.attemptListener = attemptListener;
    this.maxOutageNanos = maxOutageNanos;
    this.nanoClock = nanoClock;
    this.timer = timer;
    for (RequestClass requestClass : RequestClass.values()) {
      budgets.put(requestClass, new RetryBudget(nanoClock, timer, random));
    }
  }

  RetryBudget getBudget(RequestClass requestClass) {
    return Objects.requireNonNull(budgets.get(requestClass));
  }

  /** Credits the budget with replies that no {@link HedgedCall} has received. */
  public void recordReplies(RequestClass requestClass, int count) {
    getBudget(requestClass).recordReplies(count);
  }

  public boolean hasHedgeToken(RequestClass requestClass) {
    return getBudget(requestClass).hasHedgeToken();
  }

  public long getNowNanos() {
    return nanoClock.getAsLong();
  }

  /** Returns the number of attempts that have failed. */
  public long getFailureCount() {
    return failureCount.sum();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Makes every later failure of an attempt final. */
  public void close() {
    isClosed = true;
    budgets.values().forEach(RetryBudget::close);
  }
}
