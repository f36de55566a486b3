package io.roost.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.StoreReadQueue;
import io.roost.reader.fleet.Scheduler;
import java.util.concurrent.CompletableFuture;

/** Sends one reader's data reads to the {@link SimulatedStore}, through the real read queue. */
final class SimulatedReadQueue {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private final class Fetch {
    final StoreReadQueue.Read<Fetch> read;
    final int length;
    final long deadlineNanos;
    final CompletableFuture<Void> result = new CompletableFuture<>();

    Fetch(RangeRequest request) {
      Priority priority = request.priority();
      read =
          new StoreReadQueue.Read<>(
              this, request.version().getObjectKey(), priority, request.expectedHits());
      length = request.getLength();
      deadlineNanos = process.getNanos() + read.getStartTimeoutNanos();
    }
  }

  private final SimulatedCluster cluster;
  private final Scheduler process;
  private final int machineIndex;
  private final StoreReadQueue<Fetch> queue;
  private boolean isPollScheduled;

  SimulatedReadQueue(SimulatedCluster cluster, Scheduler process, int machineIndex) {
    this.cluster = cluster;
    this.process = process;
    this.machineIndex = machineIndex;
    queue = new StoreReadQueue<>(process.getNanos());
  }

  double getRateLimit(String objectKey) {
    return queue.getRateLimit(objectKey, process.getNanos());
  }

  double getRateLimit() {
    return queue.getRateLimit(process.getNanos());
  }

  void scaleRateLimit(double factor) {
    queue.scaleRateLimit(factor);
  }

  CompletableFuture<Void> addRead(RangeRequest request) {
    var fetch = new Fetch(request);
    if (queue.offerRead(fetch.read, fetch.deadlineNanos, process.getNanos())) {
      startReads();
    } else {
      failFetch(fetch, ErrorCode.OVERLOADED, 0);
    }
    return fetch.result;
  }

  private void startReads() {
    for (Fetch fetch; (fetch = queue.pollExpiredRead(process.getNanos())) != null; ) {
      failFetch(fetch, ErrorCode.OVERLOADED, 0);
    }
    queue.startReads(process.getNanos(), this::sendRequest);
    if (queue.getQueuedCount() > 0 && !isPollScheduled) {
      isPollScheduled = true;
      process.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            isPollScheduled = false;
            startReads();
          });
    }
  }

  private boolean sendRequest(Fetch fetch) {
    long sentNanos = process.getNanos();
    long latencyNanos = cluster.store.sampleLatency();
    if (!cluster.store.isReachable(machineIndex)) {
      failFetch(fetch, ErrorCode.STORE_UNAVAILABLE, latencyNanos);
    } else if (cluster.store.tryAcceptRead()) {
      cluster.counters.storeReadCount += cluster.getMissWeight();
      cluster.counters.storeBytes += cluster.getMissWeight() * fetch.length;
      process.schedule(
          latencyNanos + fetch.length * SimulatedStore.NANOS_PER_BYTE,
          () -> {
            queue.recordResponse(fetch.read, false, sentNanos, process.getNanos());
            fetch.result.complete(null);
          });
    } else {
      process.schedule(
          latencyNanos,
          () -> {
            queue.recordResponse(fetch.read, true, sentNanos, process.getNanos());
            queue.requeueRead(fetch.read, fetch.deadlineNanos, process.getNanos());
            startReads();
          });
    }
    return true;
  }

  private void failFetch(Fetch fetch, ErrorCode code, long delayNanos) {
    process.schedule(
        delayNanos,
        () -> fetch.result.completeExceptionally(new RoostException(code, "the read failed")));
  }
}
