package io.roost.reader.fill;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.Member;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Distinguishes a peer with slow data reads from a slow store, by reading the awaited object
 * itself. Thread-safe, except where stated.
 *
 * <p>A store that lacks bandwidth answers those reads quickly, and each wrong verdict lets one more
 * replica read a partition. So while one peer is bypassed, another is bypassed only for a query
 * that has waited for {@link #MAX_QUERY_WAIT}, and never for a prefetch.
 */
final class SlowPeerDetector {
  /** The age at which a fill starts a probe, and the limit for each of that probe's reads. */
  static final Duration SLOW_READ_DURATION = Duration.ofMillis(400);

  static final Duration BYPASS_DURATION = Duration.ofSeconds(5);

  static final Duration MAX_QUERY_WAIT = Duration.ofSeconds(1);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** One read can succeed by chance on a store that throttles all readers. */
  private static final int READS_PER_PROBE = 3;

  private record PendingFill(
      Member peer, String objectKey, Priority priority, long startNanos, Future<?> reply) {}

  private final Consumer<String> readObject;
  private final Executor probeExecutor;
  private final LongSupplier nanoClock;
  private final Queue<PendingFill> pendingFills = new ConcurrentLinkedQueue<>();
  private final Map<Member, Long> bypassEndNanosByPeer = new ConcurrentHashMap<>();
  private long nextProbeNanos;

  /** {@code readObject} reads a few bytes of the object with the given key, and may block. */
  SlowPeerDetector(Consumer<String> readObject, Executor probeExecutor, LongSupplier nanoClock) {
    this.readObject = readObject;
    this.probeExecutor = probeExecutor;
    this.nanoClock = nanoClock;
    nextProbeNanos = nanoClock.getAsLong();
  }

  /** Registers a fill from a first replica. {@code reply} is cancelled if that peer is bypassed. */
  void trackFill(Member peer, String objectKey, Priority priority, Future<?> reply) {
    pendingFills.add(new PendingFill(peer, objectKey, priority, nanoClock.getAsLong(), reply));
  }

  boolean isBypassed(Member peer) {
    Long endNanos = bypassEndNanosByPeer.get(peer);
    return endNanos != null && nanoClock.getAsLong() - endNanos < 0;
  }

  /** Call it every 100 ms, from one thread. */
  void runMaintenance() {
    cancelBypassedFills();
    pendingFills.removeIf(fill -> fill.reply.isDone());
    long nowNanos = nanoClock.getAsLong();
    bypassEndNanosByPeer.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    PendingFill oldest = pendingFills.stream().filter(this::isOverdue).findFirst().orElse(null);
    if (oldest != null && nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
      probeExecutor.execute(() -> {
        if (isReadQuickly(oldest.objectKey) && !oldest.reply.isDone()) {
          bypassEndNanosByPeer.put(oldest.peer, nowNanos + BYPASS_DURATION.toNanos());
          cancelBypassedFills();
        }
      });
    }
  }

  private boolean isOverdue(PendingFill fill) {
    return bypassEndNanosByPeer.isEmpty()
        ? isSlow(fill.startNanos)
        : fill.priority != Priority.PREFETCH
            && nanoClock.getAsLong() - fill.startNanos >= MAX_QUERY_WAIT.toNanos();
  }

  private void cancelBypassedFills() {
    pendingFills.stream()
        .filter(fill -> isBypassed(fill.peer))
        .forEach(fill -> fill.reply.cancel(false));
  }

  private boolean isReadQuickly(String objectKey) {
    try {
      for (int i = 0; i < READS_PER_PROBE; i++) {
        long startNanos = nanoClock.getAsLong();
        readObject.accept(objectKey);
        if (isSlow(startNanos)) {
          return false;
        }
      }
    } catch (StoreException _) {
      return false;
    }
    return true;
  }

  private boolean isSlow(long startNanos) {
    return nanoClock.getAsLong() - startNanos >= SLOW_READ_DURATION.toNanos();
  }
}
