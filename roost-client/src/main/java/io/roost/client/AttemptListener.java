package io.roost.client;

import io.roost.protocol.HostPort;

/** Observes the requests that a client sends for its queries, such as for metrics. */
@FunctionalInterface
public interface AttemptListener {
  /** Why a request is sent. */
  enum Kind {
    FIRST,
    /** An earlier attempt of the query is slow. */
    HEDGE,
    /** An earlier attempt of the query has failed. */
    RETRY
  }

  /** Called concurrently, on callers' threads and I/O threads. It must not block or throw. */
  void onAttempt(HostPort reader, Kind kind);
}
