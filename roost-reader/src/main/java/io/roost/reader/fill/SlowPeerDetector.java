package io.roost.reader.fill;

import io.roost.protocol.Member;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a peer with slow data reads from a slow store, by reading the awaited object
 * itself. At most one peer is bypassed at a time, so a wrong verdict lets only one more replica
 * read a partition from the store. Thread-safe, except where stated.
 */
final class SlowPeerDetector {
  /** The age at which a fill starts a probe, and the limit for each of that probe's reads. */
  static final Duration SLOW_READ_DURATION = Duration.ofMillis(400);

  static final Duration BYPASS_DURATION = Duration.ofSeconds(5);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** One read can succeed by chance on a store that throttles all readers. */
  private static final int READS_PER_PROBE = 3;

  private record PendingFill(Member peer, String objectKey, long startNanos, Future<?> reply) {}

  private record Bypass(Member peer, long endNanos) {}

  private final Consumer<String> readObject;
  private final Executor probeExecutor;
  private final LongSupplier nanoClock;
  private final Queue<PendingFill> pendingFills = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Bypass bypass;
  private long nextProbeNanos;

  /** {@code readObject} reads a few bytes of the object with the given key, and may block. */
  SlowPeerDetector(Consumer<String> readObject, Executor probeExecutor, LongSupplier nanoClock) {
    this.readObject = readObject;
    this.probeExecutor = probeExecutor;
    this.nanoClock = nanoClock;
    nextProbeNanos = nanoClock.getAsLong();
  }

  /** Registers a fill from a first replica. {@code reply} is cancelled if that peer is bypassed. */
  void trackFill(Member peer, String objectKey, Future<?> reply) {
    pendingFills.add(new PendingFill(peer, objectKey, nanoClock.getAsLong(), reply));
  }

  boolean isBypassed(Member peer) {
    return peer.equals(findBypassedPeer());
  }

  private @Nullable Member findBypassedPeer() {
    Bypass current = bypass;
    return current != null && nanoClock.getAsLong() - current.endNanos < 0 ? current.peer : null;
  }

  /** Call it every 100 ms, from one thread. */
  void runMaintenance() {
    cancelBypassedFills();
    pendingFills.removeIf(fill -> fill.reply.isDone());
    PendingFill oldest = pendingFills.peek();
    long nowNanos = nanoClock.getAsLong();
    if (oldest != null
        && findBypassedPeer() == null
        && isSlow(oldest.startNanos)
        && nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
      probeExecutor.execute(() -> {
        if (isReadQuickly(oldest.objectKey) && !oldest.reply.isDone()) {
          bypass = new Bypass(oldest.peer, nowNanos + BYPASS_DURATION.toNanos());
          cancelBypassedFills();
        }
      });
    }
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
