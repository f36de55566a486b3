package io.roost.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.reader.fleet.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One reader's reads from the store: misses before prefetches, at its share of the request rate.
 */
final class ModelledReadQueue {
  /** A read that has waited for this long is refused. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(5);

  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private record Read(
      Priority priority, long queuedNanos, int length, CompletableFuture<Void> result) {}

  private final SimulatedCluster cluster;
  private final Scheduler process;
  private final int machineIndex;
  private final Map<Priority, Deque<Read>> queues = new EnumMap<>(Priority.class);
  private long nextReadNanos;
  private boolean isScheduled;

  ModelledReadQueue(SimulatedCluster cluster, Scheduler process, int machineIndex) {
    this.cluster = cluster;
    this.process = process;
    this.machineIndex = machineIndex;
  }

  CompletableFuture<Void> addRead(Priority priority, int length) {
    var read = new Read(priority, cluster.clock.getNanos(), length, new CompletableFuture<>());
    queues.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(read);
    if (!isScheduled) {
      isScheduled = true;
      process.execute(this::startReads);
    }
    return read.result();
  }

  private void startReads() {
    long nowNanos = cluster.clock.getNanos();
    nextReadNanos = Math.max(nextReadNanos, nowNanos - BURST_NANOS);
    isScheduled = false;
    for (Deque<Read> queue : queues.values()) {
      while (!queue.isEmpty() && nowNanos - queue.getFirst().queuedNanos() > MAX_WAIT_NANOS) {
        failRead(queue.removeFirst(), ErrorCode.OVERLOADED);
      }
      while (!queue.isEmpty() && nextReadNanos <= nowNanos) {
        startRead(queue.removeLast());
      }
      isScheduled |= !queue.isEmpty();
    }
    if (isScheduled) {
      process.schedule(nextReadNanos - nowNanos, this::startReads);
    }
  }

  private void startRead(Read read) {
    if (!cluster.store.isReachable(machineIndex)) {
      failRead(read, ErrorCode.STORE_UNAVAILABLE);
    } else if (!read.result().isDone()) {
      nextReadNanos += (long) (1e9 / cluster.store.getReadsPerSecond());
      cluster.counters.storeReadCount += cluster.getMissWeight();
      cluster.counters.storeBytes += cluster.getMissWeight() * read.length();
      process.schedule(
          cluster.store.sampleLatency() + read.length() * SimulatedStore.NANOS_PER_BYTE,
          () -> read.result().complete(null));
    }
  }

  private void failRead(Read read, ErrorCode code) {
    process.schedule(
        cluster.store.sampleLatency(),
        () -> read.result().completeExceptionally(new RoostException(code, "the read failed")));
  }
}
