package io.roost.writer.service;

import io.roost.storage.publish.LoadDroppedException;
import java.util.concurrent.CompletableFuture;

/** The sender of one request. Thread-safe. The checks throw a {@link LoadDroppedException}. */
interface Caller {
  /** Returns when the request reached this machine, as {@link System#nanoTime} does. */
  long getArrivalNanos();

  /**
   * Returns false if the event loop has seen the caller close the connection or its half of it. It
   * does not block.
   */
  boolean isConnected();

  /** Returns whether the kernel gave the connection up, of which the caller may not know. */
  boolean isUnreachable();

  /** Waits for the event loop, and throws unless the caller {@link #isConnected}. */
  void checkConnection();

  /**
   * Continues the {@link KeepAlive} probes after the request's headers, except while the writer
   * waits for bytes of the body. Call this on the event loop, before the body is read.
   */
  void enableKeepAlive();

  /** Throws if the caller has ended its TLS session, which moves the request's arrival time. */
  void checkSession();

  /**
   * Returns whether the caller receives the response, which it shows by acknowledging it before it
   * closes the connection. Call this before the response is sent. It completes on the event loop.
   */
  CompletableFuture<Boolean> watchDelivery();
}
