package io.roost.faults.load;

import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Sends queries at a steady rate, with bounded concurrency, and writes each to the trace. */
final class QueryClient {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  /**
   * Where queries go.
   *
   * @param expectation what earlier answers in the same session imply for a query's versions
   * @param sessionId changes when those answers cease to imply anything
   */
  record Target(
      Transport transport,
      int readerIndex,
      Operand.Constraint expectation,
      LongSupplier sessionId) {}

  private final TraceWriter trace;
  private final Target target;
  private final Map<Long, AtomicLongArray> seenVersionsBySession = new HashMap<>();

  QueryClient(TraceWriter trace, Target target) {
    this.trace = trace;
    this.target = target;
  }

  /** Runs until {@code tasks} stops, then waits for the responses and closes the transport. */
  void sendQueries(
      QueryGenerator generator, double queriesPerSecond, int maxPendingCount, TaskGroup tasks)
      throws IOException, InterruptedException {
    var permits = new Semaphore(maxPendingCount);
    double dueCount = 0;
    long previousMicros = trace.getTimeMicros();
    try (var _ = target.transport()) {
      while (!tasks.awaitStop(SEND_INTERVAL)) {
        long nowMicros = trace.getTimeMicros();
        // After a stall the client catches up on at most one second of queries.
        dueCount =
            Math.min(
                queriesPerSecond + 1,
                dueCount + (nowMicros - previousMicros) / 1e6 * queriesPerSecond);
        previousMicros = nowMicros;
        for (; dueCount >= 1 && permits.tryAcquire(); dueCount--) {
          var _ = sendQuery(generator::generateQuery).thenRun(permits::release);
        }
      }
      if (!permits.tryAcquire(maxPendingCount, DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            (maxPendingCount - permits.availablePermits())
                + " queries did not complete within "
                + DRAIN_TIMEOUT);
      }
    }
  }

  /** Sends the query that {@code queryFactory} builds from this session's default operands. */
  CompletableFuture<Response> sendQuery(Function<Function<Segment, Operand>, Query> queryFactory) {
    // The start precedes the session id, so a query with an outdated session overlaps the restart.
    long startMicros = trace.getTimeMicros();
    AtomicLongArray seenVersions =
        seenVersionsBySession.computeIfAbsent(
            target.sessionId().getAsLong(), _ -> new AtomicLongArray(Segment.ALL.size()));
    Query query =
        adaptQuery(
            queryFactory.apply(segment ->
                new Operand(segment, target.expectation(), seenVersions.get(segment.index()))));
    return target
        .transport()
        .sendQuery(query)
        .thenApply(response -> {
          trace.writeQuery(
              new QueryEvent(
                  target.transport().getProtocol(),
                  target.readerIndex(),
                  startMicros,
                  trace.getTimeMicros(),
                  query,
                  response));
          for (int index = 0; index < response.versions().size(); index++) {
            Operand operand = query.operands().get(index);
            if (target.expectation() != Operand.Constraint.NONE
                && operand.constraint() != Operand.Constraint.PINNED) {
              seenVersions.accumulateAndGet(
                  operand.segment().index(), response.versions().get(index), Math::max);
            }
          }
          return response;
        });
  }

  /** {@code ROOST.COUNT} takes no id range. */
  private Query adaptQuery(Query query) {
    return query.kind() == Query.Kind.COUNT
            && target.transport().getProtocol() == QueryEvent.Protocol.RESP
        ? new Query(query.kind(), query.formula(), query.operands(), 0, Query.MAX_ID, 0)
        : query;
  }
}
