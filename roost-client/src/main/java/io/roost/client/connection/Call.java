package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Request;

/** One request on one connection. */
final class Call<T> implements Endpoint.Cancellable, ConnectionScheduler.Submission {
  final ReaderConnection connection;
  final Request<T> request;
  final RequestContext context;
  final CallListener<T> listener;

  // Only the connection's event loop uses these.
  int requestId;
  long sentNanos;
  boolean isUnacknowledged;
  boolean isUnresponsiveReported;
  boolean isCancelled;

  Call(
      ReaderConnection connection,
      Request<T> request,
      RequestContext context,
      CallListener<T> listener) {
    this.connection = connection;
    this.request = request;
    this.context = context;
    this.listener = listener;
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
