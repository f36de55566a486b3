package io.roost.client;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.protocol.Deadline;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One query of the client. What its outcome reveals is recorded before the future completes. */
final class PendingQuery<V, T> extends HedgedCall<Reply<V>, QueryResult<T>> {
  private final QueryDispatcher dispatcher;
  private final TrackedExpression tracked;
  private final Function<V, T> valueMapper;
  private final Router.Route route;
  private final Deadline replyDeadline;

  PendingQuery(
      QueryDispatcher dispatcher,
      TrackedExpression tracked,
      Request<Reply<V>> request,
      Function<V, T> valueMapper,
      Router.Route route,
      RequestContext context,
      Deadline replyDeadline) {
    super(dispatcher.context, request, context, null);
    this.dispatcher = dispatcher;
    this.tracked = tracked;
    this.valueMapper = valueMapper;
    this.route = route;
    this.replyDeadline = replyDeadline;
  }

  @Override
  protected Deadline getReplyDeadline() {
    return replyDeadline;
  }

  @Override
  protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
    return dispatcher.router.findEndpoint(route, scope, excluded, dispatcher.context.getNowNanos());
  }

  @Override
  protected QueryResult<T> convertReply(Reply<V> reply, Endpoint source, int epoch) {
    dispatcher.recordReply(tracked, reply, source, epoch);
    return new QueryResult<>(tracked.expression, reply, valueMapper.apply(reply.getValue()));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    if (failure instanceof RoostException error) {
      error.getVersions().forEach(tracked.tracker::recordDeletion);
    }
    return super.completeExceptionally(failure);
  }
}
