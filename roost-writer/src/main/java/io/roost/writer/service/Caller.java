package io.roost.writer.service;

import io.roost.storage.publish.LoadDroppedException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/**
 * The sender of one request. Thread-safe. The checks wait for the event loop, and throw a {@link
 * LoadDroppedException}.
 */
interface Caller {
  /**
   * Throws if the caller has closed the connection or its half of it. No guarantee depends on this,
   * because a proxy or a partition can hide a close.
   */
  void checkConnection();

  /** Throws if the caller has sent bytes after the end of the body. */
  void checkNoSurplus();

  /** Returns a future that completes once one of the checks would throw. */
  CompletableFuture<?> getInterruption();

  /** Returns this writer's end of the connection. */
  InetSocketAddress getLocalAddress();
}
