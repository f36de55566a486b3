package io.roost.query.check;

import io.roost.cache.SegmentCache;
import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import io.roost.storage.TimeSource;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Caches small segments that this reader probes very often but does not own. Otherwise a segment
 * that appears in every expression would send the whole fleet's checks to one owner.
 *
 * <p>Of a segment that only a smaller fleet would colocate, a reader copies just its own colocated
 * id ranges. Those are the ids that reach it in expressions with a colocated operand.
 *
 * <p>A copy fills in the background while the owner keeps answering, so no check waits for it.
 * Counters race and names may collide, which affects only what is copied.
 */
final class HotCopies {
  private static final int INDEX_BITS = 10;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int PROBES_PER_CLOCK_READ = 32;
  private static final double BASE_PROBE_RATE = 100;
  private static final double PROBE_RATE_PER_BYTE = 25.0 / (1 << 20);
  private static final double MAX_CACHE_SHARE = 0.01;
  private static final int MAX_LOADS_IN_FLIGHT = 8;
  private static final int MAX_VOTE_COUNT = 64;

  /** Tracks the segment that has the majority among the names with one hash index. */
  private static final class Counter {
    int nameHash;
    int voteCount;
    int probeCount;
    long windowStartNanos;
    boolean isCopied;
  }

  private final SegmentCache cache;
  private final TimeSource time;
  private final BooleanSupplier isRecoveringFromOutage;
  private final double maxCopyBytes;
  private final Counter[] counters = new Counter[1 << INDEX_BITS];
  private final Semaphore loadPermits = new Semaphore(MAX_LOADS_IN_FLIGHT);

  HotCopies(SegmentCache cache, TimeSource time, BooleanSupplier isRecoveringFromOutage) {
    this.isRecoveringFromOutage = isRecoveringFromOutage;
    this.cache = cache;
    this.time = time;
    this.maxCopyBytes = MAX_CACHE_SHARE * cache.getStatistics().capacityBytes();
    Arrays.setAll(counters, _ -> new Counter());
  }

  /** Counts a request to the segment's owner. */
  void recordPeerRequest(PeerRouter router, SegmentVersion version, int id) {
    int copyBytes = getCopyBytes(router, version, id);
    if (copyBytes > maxCopyBytes) {
      return;
    }
    int nameHash = version.segment().hashCode();
    Counter counter = getCounter(nameHash);
    if (counter.nameHash == nameHash) {
      recordProbe(counter, copyBytes);
    } else if (--counter.voteCount < 0) {
      counter.isCopied = false;
      counter.nameHash = nameHash;
      counter.voteCount = 0;
      counter.probeCount = 0;
      counter.windowStartNanos = time.nanoTime();
    }
  }

  /**
   * Probes this reader's copy. Returns {@link SegmentCache#NOT_CACHED} if the owner must answer.
   */
  byte probeCopy(PeerRouter router, SegmentVersion version, int id) {
    int nameHash = version.segment().hashCode();
    Counter counter = getCounter(nameHash);
    if (!counter.isCopied || counter.nameHash != nameHash) {
      return SegmentCache.NOT_CACHED;
    }
    int copyBytes = getCopyBytes(router, version, id);
    if (copyBytes > maxCopyBytes) {
      return SegmentCache.NOT_CACHED;
    }
    recordProbe(counter, copyBytes);
    byte value = cache.probe(version, id);
    if (value == SegmentCache.NOT_CACHED && loadPermits.tryAcquire()) {
      var _ = cache.loadInBackground(version, id).whenComplete((_, _) -> loadPermits.release());
    }
    return value;
  }

  /** Estimates the size of the copy that would hold {@code id}. */
  private static int getCopyBytes(PeerRouter router, SegmentVersion version, int id) {
    int length = version.object().length();
    return length >= Partitioning.MIN_COLOCATED_BYTES
            && router.findPeer(Partitioning.getColocatedSlot(id)) == null
        ? length / router.getReaderCount()
        : length;
  }

  private void recordProbe(Counter counter, int copyBytes) {
    counter.voteCount = Math.min(counter.voteCount + 1, MAX_VOTE_COUNT);
    if (++counter.probeCount % PROBES_PER_CLOCK_READ != 0) {
      return;
    }
    long nowNanos = time.nanoTime();
    long elapsedNanos = nowNanos - counter.windowStartNanos;
    if (isRecoveringFromOutage.getAsBoolean()) {
      // Neither the silence of an outage nor the retries after it show the segment's usual rate.
      counter.probeCount = 0;
      counter.windowStartNanos = nowNanos;
    } else if (elapsedNanos >= WINDOW_NANOS) {
      double requiredRate =
          (BASE_PROBE_RATE + PROBE_RATE_PER_BYTE * copyBytes) / (counter.isCopied ? 2 : 1);
      counter.isCopied =
          copyBytes <= maxCopyBytes && counter.probeCount * 1e9 / elapsedNanos >= requiredRate;
      counter.probeCount = 0;
      counter.windowStartNanos = nowNanos;
    }
  }

  private Counter getCounter(int nameHash) {
    return counters[(nameHash * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS)];
  }
}
