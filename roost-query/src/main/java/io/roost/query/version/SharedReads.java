package io.roost.query.version;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import io.roost.storage.TimeSource;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs blocking store reads that requests trigger: one per key for all waiters, at a limited rate.
 * A flood of requests for one key therefore takes a small share of the total rate.
 */
final class SharedReads<K, V> {
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final long KEY_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long BURST_NANOS = 32 * INTERVAL_NANOS;

  /** Above the operand limit, so that one expression always fits. */
  private static final int MAX_PENDING_COUNT = 320;

  private static final int STRIPE_COUNT = 1024;

  private final TimeSource time;
  private final Executor executor;

  // Guarded by the monitor.
  private final Map<K, CompletableFuture<V>> pendingReads = new HashMap<>();
  private final long[] nextStartNanosByStripe = new long[STRIPE_COUNT];
  private long nextStartNanos;

  SharedReads(TimeSource time, Executor executor) {
    this.time = time;
    this.executor = executor;
    this.nextStartNanos = time.nanoTime() - BURST_NANOS;
    Arrays.fill(nextStartNanosByStripe, nextStartNanos);
  }

  /**
   * Joins the pending read of {@code key} or starts one. A call made after the returned future has
   * completed gets a read that was sent after that completion.
   */
  CompletableFuture<V> joinRead(K key, Supplier<V> read) {
    return joinRead(key, () -> {}, read);
  }

  /** As above. {@code admission} runs before a new read is queued, and throws to refuse it. */
  CompletableFuture<V> joinRead(K key, Runnable admission, Supplier<V> read) {
    CompletableFuture<V> result = new CompletableFuture<>();
    long delayNanos;
    synchronized (this) {
      CompletableFuture<V> pending = pendingReads.get(key);
      if (pending != null) {
        return pending;
      }
      if (pendingReads.size() >= MAX_PENDING_COUNT) {
        return CompletableFuture.failedFuture(
            Overload.createRefusal(MAX_PENDING_COUNT + " version look-ups are already pending"));
      }
      try {
        admission.run();
      } catch (RoostException refusal) {
        return CompletableFuture.failedFuture(refusal);
      }
      pendingReads.put(key, result);
      delayNanos = reserveStart(key.hashCode() & (STRIPE_COUNT - 1));
    }
    var _ =
        CompletableFuture.supplyAsync(() -> readAfter(delayNanos, read), executor)
            .handle((value, failure) -> {
              removeRead(key);
              return failure == null
                  ? result.complete(value)
                  : result.completeExceptionally(failure);
            });
    return result;
  }

  private long reserveStart(int stripe) {
    long now = time.nanoTime();
    long totalDelay = Math.max(nextStartNanos - now, -BURST_NANOS);
    nextStartNanos = now + totalDelay + INTERVAL_NANOS;
    long delay =
        Math.max(
            totalDelay, Math.clamp(nextStartNanosByStripe[stripe] - now, 0, KEY_INTERVAL_NANOS));
    nextStartNanosByStripe[stripe] = now + delay + KEY_INTERVAL_NANOS;
    return delay;
  }

  private V readAfter(long delayNanos, Supplier<V> read) {
    if (delayNanos > 0) {
      time.sleep(Duration.ofNanos(delayNanos));
    }
    return read.get();
  }

  private synchronized void removeRead(K key) {
    var _ = pendingReads.remove(key);
  }
}
