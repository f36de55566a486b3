package io.roost.client;

import io.roost.client.rpc.CallContext;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.client.rpc.Router.Route;
import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Starts queries, and holds the routing and retry state that they share. Thread-safe. */
final class QueryDispatcher {
  /**
   * A batch with more ids times operands may need more store reads than fit in a check's timeout.
   */
  private static final int MAX_SMALL_BATCH_PROBE_COUNT = 1000;

  final Router router;
  final CallContext context;
  final long checkTimeoutNanos;
  private final long batchReplyTimeoutNanos;
  private final long scanTimeoutNanos;
  private final int clientId =
      ThreadLocalRandom.current().nextInt(1, RequestContext.MAX_CLIENT + 1);

  QueryDispatcher(Router router, RoostClientBuilder settings) {
    this.router = router;
    this.checkTimeoutNanos = settings.checkTimeout.toNanos();
    this.batchReplyTimeoutNanos = settings.batchReplyTimeout.toNanos();
    this.scanTimeoutNanos = settings.scanTimeout.toNanos();
    this.context = new CallContext(settings.attemptListener, checkTimeoutNanos);
  }

  /** Sends {@code request} to a reader that holds the most operands for {@code id}. */
  <V, T> CompletableFuture<QueryResult<T>> sendCheck(
      TrackedExpression tracked, int id, Request<Reply<V>> request, Function<V, T> valueMapper) {
    var route = new Route(tracked::locateOperands, id);
    return startQuery(tracked, route, request, valueMapper, RequestClass.CHECK, checkTimeoutNanos);
  }

  /** As {@link #sendCheck}, but does not abandon a large batch on which a reader is working. */
  CompletableFuture<QueryResult<boolean[]>> sendBatch(
      TrackedExpression tracked, int[] ids, Request<Reply<boolean[]>> request) {
    var route = new Route(tracked::locateOperands, ids.length == 0 ? 0 : ids[0]);
    boolean isLarge =
        ids.length * tracked.expression.getSegmentCount() > MAX_SMALL_BATCH_PROBE_COUNT;
    return startQuery(
        tracked,
        route,
        request,
        Function.identity(),
        ids.length == 1 ? RequestClass.CHECK : RequestClass.BATCH,
        checkTimeoutNanos,
        isLarge ? batchReplyTimeoutNanos : checkTimeoutNanos);
  }

  /** Sends identical counts and splits to the same reader, which evaluates them once. */
  <V, T> CompletableFuture<QueryResult<T>> sendCount(
      TrackedExpression tracked, Request<Reply<V>> request, Function<V, T> valueMapper) {
    String text = tracked.expression.getText();
    Route route = createRoute(SegmentRule.DEFAULT, text, text.hashCode());
    return startQuery(tracked, route, request, valueMapper, RequestClass.SCAN, scanTimeoutNanos);
  }

  /** Sends {@code request} to a random reader, preferably in the client's zone. */
  <V> CompletableFuture<QueryResult<V>> sendToAnyReader(
      TrackedExpression tracked, Request<Reply<V>> request) {
    Route route = createRoute(SegmentRule.ALL_READERS, "", ThreadLocalRandom.current().nextInt());
    return startQuery(
        tracked, route, request, Function.identity(), RequestClass.SCAN, scanTimeoutNanos);
  }

  private static Route createRoute(SegmentRule rule, String name, int id) {
    return new Route(
        placement ->
            new SegmentPlacement[] {
              new SegmentPlacement(
                  placement.topology(), rule, name, PartitionScheme.SINGLE_PARTITION)
            },
        id);
  }

  private <V, T> CompletableFuture<QueryResult<T>> startQuery(
      TrackedExpression tracked,
      Route route,
      Request<Reply<V>> request,
      Function<V, T> valueMapper,
      RequestClass requestClass,
      long timeoutNanos) {
    return startQuery(
        tracked, route, request, valueMapper, requestClass, timeoutNanos, timeoutNanos);
  }

  private <V, T> CompletableFuture<QueryResult<T>> startQuery(
      TrackedExpression tracked,
      Route route,
      Request<Reply<V>> request,
      Function<V, T> valueMapper,
      RequestClass requestClass,
      long timeoutNanos,
      long replyTimeoutNanos) {
    if (context.isClosed()) {
      throw new IllegalStateException("the client is closed");
    }
    long nowNanos = context.getNowNanos();
    var requestContext =
        new RequestContext(new Deadline(nowNanos + timeoutNanos), requestClass, clientId);
    var replyDeadline = new Deadline(nowNanos + replyTimeoutNanos);
    var query =
        new PendingQuery<>(
            this, tracked, request, valueMapper, route, requestContext, replyDeadline);
    query.start(Objects.requireNonNull(router.findEndpoint(route, Scope.ALL, List.of(), nowNanos)));
    return query;
  }
}
