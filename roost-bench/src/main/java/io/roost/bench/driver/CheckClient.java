package io.roost.bench.driver;

import io.roost.bench.workload.Query;
import io.roost.client.RoostClient;
import java.util.concurrent.CompletableFuture;

/** Sends checks without blocking. Every future completes within the client's timeout. */
interface CheckClient {
  /** Sends a single check for one id, and a batch for several. */
  CompletableFuture<CheckAnswer> sendCheck(Query query, long[] ids);

  static CheckClient wrapClient(RoostClient client) {
    return (query, ids) ->
        ids.length == 1
            ? client
                .containsAsync(query.expression(), ids[0])
                .thenApply(answer -> new CheckAnswer(answer.getValue(), answer.getVersions()))
            : client
                .containsEachAsync(query.expression(), ids)
                .thenApply(answer -> new CheckAnswer(answer.getValue(), answer.getVersions()));
  }
}
