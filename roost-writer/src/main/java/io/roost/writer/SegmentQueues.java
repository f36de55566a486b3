package io.roost.writer;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs each segment's loads in arrival order, and combines consecutive updates. Thread-safe.
 *
 * <p>This is a group commit. The thread of the oldest entry is the segment's leader. If its load is
 * an update, it also publishes those that follow it, up to the first that its batch does not take.
 */
final class SegmentQueues {
  /**
   * A waiting load.
   *
   * @param isLeader completes with false when a leader's batch takes {@code update}
   */
  private record Entry(@Nullable PendingUpdate update, CompletableFuture<Boolean> isLeader) {}

  private final Publisher publisher;
  private final Duration timeout;

  /** A segment has a queue while it has a leader. Guarded by {@code this}. */
  private final Map<String, Queue<Entry>> queues = new HashMap<>();

  /** Creates queues in which a load that has waited for {@code timeout} is refused. */
  SegmentQueues(Publisher publisher, Duration timeout) {
    this.publisher = publisher;
    this.timeout = timeout;
  }

  /** Publishes {@code update}. Only a leader runs {@code reserveMemory}. */
  VersionRecord publishUpdate(PendingUpdate update, Runnable reserveMemory) {
    String segment = update.getSegment();
    if (awaitLeadership(segment, update)) {
      try {
        reserveMemory.run();
        UpdateBatch batch = publisher.createBatch(update);
        batch.publishUpdates(() -> fillBatch(segment, batch));
      } finally {
        releaseLeadership(segment);
      }
    }
    return update.awaitResult();
  }

  /** Runs {@code load} after the earlier loads of {@code segment}, and before the later ones. */
  VersionRecord runLoad(String segment, Supplier<VersionRecord> load) {
    var _ = awaitLeadership(segment, null);
    try {
      return publisher.runWithLock(segment, load);
    } finally {
      releaseLeadership(segment);
    }
  }

  synchronized int getWaitingCount() {
    return queues.values().stream().mapToInt(Queue::size).sum();
  }

  private boolean awaitLeadership(String segment, @Nullable PendingUpdate update) {
    var entry = new Entry(update, new CompletableFuture<>());
    Queue<Entry> queue;
    synchronized (this) {
      queue = queues.putIfAbsent(segment, new ArrayDeque<>());
      if (queue == null) {
        return true;
      }
      queue.add(entry);
    }
    var _ =
        entry
            .isLeader()
            .copy()
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    synchronized (this) {
      if (!entry.isLeader().isDone()) {
        queue.remove(entry);
        throw new RoostException(
            ErrorCode.OVERLOADED,
            "the load waited %d ms for earlier loads of %s".formatted(timeout.toMillis(), segment));
      }
    }
    return entry.isLeader().join();
  }

  private synchronized void fillBatch(String segment, UpdateBatch batch) {
    Queue<Entry> queue = requireNonNull(queues.get(segment));
    while (!queue.isEmpty()) {
      PendingUpdate next = queue.element().update();
      if (next == null || !batch.tryAdd(next)) {
        return;
      }
      queue.remove().isLeader().complete(false);
    }
  }

  private synchronized void releaseLeadership(String segment) {
    Entry next = requireNonNull(queues.get(segment)).poll();
    if (next == null) {
      queues.remove(segment);
    } else {
      next.isLeader().complete(true);
    }
  }
}
