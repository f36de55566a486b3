package io.roost.faults.load;

import io.roost.client.QueryResult;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Queries through the Java client. */
record JavaTransport(RoostClient client) implements Transport {
  @Override
  public QueryEvent.Protocol getProtocol() {
    return QueryEvent.Protocol.JAVA_CLIENT;
  }

  @Override
  public CompletableFuture<Response> sendQuery(Query query) {
    try {
      return startQuery(query);
    } catch (RoostException error) {
      // The client parses the expression before it returns a future.
      return CompletableFuture.completedFuture(Transport.convertError(error));
    }
  }

  private CompletableFuture<Response> startQuery(Query query) {
    String expression = query.formatExpression();
    var range = new IdRange(query.from(), query.to());
    return switch (query.kind()) {
      case CHECK ->
          convertResult(
              query, client.containsAsync(expression, query.from()), JavaTransport::digestFlags);
      case BATCH ->
          convertResult(
              query,
              client.containsEachAsync(expression, query.getIds()),
              JavaTransport::digestFlags);
      case COUNT -> convertResult(query, client.countAsync(expression, range), Long::longValue);
      case EXPLAIN, SPLIT ->
          throw new IllegalArgumentException("Only HTTP carries query kind " + query.kind());
      case PAGES, SLOW_PAGES, TEXT_EXPORT, ROARING_EXPORT ->
          Transport.callAsync(() ->
              createResponse(
                  query, client.iterateMembers(expression, range), JavaTransport::digestIds));
    };
  }

  private static <T> CompletableFuture<Response> convertResult(
      Query query, CompletableFuture<QueryResult<T>> future, ToLongFunction<T> answerFunction) {
    return future
        .thenApply(result -> createResponse(query, result, answerFunction))
        .exceptionally(Transport::convertError);
  }

  private static <T> Response createResponse(
      Query query, QueryResult<T> result, ToLongFunction<T> answerFunction) {
    return Response.ofSuccess(
        query.collectVersions(result::getVersion), answerFunction.applyAsLong(result.getValue()));
  }

  private static long digestFlags(boolean... flags) {
    long digest = 0;
    for (boolean isMember : flags) {
      digest = Oracle.updateDigest(digest, isMember ? 1 : 0);
    }
    return digest;
  }

  private static long digestIds(ResultIterator ids) {
    try (ids) {
      long digest = 0;
      while (ids.hasNext()) {
        digest = Oracle.updateDigest(digest, ids.nextLong());
      }
      return digest;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
