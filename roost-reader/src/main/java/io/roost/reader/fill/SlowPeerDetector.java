package io.roost.reader.fill;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.reader.peer.SlowPeerTracker;
import io.roost.storage.SegmentVersion;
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
final class SlowPeerDetector implements SlowPeerTracker {
  /** The age at which a request starts a probe, and the limit for each of that probe's reads. */
  static final Duration SLOW_READ_DURATION = Duration.ofMillis(400);

  static final Duration BYPASS_DURATION = Duration.ofSeconds(5);

  static final Duration MAX_QUERY_WAIT = Duration.ofSeconds(1);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** One read can succeed by chance on a store that throttles all readers. */
  private static final int READS_PER_PROBE = 3;

  private record PendingRequest(
      HostPort peer,
      SegmentVersion version,
      Priority priority,
      boolean isFill,
      long startNanos,
      Future<?> reply) {}

  private final Consumer<String> readObject;
  private final Executor probeExecutor;
  private final LongSupplier nanoClock;
  private final Queue<PendingRequest> pendingRequests = new ConcurrentLinkedQueue<>();
  private final Map<HostPort, Long> bypassEndNanosByPeer = new ConcurrentHashMap<>();
  private long nextProbeNanos;

  /** {@code readObject} reads a few bytes of the object with the given key, and may block. */
  SlowPeerDetector(Consumer<String> readObject, Executor probeExecutor, LongSupplier nanoClock) {
    this.readObject = readObject;
    this.probeExecutor = probeExecutor;
    this.nanoClock = nanoClock;
    nextProbeNanos = nanoClock.getAsLong();
  }

  /** Registers a fill from a first replica. {@code reply} is cancelled if that peer is bypassed. */
  void trackFill(Member peer, SegmentVersion version, Priority priority, Future<?> reply) {
    pendingRequests.add(
        new PendingRequest(
            peer.address(), version, priority, /* isFill= */ true, nanoClock.getAsLong(), reply));
  }

  @Override
  public void trackCheck(HostPort peer, SegmentVersion version, Future<?> reply) {
    pendingRequests.add(
        new PendingRequest(
            peer, version, Priority.CHECK, /* isFill= */ false, nanoClock.getAsLong(), reply));
  }

  boolean isBypassed(Member peer) {
    return isBypassed(peer.address());
  }

  private boolean isBypassed(HostPort peer) {
    Long endNanos = bypassEndNanosByPeer.get(peer);
    return endNanos != null && nanoClock.getAsLong() - endNanos < 0;
  }

  /** Call it every 100 ms, from one thread. */
  void runMaintenance() {
    cancelBypassedRequests();
    pendingRequests.removeIf(request -> request.reply.isDone());
    long nowNanos = nanoClock.getAsLong();
    bypassEndNanosByPeer.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    PendingRequest oldest =
        pendingRequests.stream().filter(this::isOverdue).findFirst().orElse(null);
    if (oldest != null && nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
      probeExecutor.execute(() -> {
        if (isReadQuickly(oldest.version.getObjectKey()) && !oldest.reply.isDone()) {
          bypassEndNanosByPeer.put(oldest.peer, nowNanos + BYPASS_DURATION.toNanos());
          cancelBypassedRequests();
        }
      });
    }
  }

  private boolean isOverdue(PendingRequest request) {
    return bypassEndNanosByPeer.isEmpty()
        ? isSlow(request.startNanos)
        : request.priority != Priority.PREFETCH
            && nanoClock.getAsLong() - request.startNanos >= MAX_QUERY_WAIT.toNanos();
  }

  /** A bypassed peer still gets forwarded checks, because its cache answers most of them. */
  private void cancelBypassedRequests() {
    pendingRequests.stream()
        .filter(
            request -> isBypassed(request.peer) && (request.isFill || isSlow(request.startNanos)))
        .forEach(request -> request.reply.cancel(false));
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
