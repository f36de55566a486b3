package io.roost.storage.publish;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the store's time at a given time of this process's monotonic clock. Thread-safe.
 *
 * <p>The store reports whole seconds. A measurement reads them until they change, which narrows the
 * bounds to about two round trips. Store times are in epoch milliseconds.
 */
final class StoreClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreClock.class);

  private static final Duration READ_INTERVAL = Duration.ofMillis(20);
  private static final long MAX_MEASUREMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Two clocks drift apart by at most 200 ppm. */
  private static final long NANOS_PER_DRIFT_MILLISECOND = TimeUnit.SECONDS.toNanos(5);

  /** The store's time was between {@code minMillis} and {@code maxMillis} at {@code nanos}. */
  private record Bounds(long nanos, long minMillis, long maxMillis) {
    Bounds moveTo(long targetNanos) {
      long elapsedNanos = targetNanos - nanos;
      long driftMillis = Math.abs(elapsedNanos) / NANOS_PER_DRIFT_MILLISECOND;
      return new Bounds(
          targetNanos,
          minMillis + Math.floorDiv(elapsedNanos, 1_000_000) - driftMillis,
          maxMillis + Math.ceilDiv(elapsedNanos, 1_000_000) + driftMillis);
    }
  }

  private record Reading(long requestNanos, Instant storeTime, long responseNanos) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final TimeSource time;

  /** Guarded by {@code this}, as are the following fields. */
  private @Nullable Bounds bounds;

  private @Nullable Long measuredNanos;
  private CompletableFuture<Void> measurement = CompletableFuture.completedFuture(null);

  StoreClock(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.time = environment.time();
  }

  /** Starts a measurement in the background, unless one is recent or running. */
  void refreshBounds() {
    if (!wasMeasuredWithin(REFRESH_NANOS)) {
      var _ = startMeasurement();
    }
  }

  /**
   * As {@link #refreshBounds}, but one read also tests recent bounds for a jump or a suspension.
   */
  void verifyBounds() {
    if (wasMeasuredWithin(REFRESH_NANOS)) {
      // A failed read leaves the bounds as they are.
      var _ = CompletableFuture.supplyAsync(this::readTime, environment.executor());
    }
    refreshBounds();
  }

  /** Waits for a measurement until {@code deadlineNanos}, unless one is recent. */
  void awaitBounds(long deadlineNanos) {
    if (time.nanoTime() >= deadlineNanos || wasMeasuredWithin(2 * REFRESH_NANOS)) {
      return;
    }
    CompletableFuture<Void> running = startMeasurement();
    while (!running.isDone() && time.nanoTime() < deadlineNanos) {
      time.sleep(READ_INTERVAL);
    }
  }

  /** Returns an upper bound of the store's time at {@code nanos}, without a request. */
  synchronized long getMaxMillis(long nanos) {
    return bounds == null ? Long.MAX_VALUE : bounds.moveTo(nanos).maxMillis();
  }

  /** Returns whether the store's time had provably reached {@code millis} at {@code nanos}. */
  boolean hadReached(long millis, long nanos) {
    if (getMinMillis(nanos) < millis) {
      var _ = environment.createRetrier().call(this::readTime);
    }
    // A second measurement replaces one that a slow or lost response has spoiled.
    for (int count = 0;
        count < 2 && getMinMillis(nanos) < millis && millis <= getMaxMillis(nanos);
        count++) {
      StorageEnvironment.joinFuture(startMeasurement());
    }
    return getMinMillis(nanos) >= millis;
  }

  private synchronized long getMinMillis(long nanos) {
    return bounds == null ? Long.MIN_VALUE : bounds.moveTo(nanos).minMillis();
  }

  private synchronized boolean wasMeasuredWithin(long ageNanos) {
    return measuredNanos != null && time.nanoTime() - measuredNanos < ageNanos;
  }

  private CompletableFuture<Void> startMeasurement() {
    var started = new CompletableFuture<Void>();
    synchronized (this) {
      if (!measurement.isDone()) {
        return measurement;
      }
      measurement = started;
    }
    return started.completeAsync(
        () -> {
          measureBounds();
          return null;
        },
        environment.executor());
  }

  private void measureBounds() {
    long deadlineNanos = time.nanoTime() + MAX_MEASUREMENT_NANOS;
    try {
      Reading previous = readTime();
      while (time.nanoTime() < deadlineNanos) {
        time.sleep(READ_INTERVAL);
        Reading next = readTime();
        if (next.storeTime().isAfter(previous.storeTime())) {
          recordBounds(previous.requestNanos(), next.storeTime(), next);
          break;
        }
        previous = next;
      }
      synchronized (this) {
        measuredNanos = time.nanoTime();
      }
    } catch (RuntimeException failure) {
      // Wider bounds only prove less, and a load's own requests report the cause.
      LOGGER.debug("Cannot measure the store's clock: {}", failure.getMessage());
    }
  }

  private Reading readTime() {
    var reading = new Reading(time.nanoTime(), store.getStoreTime(), time.nanoTime());
    recordBounds(reading.requestNanos(), reading.storeTime().plusSeconds(1), reading);
    return reading;
  }

  /** The store's time was below {@code maxTime} at {@code maxNanos}. */
  private synchronized void recordBounds(long maxNanos, Instant maxTime, Reading reading) {
    long nanos = reading.responseNanos();
    long minMillis = reading.storeTime().toEpochMilli();
    long maxMillis = maxTime.toEpochMilli() + Math.ceilDiv(nanos - maxNanos, 1_000_000);
    Bounds known = bounds == null ? null : bounds.moveTo(nanos);
    if (known == null || known.maxMillis() < minMillis || maxMillis < known.minMillis()) {
      // Bounds that contradict the new ones are from before a jump of either clock.
      bounds = new Bounds(nanos, minMillis, maxMillis);
      measuredNanos = null;
    } else {
      bounds =
          new Bounds(
              nanos,
              Math.max(minMillis, known.minMillis()),
              Math.min(maxMillis, known.maxMillis()));
    }
  }
}
