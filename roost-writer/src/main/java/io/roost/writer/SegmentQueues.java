package io.roost.writer;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.CommittedBase;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a segment's loads one at a time, and combines consecutive updates. Thread-safe.
 *
 * <p>This is a group commit. The thread of the oldest entry is the segment's leader. If its load is
 * an update, it also publishes those that follow it, up to the first that its batch does not take.
 * If an update follows, that becomes the leader at the commit, before the announcement, and takes
 * over the base object with its memory. While other loads wait for memory, it waits its turn
 * without the object. A load is enqueued after its input has been parsed, so none waits for
 * another's upload.
 */
final class SegmentQueues {
  private final Publisher publisher;
  private final Duration timeout;

  /** Holds no empty queue. Guarded by {@code this}. */
  private final Map<String, SequencedSet<Entry>> queues = new HashMap<>();

  /** Its {@code isLeader} completes with false when a leader's batch takes {@code update}. */
  private record Entry(
      String segment,
      @Nullable PendingUpdate update,
      MemoryBudget.@Nullable Reservation reservation,
      CompletableFuture<Boolean> isLeader,
      AtomicReference<@Nullable CommittedBase> base) {}

  /** Creates queues in which a load that has waited for {@code timeout} is refused. */
  SegmentQueues(Publisher publisher, Duration timeout) {
    this.publisher = publisher;
    this.timeout = timeout;
  }

  /** Returns the number of loads that wait for earlier ones. */
  synchronized long getWaitingCount() {
    return queues.values().stream().mapToLong(queue -> queue.size() - 1).sum();
  }

  /**
   * Publishes {@code update}. Only a leader adds the memory of a rewrite to {@code reservation}.
   */
  VersionRecord publishUpdate(PendingUpdate update, MemoryBudget.Reservation reservation) {
    long startNanos = System.nanoTime();
    Entry entry = enqueueEntry(update.getSegment(), update, reservation);
    try {
      if (awaitLeadership(entry)) {
        if (entry.base().get() == null) {
          reservation.reserveRewrite(
              update.getStartData(), Duration.ofNanos(System.nanoTime() - startNanos));
        }
        UpdateBatch batch = publisher.createBatch(update);
        batch.setPipeline(entry.base().getAndSet(null), base -> passBase(entry, base));
        batch.publishUpdates(() -> fillBatch(entry, batch));
      }
    } finally {
      dequeueEntry(entry);
    }
    return update.awaitResult();
  }

  /** Runs {@code load} after the earlier loads of {@code segment}, and before the later ones. */
  VersionRecord runLoad(String segment, Supplier<VersionRecord> load) {
    Entry entry = enqueueEntry(segment, null, null);
    try {
      var _ = awaitLeadership(entry);
      return load.get();
    } finally {
      dequeueEntry(entry);
    }
  }

  private synchronized Entry enqueueEntry(
      String segment,
      @Nullable PendingUpdate update,
      MemoryBudget.@Nullable Reservation reservation) {
    var entry =
        new Entry(segment, update, reservation, new CompletableFuture<>(), new AtomicReference<>());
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

  /** Returns the entries after {@code leader}, or none if it has left its queue. */
  private synchronized Iterator<Entry> iterateFollowers(Entry leader) {
    SequencedSet<Entry> queue = queues.get(leader.segment());
    if (queue == null || !queue.contains(leader)) {
      return Collections.emptyIterator();
    }
    Iterator<Entry> followers = queue.iterator();
    followers.next();
    return followers;
  }

  private synchronized void passBase(Entry leader, CommittedBase base) {
    Iterator<Entry> followers = iterateFollowers(leader);
    Entry next = followers.hasNext() ? followers.next() : null;
    if (next != null
        && next.reservation() != null
        && requireNonNull(leader.reservation()).tryTransferRewrite(next.reservation(), base)) {
      next.base().set(base);
      dequeueEntry(leader);
    }
  }

  private synchronized void fillBatch(Entry leader, UpdateBatch batch) {
    Iterator<Entry> followers = iterateFollowers(leader);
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
