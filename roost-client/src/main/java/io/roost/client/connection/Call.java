package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.netty.util.internal.DefaultPriorityQueue;
import io.netty.util.internal.PriorityQueueNode;
import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** One request on one connection. */
final class Call<T>
    implements Endpoint.Cancellable, ConnectionScheduler.Submission, PriorityQueueNode {
  final ReaderConnection connection;
  final Request<T> request;
  final RequestContext context;
  final CallListener<T> listener;
  final long deadlineNanos;

  // Only the connection's event loop uses these.
  int requestId;
  long startNanos;
  CheckWindow.State windowState = CheckWindow.State.ABSENT;
  boolean isCancelled;
  boolean isStallReported;

  // The links of PendingCalls.
  @Nullable Call<?> olderUnreported;
  @Nullable Call<?> newerUnreported;
  private int deadlineIndex = INDEX_NOT_IN_QUEUE;

  Call(
      ReaderConnection connection,
      Request<T> request,
      RequestContext context,
      CallListener<T> listener) {
    this.connection = connection;
    this.request = request;
    this.context = context;
    this.listener = listener;
    this.deadlineNanos = context.deadline().nanos();
  }

  /** Returns whether the reader has yet to answer or acknowledge this check, which it was sent. */
  boolean isUnacknowledged() {
    return windowState == CheckWindow.State.SENT;
  }

  @Override
  public int priorityQueueIndex(DefaultPriorityQueue<?> queue) {
    return deadlineIndex;
  }

  @Override
  public void priorityQueueIndex(DefaultPriorityQueue<?> queue, int index) {
    deadlineIndex = index;
  }

  @Override
  public void send(long nowNanos) {
    if (isCancelled) {
      return;
    }
    if (context.deadline().isExpired(nowNanos)) {
      listener.onFailure(
          connection.createError(
              "was not sent the request, whose timeout expired in the client's send queue"));
    } else {
      connection.send(this, nowNanos);
    }
  }

  @Override
  public void failAsClosed() {
    listener.onFailure(connection.createClosedError());
  }

  @Override
  public void cancel() {
    connection.scheduler.execute(() -> connection.cancel(this));
  }

  void decodeReply(ByteBuf payload, int epoch) {
    listener.onReply(request.readReply(payload), epoch);
  }
}
