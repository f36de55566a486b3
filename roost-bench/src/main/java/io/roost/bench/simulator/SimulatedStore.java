package io.roost.bench.simulator;

import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves {@link ModelObject}s with the latency of the store or of a peer, in virtual time. */
final class SimulatedStore {
  private static final long MIN_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final long PEER_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** 90 MB/s on one connection. */
  private static final long NANOS_PER_BYTE = 11;

  private final Replay replay;
  private final MemorySegment buffer = MemorySegment.ofArray(new byte[RangeFetcher.MAX_LENGTH]);
  private final SplittableRandom random;
  private long busyUntilNanos;

  SimulatedStore(Replay replay, SplittableRandom random) {
    this.replay = replay;
    this.random = random;
  }

  /** {@code weight} is the number of readers that the caller stands for. */
  CompletableFuture<FetchedRange> readRange(
      ModelObject object,
      int offset,
      int length,
      Priority priority,
      boolean isFromPeer,
      double weight) {
    long firstByteNanos = replay.nowNanos + PEER_LATENCY_NANOS;
    if (!isFromPeer) {
      busyUntilNanos =
          Math.max(busyUntilNanos, replay.nowNanos - TimeUnit.SECONDS.toNanos(1))
              + (long) (weight * 1e9 / replay.settings.storeReadsPerSecond());
      firstByteNanos =
          Math.max(replay.nowNanos, priority == Priority.CHECK ? 0 : busyUntilNanos)
              + sampleLatency();
    }
    replay.statistics.recordRead(replay.nowNanos, length, isFromPeer, weight);
    var range =
        new FetchedRange() {
          @Override
          public MemorySegment getBytes() {
            MemorySegment bytes = buffer.asSlice(0, length);
            object.readRange(offset, bytes);
            return bytes;
          }

          @Override
          public void close() {}
        };
    var result = new CompletableFuture<FetchedRange>();
    replay.scheduleAt(firstByteNanos + length * NANOS_PER_BYTE, () -> result.complete(range));
    return result;
  }

  long sampleLatency() {
    return random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
  }
}
