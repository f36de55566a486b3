package io.roost.reader.fill;

import io.roost.cache.load.RangeFetcher.Priority;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Limits the requests in flight, and starts the others by priority. Thread-safe. The callers' fetch
 * buffers bound the queue.
 */
final class RequestWindow {
  private final Executor executor;

  // Guarded by this.
  private final Map<Priority, Queue<CompletableFuture<Void>>> waitersByPriority =
      new EnumMap<>(Priority.class);
  private int freeCount;

  /** {@code executor} starts the requests that had to wait. */
  RequestWindow(int maxInFlightCount, Executor executor) {
    this.freeCount = maxInFlightCount;
    this.executor = executor;
  }

  <T> CompletableFuture<T> submitRequest(
      Priority priority, Supplier<CompletableFuture<T>> request) {
    return acquirePermit(priority)
        .thenCompose(_ -> request.get())
        .whenComplete((_, _) -> releasePermit())
        .copy();
  }

  private synchronized CompletableFuture<Void> acquirePermit(Priority priority) {
    if (freeCount > 0) {
      freeCount--;
      return CompletableFuture.allOf();
    }
    var permit = new CompletableFuture<Void>();
    waitersByPriority.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(permit);
    return permit;
  }

  private synchronized void releasePermit() {
    for (Queue<CompletableFuture<Void>> waiters : waitersByPriority.values()) {
      CompletableFuture<Void> permit = waiters.poll();
      if (permit != null) {
        executor.execute(() -> permit.complete(null));
        return;
      }
    }
    freeCount++;
  }
}
