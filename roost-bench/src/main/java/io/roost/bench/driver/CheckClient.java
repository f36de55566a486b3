package io.roost.bench.driver;

import io.roost.bench.workload.Query;
import io.roost.client.RoostClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends checks without blocking. Every future completes within the client's timeout. */
interface CheckClient {
  /** Sends a single check for one id, and a batch for several. */
  CompletableFuture<CheckAnswer> sendCheck(Query query, long[] ids);

  static CheckClient wrapClient(RoostClient client) {
    return (query, ids) ->
        ids.length == 1
            ? convertResult(
                client.containsAsync(query.expression(), ids[0]),
                result -> new CheckAnswer(result.getValue(), result.toVersionNumbers()))
            : convertResult(
                client.containsEachAsync(query.expression(), ids),
                result -> new CheckAnswer(result.getValue(), result.toVersionNumbers()));
  }

  /** Unlike {@code thenApply}, it wraps no failure in an exception with a stack trace. */
  private static <T> CompletableFuture<CheckAnswer> convertResult(
      CompletableFuture<T> call, Function<T, CheckAnswer> converter) {
    var answer = new CompletableFuture<CheckAnswer>();
    var _ =
        call.handle((result, failure) ->
            failure == null
                ? answer.complete(converter.apply(result))
                : answer.completeExceptionally(failure));
    return answer;
  }
}
