package io.roost.client.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The single checks that wait for one connection's event loop, which merges those that it finds.
 * Any thread may add, at the cost of one compare-and-set.
 *
 * <p>While frames wait in the reader, checks stay here until its next response, or the next tick of
 * the timer. They would wait in the reader anyway, and here they merge and wake no thread. See
 * journal/decisions/merged-checks.md.
 */
final class CheckQueue implements ConnectionScheduler.Submission {
  /** A power of two. Two expressions with the same slot only merge less. */
  private static final int OPEN_FRAME_COUNT = 64;

  private final ReaderConnection connection;

  // Confined to the event loop.
  private boolean isDeferred;
  private boolean isResumed;

  /** A stack. The queue is submitted whenever it ceases to be empty. */
  private final AtomicReference<@Nullable SingleCheck<?>> newest = new AtomicReference<>();

  CheckQueue(ReaderConnection connection) {
    this.connection = connection;
  }

  void add(SingleCheck<?> check) {
    SingleCheck<?> previous;
    do {
      previous = newest.get();
      check.next = previous;
      check.queueLength = previous == null ? 1 : previous.queueLength + 1;
    } while (!newest.compareAndSet(previous, check));
    if (previous == null) {
      connection.scheduler.submit(this);
    }
  }

  int estimateLength() {
    SingleCheck<?> check = newest.get();
    return check == null ? 0 : check.queueLength;
  }

  @Override
  public void send(long nowNanos) {
    isDeferred = !isResumed && connection.hasQueuedFrames(nowNanos);
    isResumed = false;
    if (isDeferred) {
      connection.scheduler.armTimer(nowNanos, 0);
      return;
    }
    for (MergedChecks<?> checks : mergeChecks()) {
      checks.send(nowNanos);
    }
  }

  /** Submits the checks that {@link #send} has deferred. */
  void resumeSending() {
    if (isDeferred) {
      isDeferred = false;
      isResumed = true;
      connection.scheduler.submit(this);
    }
  }

  @Override
  public void failAsClosed() {
    mergeChecks().forEach(checks -> checks.onFailure(connection.createClosedError()));
  }

  private List<MergedChecks<?>> mergeChecks() {
    SingleCheck<?> check = newest.getAndSet(null);
    var checks = new SingleCheck<?>[check == null ? 0 : check.queueLength];
    while (check != null) {
      checks[check.queueLength - 1] = check;
      SingleCheck<?> older = check.next;
      check.next = null;
      check = older;
    }
    List<MergedChecks<?>> frames = new ArrayList<>(Math.min(checks.length, OPEN_FRAME_COUNT));
    var openFrames =
        new MergedChecks<?>
            [Math.min(OPEN_FRAME_COUNT, Integer.highestOneBit(2 * checks.length + 1))];
    for (int i = 0; i < checks.length; i++) {
      int slot = System.identityHashCode(checks[i].source) & (openFrames.length - 1);
      if (openFrames[slot] == null || !openFrames[slot].tryAdd(checks[i])) {
        openFrames[slot] = new MergedChecks<>(connection, checks[i]);
        frames.add(openFrames[slot]);
      }
    }
    return frames;
  }
}
