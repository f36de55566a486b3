package io.roost.storage.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A bounded pool that reuses the most recently released connection first. Thread-safe. */
final class HttpConnectionPool implements AutoCloseable {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private record IdleConnection(HttpConnection connection, long releaseNanos) {}

  private final Semaphore permits;
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();
  private boolean isClosed;

  HttpConnectionPool(int maxConnections) {
    permits = new Semaphore(maxConnections, true);
  }

  /** Returns an idle connection or an unconnected one. The caller must release it exactly once. */
  HttpConnection acquireConnection(Duration timeout) throws IOException {
    try {
      if (!permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("no connection was free for " + timeout.toMillis() + " ms");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a connection");
    }
    try {
      synchronized (this) {
        if (isClosed) {
          throw new IOException("the store client is closed");
        }
        closeConnectionsIdleSince(System.nanoTime() - IDLE_TIMEOUT_NANOS);
        if (!idleConnections.isEmpty()) {
          return idleConnections.removeLast().connection();
        }
      }
      return new HttpConnection();
    } catch (IOException failure) {
      permits.release();
      throw failure;
    }
  }

  void releaseConnection(HttpConnection connection, boolean isReusable) {
    if (!isReusable || !tryAddIdleConnection(connection)) {
      connection.close();
    }
    permits.release();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    idleConnections.forEach(idle -> idle.connection().close());
    idleConnections.clear();
  }

  private synchronized boolean tryAddIdleConnection(HttpConnection connection) {
    return !isClosed && idleConnections.add(new IdleConnection(connection, System.nanoTime()));
  }

  /** Closes the idle connections that were released at or before {@code nanoTime}. */
  synchronized void closeConnectionsIdleSince(long nanoTime) {
    while (!idleConnections.isEmpty()
        && nanoTime - idleConnections.getFirst().releaseNanos() >= 0) {
      idleConnections.removeFirst().connection().close();
    }
  }
}
