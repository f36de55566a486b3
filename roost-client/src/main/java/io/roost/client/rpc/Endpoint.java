package io.roost.client.rpc;

import io.roost.protocol.HostPort;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Request;

/** One reader as its callers see it. Thread-safe; no method blocks. */
public interface Endpoint {
  /** A request in flight. */
  interface Cancellable {
    /** Tells the reader to abandon the request. A callback may still run concurrently. */
    void cancel();
  }

  HostPort getAddress();

  FailureDetector getFailureDetector();

  /** Returns an estimate of this process's requests in flight to the reader. */
  int getPendingCount();

  /** Returns whether the reader has announced that it knows CONTAINS_PART. */
  default boolean acceptsParts() {
    return false;
  }

  <R> Cancellable startCall(Request<R> request, RequestContext context, CallListener<R> listener);
}
