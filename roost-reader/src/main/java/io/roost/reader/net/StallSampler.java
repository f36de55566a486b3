package io.roost.reader.net;

import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Samples how long other threads keep one event loop from its requests. A timer's lateness covers
 * the waits for a core, for locks and for the collector. The part of it in which the event loop
 * itself ran does not count, since less background work would not shorten that.
 */
public final class StallSampler {
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Below this share of a core, an event loop has too few requests to slow other work for. */
  private static final double MIN_BUSY_SHARE = 0.02;

  private final ObjLongConsumer<Runnable> timer;
  private final LongSupplier nanoClock;
  private final LongSupplier cpuClock;
  private final LongConsumer stallListener;
  private long startNanos;
  private long startCpuNanos;
  private long intervalNanos;

  StallSampler(
      ObjLongConsumer<Runnable> timer,
      LongSupplier nanoClock,
      LongSupplier cpuClock,
      LongConsumer stallListener) {
    this.timer = timer;
    this.nanoClock = nanoClock;
    this.cpuClock = cpuClock;
    this.stallListener = stallListener;
  }

  /** Passes each sample, in nanoseconds, to {@code stallListener} until the event loop ends. */
  public static void startSampling(EventExecutor eventLoop, LongConsumer stallListener) {
    var sampler =
        new StallSampler(
            (task, delayNanos) -> {
              var _ = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            },
            System::nanoTime,
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
            stallListener);
    eventLoop.execute(() -> sampler.scheduleSample(IDLE_INTERVAL_NANOS));
  }

  void scheduleSample(long delayNanos) {
    startCpuNanos = cpuClock.getAsLong();
    startNanos = nanoClock.getAsLong();
    intervalNanos = delayNanos;
    timer.accept(this::takeSample, delayNanos);
  }

  private void takeSample() {
    long elapsedNanos = nanoClock.getAsLong() - startNanos;
    long cpuNanos = cpuClock.getAsLong() - startCpuNanos;
    boolean isBusy = (double) cpuNanos >= MIN_BUSY_SHARE * (double) intervalNanos;
    if (isBusy) {
      double offCpuShare = 1 - (double) cpuNanos / (double) elapsedNanos;
      stallListener.accept((long) (offCpuShare * (double) (elapsedNanos - intervalNanos)));
    }
    scheduleSample(isBusy ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
  }
}
