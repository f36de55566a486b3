package io.roost.reader.resp;

import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.version.VersionResolver;
import io.roost.reader.net.Connection;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics;
import io.roost.reader.service.RequestMetrics.Operation;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes replies in request order, although their requests run concurrently. An answer whose turn
 * comes during a store outage is replaced by the refusal that a new request would get.
 */
final class ReplyQueue {
  private static final int ENTRY_BYTES = 8;

  /** The futures and callbacks of a reply, which outlive the reservation of its work. */
  private static final int PENDING_REPLY_BYTES = 256;

  /** A reply's bytes, or the work that will produce them. */
  static final class Reply {
    byte @Nullable [] bytes;

    /** Null once complete: its result or its exception can take ten times the reply's bytes. */
    @Nullable Future<?> work;

    /** Whether the bytes state a fact about segments. */
    boolean isAnswer;

    Reply(byte @Nullable [] bytes, boolean isAnswer, @Nullable Future<?> work) {
      this.bytes = bytes;
      this.isAnswer = isAnswer;
      this.work = work;
    }

    void complete(byte[] bytes, boolean isAnswer) {
      this.bytes = bytes;
      this.isAnswer = isAnswer;
      this.work = null;
    }
  }

  private static final Reply ZERO = new Reply(RespEncoding.encodeInteger(0), true, null);
  private static final Reply ONE = new Reply(RespEncoding.encodeInteger(1), true, null);

  private final Connection connection;
  private final Runnable storeCheck;
  private final RequestMetrics metrics;
  private final VersionResolver resolver;
  private @Nullable ArrayDeque<Reply> queue;
  private int queuedBytes;

  ReplyQueue(Connection connection, ReaderServices services, Runnable storeCheck) {
    this.storeCheck = storeCheck;
    this.connection = connection;
    this.metrics = services.requestMetrics();
    this.resolver = services.resolver();
  }

  Connection getConnection() {
    return connection;
  }

  /** RESP has no deadlines, so admission applies its longest queue delays. */
  RequestContext createContext(RequestClass requestClass) {
    return new RequestContext(
        Deadline.createUnlimited(System.nanoTime()), requestClass, connection.getClientNumber());
  }

  int getSize() {
    return queue == null ? 0 : queue.size();
  }

  int getRetainedBytes() {
    return queuedBytes + ENTRY_BYTES * getSize();
  }

  void addReply(byte[] bytes) {
    addEntry(new Reply(bytes, false, null));
  }

  void addAnswer(byte[] bytes) {
    addEntry(new Reply(bytes, true, null));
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
    var reply = new Reply(null, false, work);
    addEntry(reply);
    queuedBytes += PENDING_REPLY_BYTES;
    connection.whenComplete(
        work,
        operation == Operation.SCAN
            ? Connection.NO_DEADLINE
            : new Deadline(startNanos + Connection.DEFAULT_TIMEOUT.toNanos()),
        storeCheck,
        result -> {
          metrics.recordLatency(operation, startNanos, 1);
          completeReply(reply, encoder.apply(result), true);
        },
        error -> completeReply(reply, recordError(error), !error.getCode().isRetryable()));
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

  private void completeReply(Reply reply, byte[] bytes, boolean isAnswer) {
    reply.complete(bytes, isAnswer);
    queuedBytes += bytes.length - PENDING_REPLY_BYTES;
    RoostException outage = findOutage();
    for (byte[] next; queue != null && (next = queue.getFirst().bytes) != null; ) {
      queuedBytes -= next.length;
      if (queue.removeFirst().isAnswer && outage != null) {
        next = recordError(outage);
      }
      connection.getOutput().writeBytes(next);
      if (queue.isEmpty()) {
        queue = null;
      }
    }
  }

  private @Nullable RoostException findOutage() {
    try {
      resolver.checkStoreReachable();
      return null;
    } catch (RoostException outage) {
      return outage;
    }
  }
}
