package io.roost.reader.net;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Delays the short replies of one event loop's round until several connections have been read, so
 * that the memory accesses of their checks overlap. See journal/decisions/resp-throughput.md. Only
 * the event loop uses an instance.
 */
final class FlushBatch {
  /** Bounds the delay of a reply, and with the next limit the bytes that no budget covers. */
  private static final int MAX_CONNECTION_COUNT = 32;

  static final int MAX_REPLY_BYTES = 4096;

  private final Executor eventLoop;
  private final Queue<Connection> connections = new ArrayDeque<>();
  private final Runnable endRound = this::endRound;
  private boolean isScheduled;

  FlushBatch(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    if (connections.size() == MAX_CONNECTION_COUNT) {
      flushConnections();
    } else if (!isScheduled) {
      isScheduled = true;
      // An event loop runs tasks between rounds.
      eventLoop.execute(endRound);
    }
  }

  private void endRound() {
    isScheduled = false;
    flushConnections();
  }

  private void flushConnections() {
    for (Connection connection; (connection = connections.poll()) != null; ) {
      connection.resumeProcessing();
    }
  }
}
