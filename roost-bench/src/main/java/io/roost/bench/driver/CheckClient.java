package io.roost.bench.driver;

import io.roost.bench.workload.Query;
import java.util.concurrent.CompletableFuture;

/** Sends single checks without blocking. Every future completes within the client's timeout. */
interface CheckClient {
  CompletableFuture<CheckAnswer> sendCheck(Query query, long id);
}
