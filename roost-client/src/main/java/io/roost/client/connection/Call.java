package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;

/**
 * One attempt of a request on one reader. It ends with exactly one of {@link #onReply} and {@link
 * #onFailure}, unless it is cancelled. Callbacks run on an event loop and must not block or throw.
 */
public abstract class Call<T> {
  final ReaderConnection connection;
  final Request<T> request;
  final long deadlineNanos;

  // Only the connection's event loop uses these.
  int requestId;
  boolean isSilenceReported;
  boolean isCancelled;

  /** Creates a call that fails at {@code deadlineNanos}, a value of {@link System#nanoTime}. */
  protected Call(ReaderEndpoint endpoint, Request<T> request, long deadlineNanos) {
    this.connection = endpoint.getConnection();
    this.request = request;
    this.deadlineNanos = deadlineNanos;
  }

  /** Sends the request. Call it once, from any thread. */
  public final void start() {
    connection.scheduler.submit(this);
  }

  /** Tells the reader to abandon the request. A callback may still run concurrently. */
  public final void cancel() {
    connection.scheduler.execute(() -> connection.cancel(this));
  }

  public final ReaderEndpoint getEndpoint() {
    return connection.endpoint;
  }

  protected abstract void onReply(T reply, int memberListHash);

  protected abstract void onFailure(RoostException failure);

  /**
   * Reports that the reader does not answer pings. The call stays in flight.
   *
   * @return false to be called again if the silence continues
   */
  protected abstract boolean onSilence();

  final void decodeReply(ByteBuf payload, int memberListHash) {
    onReply(request.readReply(payload), memberListHash);
  }
}
