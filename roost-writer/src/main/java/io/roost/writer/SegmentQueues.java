package io.roost.writer;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a segment's loads one at a time, and combines consecutive updates. Thread-safe.
 *
 * <p>This is a group commit. The thread of the oldest entry is the segment's leader. If its load is
 * an update, it also publishes those that follow it, up to the first that its batch does not take.
 * A load is enqueued after its input has been parsed, so none waits for another's upload.
 */
final class SegmentQueues {
  private final Publisher publisher;
  private final Duration timeout;

  /** Holds no empty queue. Guarded by {@code this}. */
  private final Map<String, SequencedSet<Entry>> queues = new HashMap<>();

  /** Its {@code isLeader} completes with false when a leader's batch takes {@code update}. */
  private record Entry(
      String segment, @Nullable PendingUpdate update, CompletableFuture<Boolean> isLeader) {}

  /** Creates queues in which a load that has waited for {@code timeout} is refused. */
  SegmentQueues(Publisher publisher, Duration timeout) {
    this.publisher = publisher;
    this.timeout = timeout;
  }

  /** Returns the number of loads that wait for earlier ones. */
  synchronized long getWaitingCount() {
    return queues.values().stream().mapToLong(queue -> queue.size() - 1).sum();
  }

  /** Publishes {@code update}. Only a leader runs {@code reserveMemory}. */
  VersionRecord publishUpdate(PendingUpdate update, Runnable reserveMemory) {
    Entry entry = enqueueEntry(update.getSegment(), update);
    try {
      if (awaitLeadership(entry)) {
        reserveMemory.run();
        UpdateBatch batch = publisher.createBatch(update);
        batch.publishUpdates(() -> fillBatch(entry.segment(), batch));
      }
    } finally {
      dequeueEntry(entry);
    }
    return update.awaitResult();
  }

  /** Runs {@code load} after the earlier loads of {@code segment}, and before the later ones. */
  VersionRecord runLoad(String segment, Supplier<VersionRecord> load) {
    Entry entry = enqueueEntry(segment, null);
    try {
      var _ = awaitLeadership(entry);
      return load.get();
    } finally {
      dequeueEntry(entry);
    }
  }

  private synchronized Entry enqueueEntry(String segment, @Nullable PendingUpdate update) {
    var entry = new Entry(segment, update, new CompletableFuture<>());
    SequencedSet<Entry> queue = queues.computeIfAbsent(segment, _ -> new LinkedHashSet<>());
    queue.add(entry);
    queue.getFirst().isLeader().complete(true);
    return entry;
  }

  private synchronized void dequeueEntry(Entry entry) {
    SequencedSet<Entry> queue = queues.get(entry.segment());
    if (queue == null || !queue.remove(entry)) {
      return;
    }
    if (queue.isEmpty()) {
      queues.remove(entry.segment());
    } else {
      queue.getFirst().isLeader().complete(true);
    }
  }

  private boolean awaitLeadership(Entry entry) {
    CompletableFuture<Boolean> isLeader = entry.isLeader();
    var _ =
        isLeader.copy().completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    synchronized (this) {
      if (!isLeader.isDone()) {
        dequeueEntry(entry); // Under the lock, so that no batch takes a refused update.
        throw new RoostException(
            ErrorCode.OVERLOADED,
            "the load waited %d ms for earlier loads of %s"
                .formatted(timeout.toMillis(), entry.segment()));
      }
    }
    return isLeader.join();
  }

  private synchronized void fillBatch(String segment, UpdateBatch batch) {
    Iterator<Entry> followers = requireNonNull(queues.get(segment)).iterator();
    followers.next();
    while (followers.hasNext()) {
      Entry next = followers.next();
      if (next.update() == null || !batch.tryAdd(next.update())) {
        return;
      }
      followers.remove();
      next.isLeader().complete(false);
    }
  }
}
