package io.roost.client;

import io.roost.protocol.Partitioning;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts queries, and holds the routing and retry state that they share. Thread-safe. */
final class QueryDispatcher {
  final Router router;
  final AttemptListener attemptListener;
  final HedgeBudget hedgeBudget = new HedgeBudget();
  final RetryPacer retryPacer = new RetryPacer(System.nanoTime());
  final long checkTimeoutNanos;

  private final long scanTimeoutNanos;
  private volatile boolean isClosed;

  QueryDispatcher(Router router, RoostClientBuilder settings) {
    this.router = router;
    this.attemptListener = settings.attemptListener;
    this.checkTimeoutNanos = settings.checkTimeout.toNanos();
    this.scanTimeoutNanos = settings.scanTimeout.toNanos();
  }

  /** Sends {@code request} to the reader that owns most operands for {@code id}. */
  <V, T> CompletableFuture<QueryResult<T>> sendCheck(
      TrackedExpression tracked, int id, Request<Reply<V>> request, Function<V, T> valueMapper) {
    int slot = tracked.chooseSlot(router.getPlacement(), id);
    return startQuery(
        new PendingQuery<>(this, tracked, request, valueMapper, slot, checkTimeoutNanos));
  }

  /** Sends {@code request} to a reader that depends only on {@code routingHash}. */
  <V, T> CompletableFuture<QueryResult<T>> sendScan(
      TrackedExpression tracked,
      int routingHash,
      Request<Reply<V>> request,
      Function<V, T> valueMapper) {
    int slot = Math.floorMod(routingHash, Partitioning.SLOT_COUNT);
    return startQuery(
        new PendingQuery<>(this, tracked, request, valueMapper, slot, scanTimeoutNanos));
  }

  private <V, T> CompletableFuture<QueryResult<T>> startQuery(PendingQuery<V, T> query) {
    if (isClosed) {
      throw new IllegalStateException("the client is closed");
    }
    query.start();
    return query;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }
}
