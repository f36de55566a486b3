package io.roost.reader.net;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.LinkedHashMap;

/**
 * Bounds the bytes that the connections of one event loop retain between events: partial requests,
 * requests behind a slow one, and unsent replies.
 *
 * <p>When the budget is exceeded, the connection that has made no progress for longest is closed.
 * Refusing the newest instead would let clients that stop reading lock out all others. Only the
 * event loop uses an instance.
 */
final class BufferBudget {
  private final long limitBytes;
  private final LinkedHashMap<Connection, Long> charges = new LinkedHashMap<>();
  private long usedBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Replaces the connection's charge, and evicts connections until the total fits. */
  void setCharge(Connection connection, long byteCount, boolean madeProgress) {
    if (madeProgress || byteCount == 0) {
      removeCharge(connection);
    }
    if (byteCount == 0) {
      return;
    }
    Long previous = charges.put(connection, byteCount);
    usedBytes += byteCount - (previous == null ? 0 : previous);
    while (usedBytes > limitBytes) {
      Connection stalled = charges.firstEntry().getKey();
      removeCharge(stalled);
      stalled.abort(
          new RoostException(
              ErrorCode.OVERLOADED,
              "Connection buffers exceed their budget of " + limitBytes + " bytes"));
    }
  }

  private void removeCharge(Connection connection) {
    Long previous = charges.remove(connection);
    usedBytes -= previous == null ? 0 : previous;
  }
}
