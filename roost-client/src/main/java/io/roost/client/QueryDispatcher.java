package io.roost.client;

import io.roost.client.BatchSplitter.Part;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.client.connection.SingleCheck;
import io.roost.client.rpc.CallContext;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.client.rpc.Router.Route;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts queries, and holds the routing and retry state that they share. Thread-safe. */
final class QueryDispatcher {
  /**
   * A batch with more ids times operands may need more store reads than fit in a check's timeout.
   */
  private static final int MAX_SMALL_BATCH_PROBE_COUNT = 1000;

  final Router router;
  final CallContext context;
  final long checkTimeoutNanos;
  private final BatchSplitter splitter;
  private final long batchReplyTimeoutNanos;
  private final long scanTimeoutNanos;
  private final int clientId = ThreadLocalRandom.current().nextInt(1, RequestContext.RETRY_CLIENT);

  QueryDispatcher(Router router, RoostClientBuilder settings) {
    this.router = router;
    this.splitter = new BatchSplitter(router);
    this.checkTimeoutNanos = settings.checkTimeout.toNanos();
    this.batchReplyTimeoutNanos = settings.batchReplyTimeout.toNanos();
    this.scanTimeoutNanos = settings.scanTimeout.toNanos();
    this.context = new CallContext(settings.attemptListener, checkTimeoutNanos);
  }

  /** Queues a check for a reader that holds the most operands for {@code id}. */
  CompletableFuture<QueryResult<Boolean>> sendCheck(TrackedExpression tracked, int id) {
    long nowNanos = getStartNanos();
    var check = new SingleCheck<>(tracked.getChecks(this), id, nowNanos + checkTimeoutNanos);
    var reader =
        (ReaderEndpoint)
            router.selectFirstEndpoint(new Route(tracked::locateOperands, id), nowNanos);
    context.attemptListener.onAttempt(reader.getAddress(), AttemptListener.Kind.FIRST);
    reader.submitCheck(check);
    return check;
  }

  /** Sends {@code request} to the reader that a check of {@code id} would go to. */
  <V, T> CompletableFuture<QueryResult<T>> sendToReplica(
      TrackedExpression tracked, int id, Request<Reply<V>> request, Function<V, T> valueMapper) {
    var route = new Route(tracked::locateOperands, id);
    return startQuery(tracked, route, request, valueMapper, RequestClass.CHECK, checkTimeoutNanos);
  }

  /** Sends each id to its own reader. A large batch is not abandoned while a reader works on it. */
  CompletableFuture<QueryResult<boolean[]>> sendBatch(TrackedExpression tracked, int[] ids) {
    long nowNanos = getStartNanos();
    boolean isLarge = ids.length * tracked.segmentCount > MAX_SMALL_BATCH_PROBE_COUNT;
    var sender =
        new BatchSender(
            this,
            tracked,
            createContext(
                ids.length == 1 ? RequestClass.CHECK : RequestClass.BATCH,
                nowNanos + checkTimeoutNanos),
            new Deadline(nowNanos + (isLarge ? batchReplyTimeoutNanos : checkTimeoutNanos)));
    List<Part> parts = splitter.splitBatch(tracked, ids, nowNanos);
    if (parts.isEmpty()) {
      return sender.sendIds(ids, tracked.createQuery(), null);
    }
    var batch =
        new SplitBatch(
            tracked,
            parts,
            (part, query) -> sender.sendIds(part.ids(), query, part.endpoint()),
            () -> sender.sendIds(ids, tracked.createQuery(), null));
    batch.start();
    return batch;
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

  /** Sends a request that names no segment to a random reader. */
  <T> CompletableFuture<T> sendControlRequest(Request<T> request) {
    Route route = createRoute(SegmentRule.ALL_READERS, "", ThreadLocalRandom.current().nextInt());
    long nowNanos = getStartNanos();
    RequestContext requestContext = createContext(RequestClass.SCAN, nowNanos + checkTimeoutNanos);
    var call =
        new HedgedCall<T, T>(context, request, requestContext, null) {
          @Override
          protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            return router.findEndpoint(route, scope, excluded, context.getNowNanos());
          }

          @Override
          protected T convertReply(T reply, Endpoint source, int epoch) {
            return reply;
          }
        };
    call.start(router.selectFirstEndpoint(route, nowNanos));
    return call;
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
    long nowNanos = getStartNanos();
    RequestContext requestContext = createContext(requestClass, nowNanos + timeoutNanos);
    var query =
        new PendingQuery<>(
            this, tracked, request, valueMapper, route, requestContext, requestContext.deadline());
    query.start(router.selectFirstEndpoint(route, nowNanos));
    return query;
  }

  /** Records what {@code reply} reveals, or throws {@code internal} if it fits another query. */
  void recordReply(TrackedExpression tracked, Reply<?> reply, Endpoint reader, int epoch) {
    router.recordEpoch(reader, epoch);
    int expectedCount = tracked.segmentCount;
    if (reply.getSegmentCount() != expectedCount) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "reply has " + reply.getSegmentCount() + " versions, expected " + expectedCount);
    }
    tracked.recordVersions(reply);
  }

  /** Returns the present instant, or throws if no query may start. */
  private long getStartNanos() {
    if (context.isClosed()) {
      throw new IllegalStateException("the client is closed");
    }
    return context.getNowNanos();
  }

  RequestContext createContext(RequestClass requestClass, long deadlineNanos) {
    return new RequestContext(new Deadline(deadlineNanos), requestClass, clientId);
  }

  /** Sends the requests of one batch, which share its deadlines. */
  private record BatchSender(
      QueryDispatcher dispatcher,
      TrackedExpression tracked,
      RequestContext context,
      Deadline replyDeadline) {
    /** Routes hedges and retries by the first id, and so the first attempt without an endpoint. */
    CompletableFuture<QueryResult<boolean[]>> sendIds(
        int[] ids, Query query, @Nullable Endpoint endpoint) {
      var route = new Route(tracked::locateOperands, ids.length == 0 ? 0 : ids[0]);
      var request = Requests.createContains(query.withAcknowledgement(), ids);
      var call =
          new PendingQuery<>(
              dispatcher, tracked, request, Function.identity(), route, context, replyDeadline);
      call.start(
          endpoint != null
              ? endpoint
              : dispatcher.router.selectFirstEndpoint(route, dispatcher.context.getNowNanos()));
      return call;
    }
  }
}
