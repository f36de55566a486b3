package io.roost.reader.net;

import static java.util.Objects.requireNonNullElse;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the bytes that the connections of one event loop retain between events: partial requests,
 * partial TLS records and handshake messages, requests behind a slow one, and unsent replies.
 *
 * <p>When the budget is exceeded, it evicts the connection that has made no progress for longest,
 * among those that hold more than an equal share. Refusing the newest instead would let clients
 * that stop reading lock out all others. Only the event loop uses an instance.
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
    putCharge(connection, byteCount);
    while (usedBytes > limitBytes) {
      Connection victim = selectVictim();
      long remainingBytes = victim.getRetainedBytes();
      // The charge is too high if the connection has completed its request and awaits FlushBatch.
      if (removeCharge(victim) <= remainingBytes) {
        remainingBytes =
            victim.evict(
                new RoostException(
                    ErrorCode.OVERLOADED,
                    "Connection buffers exceed their budget of " + limitBytes + " bytes"));
      }
      if (remainingBytes > 0) {
        putCharge(victim, remainingBytes);
      }
    }
  }

  private Connection selectVictim() {
    long shareBytes = limitBytes / charges.size();
    for (Map.Entry<Connection, Long> charge : charges.entrySet()) {
      if (charge.getValue() > shareBytes) {
        return charge.getKey();
      }
    }
    throw new IllegalStateException("usedBytes=" + usedBytes + " is not the sum of the charges");
  }

  private void putCharge(Connection connection, long byteCount) {
    usedBytes += byteCount - requireNonNullElse(charges.put(connection, byteCount), 0L);
  }

  private long removeCharge(Connection connection) {
    long byteCount = requireNonNullElse(charges.remove(connection), 0L);
    usedBytes -= byteCount;
    return byteCount;
  }
}
