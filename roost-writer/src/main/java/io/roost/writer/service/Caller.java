package io.roost.writer.service;

import io.roost.storage.publish.LoadDroppedException;
import java.util.concurrent.CompletableFuture;

/** The sender of one request. Thread-safe. The checks throw a {@link LoadDroppedException}. */
interface Caller {
  /** Returns when the request reached this machine, as {@link System#nanoTime} does. */
  long getArrivalNanos();

  /** Returns false if the caller has closed the connection or its half of it. */
  boolean isConnected();

  /** Throws unless the caller {@link #isConnected}. */
  void checkConnection();

  /** Throws if the caller has ended its TLS session, which moves the request's arrival time. */
  void checkSession();

  /**
   * Returns whether the caller receives the response, which it shows by closing the connection only
   * afterwards. Call this before the response is sent. It completes on the event loop.
   */
  CompletableFuture<Boolean> watchDelivery();
}
