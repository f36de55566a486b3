package io.roost.client.connection;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The checks of one connection that the reader has neither answered nor acknowledged. Confined to
 * the event loop.
 *
 * <p>Only {@link #MAX_SENT_LOAD} of them are in the socket, and the others are held. A frame's
 * timeout starts when the reader decodes it, so a longer queue in TCP would keep a slow reader busy
 * with checks that have expired. Held checks leave in order, unless the oldest has used half of its
 * timeout. Then the newest leave first, so that a lasting overload fails only its excess, and new
 * checks are fast as soon as it ends. See journal/decisions/client-under-overload.md.
 */
final class CheckWindow {
  /** In ids: about 2 ms of a reader's event loop, or 480 single checks. */
  private static final int MAX_SENT_LOAD = 8192;

  /** A frame costs a reader as much as this many more ids in it. */
  private static final int IDS_PER_FRAME = 16;

  /** The state of a call in this window. */
  enum State {
    ABSENT,
    HELD,
    SENT
  }

  // Calls that have left a queue's state are dropped when they reach its head.
  private Deque<Call<?>> heldChecks = new ArrayDeque<>(0);
  private Queue<Call<?>> recentChecks = new ArrayDeque<>(2);

  private int checkCount;
  private int load;
  private int sentLoad;

  private static int getLoad(Call<?> call) {
    return IDS_PER_FRAME + call.request.getIdCount();
  }

  int getCheckCount() {
    return checkCount;
  }

  /** Returns the work of all checks, in ids. From another thread, the result is an estimate. */
  int getLoad() {
    return load;
  }

  boolean isFull() {
    return sentLoad >= MAX_SENT_LOAD;
  }

  /** Returns whether {@code check} may be sent now. Otherwise it is held. */
  boolean add(Call<?> check, long nowNanos) {
    check.startNanos = nowNanos;
    recentChecks.add(check);
    checkCount++;
    load += getLoad(check);
    if (!isFull()) {
      markSent(check);
      return true;
    }
    check.windowState = State.HELD;
    heldChecks.add(check);
    return false;
  }

  private void markSent(Call<?> check) {
    check.windowState = State.SENT;
    sentLoad += getLoad(check);
  }

  void remove(Call<?> check) {
    checkCount--;
    load -= getLoad(check);
    sentLoad -= check.windowState == State.SENT ? getLoad(check) : 0;
    check.windowState = State.ABSENT;
    dropAbsentChecks(recentChecks);
    dropAbsentChecks(heldChecks);
  }

  private static void dropAbsentChecks(Queue<Call<?>> checks) {
    while (!checks.isEmpty() && checks.element().windowState == State.ABSENT) {
      checks.remove();
    }
  }

  /** Returns a held check that the caller must now send, or null. */
  @Nullable Call<?> pollSendable(long nowNanos) {
    while (!isFull() && !heldChecks.isEmpty()) {
      Call<?> oldest = heldChecks.getFirst();
      boolean isOverloaded = nowNanos - oldest.startNanos > oldest.deadlineNanos - nowNanos;
      Call<?> check = isOverloaded ? heldChecks.removeLast() : heldChecks.removeFirst();
      dropAbsentChecks(heldChecks);
      if (check.windowState == State.HELD && check.deadlineNanos - nowNanos > 0) {
        markSent(check);
        return check;
      }
    }
    return null;
  }

  /** Returns the oldest check that {@link #pollOverdue} has not returned. */
  @Nullable Call<?> findOldestRecent() {
    return recentChecks.peek();
  }

  /** Returns a check that started at {@code latestStartNanos} or before, once, or null. */
  @Nullable Call<?> pollOverdue(long latestStartNanos) {
    Call<?> check = recentChecks.peek();
    if (check == null || check.startNanos - latestStartNanos > 0) {
      return null;
    }
    recentChecks.remove();
    dropAbsentChecks(recentChecks);
    return check;
  }

  void shrinkCapacity() {
    heldChecks = new ArrayDeque<>(heldChecks);
    recentChecks = new ArrayDeque<>(recentChecks);
  }
}
