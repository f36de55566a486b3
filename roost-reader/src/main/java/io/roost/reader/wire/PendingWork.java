package io.roost.reader.wire;

import io.roost.query.admission.Cancellation;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;

/**
 * The unanswered requests of one connection. No budget covers an idle connection, so the heap must
 * follow their current number, although the table of a {@link HashMap} never shrinks.
 */
final class PendingWork {
  /** The entries that fit in the default table. */
  private static final int MIN_CAPACITY = 12;

  private Map<Integer, Future<?>> workByRequestId = new HashMap<>();
  private int peakSize;

  void addRequest(int requestId, Future<?> work) {
    workByRequestId.put(requestId, work);
    peakSize = Math.max(peakSize, workByRequestId.size());
  }

  void removeRequest(int requestId, Future<?> work) {
    workByRequestId.remove(requestId, work);
    if (peakSize > MIN_CAPACITY && workByRequestId.size() <= peakSize / 4) {
      workByRequestId = new HashMap<>(workByRequestId);
      peakSize = workByRequestId.size();
    }
  }

  void cancelRequest(int requestId) {
    Future<?> work = workByRequestId.get(requestId);
    if (work != null) {
      Cancellation.cancel(work);
    }
  }

  void cancelAllRequests() {
    workByRequestId.values().forEach(Cancellation::cancel);
  }
}
