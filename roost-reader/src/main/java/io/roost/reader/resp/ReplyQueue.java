package io.roost.reader.resp;

import io.roost.protocol.RoostException;
import io.roost.reader.net.Connection;
import io.roost.reader.service.RequestMetrics;
import io.roost.reader.service.RequestMetrics.Operation;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes replies in request order, although their requests run concurrently. */
final class ReplyQueue {
  private static final int ENTRY_BYTES = 8;

  /** The futures and callbacks of a reply, which outlive the reservation of its work. */
  private static final int PENDING_REPLY_BYTES = 256;

  /** A reply's bytes, or the work that will produce them. */
  private static final class Reply {
    byte @Nullable [] bytes;
    final @Nullable Future<?> work;

    Reply(byte @Nullable [] bytes, @Nullable Future<?> work) {
      this.bytes = bytes;
      this.work = work;
    }
  }

  private static final Reply ZERO = new Reply(RespEncoding.encodeInteger(0), null);
  private static final Reply ONE = new Reply(RespEncoding.encodeInteger(1), null);

  private final Connection connection;
  private final RequestMetrics metrics;
  private @Nullable ArrayDeque<Reply> queue;
  private int queuedBytes;

  ReplyQueue(Connection connection, RequestMetrics metrics) {
    this.connection = connection;
    this.metrics = metrics;
  }

  int getSize() {
    return queue == null ? 0 : queue.size();
  }

  int getRetainedBytes() {
    return queuedBytes + ENTRY_BYTES * getSize();
  }

  void addReply(byte[] bytes) {
    addEntry(new Reply(bytes, null));
  }

  void addMember(boolean member) {
    addEntry(member ? ONE : ZERO);
  }

  void addError(RoostException error) {
    addReply(recordError(error));
  }

  /** Reserves the next position for the outcome of {@code work}. */
  <T> void addPendingReply(
      Operation operation, CompletableFuture<T> work, Function<T, byte[]> encoder) {
    long startNanos = System.nanoTime();
    var reply = new Reply(null, work);
    addEntry(reply);
    queuedBytes += PENDING_REPLY_BYTES;
    connection.whenComplete(
        work,
        result -> {
          metrics.recordLatency(operation, startNanos, 1);
          completeReply(reply, encoder.apply(result));
        },
        error -> completeReply(reply, recordError(error)));
  }

  void cancelAll() {
    if (queue != null) {
      for (Reply reply : queue) {
        if (reply.work != null) {
          reply.work.cancel(false);
        }
      }
    }
  }

  private byte[] recordError(RoostException error) {
    metrics.recordError(error);
    return RespEncoding.encodeError(error);
  }

  private void addEntry(Reply reply) {
    if (queue == null && reply.bytes != null) {
      connection.getOutput().writeBytes(reply.bytes);
      return;
    }
    if (queue == null) {
      queue = new ArrayDeque<>();
    }
    queue.add(reply);
    queuedBytes += reply.bytes == null ? 0 : reply.bytes.length;
  }

  private void completeReply(Reply reply, byte[] bytes) {
    reply.bytes = bytes;
    queuedBytes += bytes.length - PENDING_REPLY_BYTES;
    for (byte[] next; queue != null && (next = queue.getFirst().bytes) != null; ) {
      connection.getOutput().writeBytes(next);
      queuedBytes -= next.length;
      queue.removeFirst();
      if (queue.isEmpty()) {
        queue = null;
      }
    }
  }
}
