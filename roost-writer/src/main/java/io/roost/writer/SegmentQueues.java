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
 * Runs each segment's loads in arrival order, and combines consecutive updates. Thread-safe.
 *
 * <p>A load is enqueued when its request is complete. It then reads the store and parses its input
 * in parallel with the others, none of which overtakes it.
 *
 * <p>This is a group commit. The thread of the oldest entry is the segment's leader. If its load is
 * an update, it also publishes those that follow it, up to the first that is not parsed yet or that
 * its batch does not take.
 */
public final class SegmentQueues {
  private final Publisher publisher;
  private final Duration timeout;

  /** Holds no empty queue. Guarded by {@code this}, as the entries' mutable fields are. */
  private final Map<String, SequencedSet<Entry>> queues = new HashMap<>();

  /** Creates queues in which a load that has waited for {@code timeout} is refused. */
  SegmentQueues(Publisher publisher, Duration timeout) {
    this.publisher = publisher;
    this.timeout = timeout;
  }

  Entry createEntry(String segment) {
    return new Entry(segment);
  }

  /** Returns the number of loads that wait only for earlier ones. */
  synchronized long getWaitingCount() {
    return queues.values().stream()
        .flatMap(queue -> queue.stream().skip(1))
        .filter(entry -> entry.isReady)
        .count();
  }

  /** One load's position in its segment's queue. Later loads wait until it is closed. */
  public final class Entry implements AutoCloseable {
    final String segment;

    /** Completes with false when a leader's batch takes {@code update}. */
    private final CompletableFuture<Boolean> isLeader = new CompletableFuture<>();

    private @Nullable PendingUpdate update;
    private boolean isReady;
    private boolean isClosed;

    private Entry(String segment) {
      this.segment = segment;
    }

    /** Appends this entry unless it is queued or closed. It does not block. */
    public void enqueue() {
      synchronized (SegmentQueues.this) {
        if (!isClosed) {
          queues.computeIfAbsent(segment, _ -> new LinkedHashSet<>()).add(this);
          notifyLeader();
        }
      }
    }

    /** Lets later loads overtake this one, which is appended again when it is ready. */
    void dequeue() {
      synchronized (SegmentQueues.this) {
        SequencedSet<Entry> queue = queues.get(segment);
        if (queue != null && queue.remove(this)) {
          notifyLeader();
        }
      }
    }

    @Override
    public void close() {
      synchronized (SegmentQueues.this) {
        isClosed = true;
        dequeue();
      }
    }

    /** Publishes {@code pending}. Only a leader runs {@code reserveMemory}. */
    VersionRecord publishUpdate(PendingUpdate pending, Runnable reserveMemory) {
      try (this) {
        if (awaitLeadership(pending)) {
          reserveMemory.run();
          UpdateBatch batch = publisher.createBatch(pending);
          batch.publishUpdates(() -> fillBatch(batch));
        }
      }
      return pending.awaitResult();
    }

    /** Runs {@code load} after the earlier loads of the segment, and before the later ones. */
    VersionRecord runLoad(Supplier<VersionRecord> load) {
      try (this) {
        var _ = awaitLeadership(null);
        return load.get();
      }
    }

    private boolean awaitLeadership(@Nullable PendingUpdate pending) {
      synchronized (SegmentQueues.this) {
        update = pending;
        isReady = true;
        enqueue();
      }
      var _ =
          isLeader
              .copy()
              .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      synchronized (SegmentQueues.this) {
        if (!isLeader.isDone()) {
          dequeue(); // Under the lock, so that no batch takes a refused update.
          throw new RoostException(
              ErrorCode.OVERLOADED,
              "the load waited %d ms for earlier loads of %s"
                  .formatted(timeout.toMillis(), segment));
        }
      }
      return isLeader.join();
    }

    private void fillBatch(UpdateBatch batch) {
      synchronized (SegmentQueues.this) {
        Iterator<Entry> followers = requireNonNull(queues.get(segment)).iterator();
        followers.next();
        while (followers.hasNext()) {
          Entry next = followers.next();
          if (next.update == null || !batch.tryAdd(next.update)) {
            return;
          }
          followers.remove();
          next.isLeader.complete(false);
        }
      }
    }

    private void notifyLeader() {
      SequencedSet<Entry> queue = requireNonNull(queues.get(segment));
      if (queue.isEmpty()) {
        queues.remove(segment);
      } else if (queue.getFirst().isReady) {
        queue.getFirst().isLeader.complete(true);
      }
    }
  }
}
