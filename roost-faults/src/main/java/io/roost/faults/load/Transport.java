package io.roost.faults.load;

import io.roost.faults.model.Query;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Sends queries over one protocol. One thread calls it. */
interface Transport extends AutoCloseable {
  QueryEvent.Protocol getProtocol();

  /** Returns a future that always completes, and reports every failure as a response. */
  CompletableFuture<Response> sendQuery(Query query);

  @Override
  void close() throws IOException;

  /** Runs a blocking request on a virtual thread. */
  static CompletableFuture<Response> callAsync(Callable<Response> request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return request.call();
          } catch (RoostException error) {
            return convertError(error);
          } catch (Exception failure) {
            return Response.ofException(failure);
          }
        },
        Thread::startVirtualThread);
  }

  /** Converts a failure of one of Roost's Java libraries. */
  static Response convertError(Throwable failure) {
    RoostException error = RoostException.from(failure);
    return Response.ofError(
        Outcome.parseCode(error.getCode().name()), error.getRetryAfterMillis(), error.getMessage());
  }
}
