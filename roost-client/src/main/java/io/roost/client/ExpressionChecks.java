package io.roost.client;

import io.roost.client.connection.CheckSource;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.client.rpc.Router.Route;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Requests;

/** What a connection needs to send, answer and retry the single checks of one expression. */
record ExpressionChecks(QueryDispatcher dispatcher, TrackedExpression tracked)
    implements CheckSource<QueryResult<Boolean>> {
  @Override
  public int getSegmentCount() {
    return tracked.segmentCount;
  }

  @Override
  public Query createQuery() {
    return tracked.createCheckQuery();
  }

  @Override
  public RequestContext createContext(long deadlineNanos) {
    return dispatcher.createContext(RequestClass.CHECK, deadlineNanos);
  }

  @Override
  public Results<QueryResult<Boolean>> convertReply(Reply<?> reply, Endpoint reader, int epoch) {
    dispatcher.recordReply(tracked, reply, reader, epoch);
    return new Results<>(
        new QueryResult<>(tracked.expression, reply, false),
        new QueryResult<>(tracked.expression, reply, true));
  }

  @Override
  public void recordAnswers(int count) {
    dispatcher.context.recordReplies(RequestClass.CHECK, count);
  }

  @Override
  public boolean hasHedgeToken() {
    return dispatcher.context.hasHedgeToken(RequestClass.CHECK);
  }

  @Override
  public HedgedCall<Reply<boolean[]>, QueryResult<Boolean>> createCall(int id, long deadlineNanos) {
    RequestContext context = createContext(deadlineNanos);
    return new PendingQuery<>(
        dispatcher,
        tracked,
        Requests.createContains(createQuery(), id),
        members -> members[0],
        new Route(tracked::locateOperands, id),
        context,
        context.deadline());
  }
}
