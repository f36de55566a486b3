package io.roost.client.connection;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.internal.DefaultPriorityQueue;
import io.netty.util.internal.PriorityQueue;
import io.roost.protocol.wire.FrameType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one connection that have not ended. No operation visits calls that it does not
 * affect, because an overload leaves 100,000 of them here. Confined to the event loop.
 */
final class PendingCalls {
  private static final int MAX_IDLE_CAPACITY = 256;

  /** Calls mostly decline a report for a shared reason: no other reader, or no budget. */
  private static final int MAX_DECLINED_REPORT_COUNT = 16;

  private static final Comparator<Call<?>> DEADLINE_ORDER =
      (left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos);

  private IntObjectMap<Call<?>> callsByKey = new IntObjectHashMap<>();
  private int peakCallCount;

  /** The calls that are not cancelled. */
  private PriorityQueue<Call<?>> deadlines = new DefaultPriorityQueue<>(DEADLINE_ORDER, 0);

  /** The end of a doubly linked list of the calls that have had no report yet. */
  private @Nullable Call<?> newestUnreported;

  /** The calls that want another report, and some that have ended since. */
  private Queue<Call<?>> declinedCalls = new ArrayDeque<>(0);

  /** From another thread, the result is an estimate. */
  int size() {
    return callsByKey.size();
  }

  boolean isEmpty() {
    return callsByKey.isEmpty();
  }

  @Nullable Call<?> find(int requestId) {
    return callsByKey.get(toKey(requestId));
  }

  /** Scatters request ids, which would cluster in the hash map. No two have the same key. */
  private static int toKey(int requestId) {
    return Integer.reverseBytes(requestId * 0x9E3779B9);
  }

  /** Returns whether {@code call} is here and not cancelled. */
  boolean isActive(Call<?> call) {
    return deadlines.containsTyped(call);
  }

  /** Returns the active call with the earliest deadline. */
  @Nullable Call<?> findEarliest() {
    return deadlines.peek();
  }

  void add(Call<?> call) {
    callsByKey.put(toKey(call.requestId), call);
    peakCallCount = Math.max(peakCallCount, callsByKey.size());
    deadlines.add(call);
    call.olderUnreported = newestUnreported;
    if (newestUnreported != null) {
      newestUnreported.newerUnreported = call;
    }
    newestUnreported = call;
  }

  /** Keeps {@code call} only for {@link #find}, and returns whether it was active. */
  boolean deactivate(Call<?> call) {
    unlinkUnreported(call);
    return deadlines.removeTyped(call);
  }

  void remove(Call<?> call) {
    deactivate(call);
    callsByKey.remove(toKey(call.requestId));
    while (!declinedCalls.isEmpty() && !isActive(declinedCalls.element())) {
      declinedCalls.remove();
    }
  }

  /** Returns the active calls. */
  List<Call<?>> removeAll() {
    List<Call<?>> calls = new ArrayList<>(deadlines);
    calls.forEach(this::unlinkUnreported);
    callsByKey.clear();
    deadlines.clear();
    declinedCalls.clear();
    return calls;
  }

  private void unlinkUnreported(Call<?> call) {
    if (call.olderUnreported != null) {
      call.olderUnreported.newerUnreported = call.newerUnreported;
    }
    if (call.newerUnreported != null) {
      call.newerUnreported.olderUnreported = call.olderUnreported;
    } else if (call.equals(newestUnreported)) {
      newestUnreported = call.olderUnreported;
    }
    call.olderUnreported = null;
    call.newerUnreported = null;
  }

  /** Tells the active calls that their reader is unresponsive, until each has accepted that. */
  void reportUnresponsive(boolean includesCostlyCalls) {
    int attemptCount = Math.min(declinedCalls.size(), MAX_DECLINED_REPORT_COUNT);
    while (attemptCount > 0 && !declinedCalls.isEmpty()) {
      Call<?> call = declinedCalls.remove();
      attemptCount -= isActive(call) && !reportToCall(call) ? 1 : 0;
    }
    List<Call<?>> calls = new ArrayList<>();
    for (Call<?> call = newestUnreported; call != null; call = call.olderUnreported) {
      FrameType type = call.request.getType();
      if (includesCostlyCalls || (type != FrameType.COUNT && type != FrameType.SPLIT)) {
        calls.add(call);
      }
    }
    for (int i = calls.size() - 1; i >= 0; i--) {
      unlinkUnreported(calls.get(i));
      reportToCall(calls.get(i));
    }
  }

  /** Tells each call that the reader has begun, once, that its store reads are stalled. */
  void reportStoreStall() {
    for (Call<?> call = newestUnreported; call != null; call = call.olderUnreported) {
      if (!call.isStallReported && call.windowState == CheckWindow.State.ABSENT) {
        call.isStallReported = true;
        call.listener.onStoreStalled();
      }
    }
  }

  private boolean reportToCall(Call<?> call) {
    boolean isAccepted = call.listener.onUnresponsive();
    if (!isAccepted) {
      declinedCalls.add(call);
    }
    return isAccepted;
  }

  /** Releases the capacity that a burst of calls has left, and returns whether there was any. */
  boolean shrinkCapacity() {
    if (peakCallCount <= MAX_IDLE_CAPACITY || size() > peakCallCount / 16) {
      return false;
    }
    var calls = new IntObjectHashMap<Call<?>>();
    calls.putAll(callsByKey);
    callsByKey = calls;
    List<Call<?>> activeCalls = new ArrayList<>(deadlines);
    deadlines.clear();
    deadlines = new DefaultPriorityQueue<>(DEADLINE_ORDER, activeCalls.size());
    deadlines.addAll(activeCalls);
    declinedCalls = new ArrayDeque<>(declinedCalls);
    peakCallCount = size();
    return true;
  }
}
