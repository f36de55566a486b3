package io.roost.reader.net;

import io.roost.protocol.Deadline;
import io.roost.query.admission.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;

/**
 * Cancels the work of requests that outlast their deadlines, whatever that work waits for. Only one
 * event loop uses an instance.
 *
 * <p>A waiting request costs a list node, and one task sweeps the list while it is not empty. A
 * request that is answered at once is never listed.
 */
final class DeadlineMonitor {
  static final int SWEEP_INTERVAL_MILLIS = 100;

  /** A node of a circular list, which unlike a hash table shrinks after an overload. */
  static final class Entry {
    private final Future<?> work;
    private final Deadline deadline;
    private Entry previous = this;
    private Entry next = this;
    private boolean hasTimedOut;

    private Entry(Future<?> work, Deadline deadline) {
      this.work = work;
      this.deadline = deadline;
    }

    boolean hasTimedOut() {
      return hasTimedOut;
    }

    /** Has no effect if it is repeated. */
    void remove() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final Entry head = new Entry(CompletableFuture.allOf(), Deadline.createUnlimited(0));
  private final Executor sweepExecutor;
  private final LongSupplier nanoClock;
  private boolean isSweepScheduled;

  /** {@code sweepExecutor} runs a task on the event loop after {@link #SWEEP_INTERVAL_MILLIS}. */
  DeadlineMonitor(Executor sweepExecutor, LongSupplier nanoClock) {
    this.sweepExecutor = sweepExecutor;
    this.nanoClock = nanoClock;
  }

  /** Lists {@code work} until its deadline, or until the caller removes the entry. */
  Entry addRequest(Future<?> work, Deadline deadline) {
    var entry = new Entry(work, deadline);
    entry.previous = head.previous;
    entry.next = head;
    head.previous.next = entry;
    head.previous = entry;
    scheduleSweep();
    return entry;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !head.next.equals(head)) {
      isSweepScheduled = true;
      sweepExecutor.execute(this::cancelExpiredRequests);
    }
  }

  private void cancelExpiredRequests() {
    long nowNanos = nanoClock.getAsLong();
    List<Entry> expired = new ArrayList<>();
    for (Entry entry = head.next; !entry.equals(head); entry = entry.next) {
      if (entry.deadline.isExpired(nowNanos) && !entry.work.isDone()) {
        expired.add(entry);
      }
    }
    expired.forEach(Entry::remove);
    isSweepScheduled = false;
    scheduleSweep();
    for (Entry entry : expired) {
      entry.hasTimedOut = true;
      Cancellation.cancel(entry.work);
    }
  }
}
