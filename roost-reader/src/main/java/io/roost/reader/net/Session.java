package io.roost.reader.net;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.RoostException;

/** The protocol state of one connection. Only the connection's event loop calls it. */
public interface Session {
  /** Chooses the protocol of a new connection. */
  interface Factory {
    /** Returns a session without consuming {@code input}, which has at least one byte. */
    Session createSession(Connection connection, ByteBuf input);
  }

  /**
   * Consumes requests while {@link Connection#isWritable}. The connection offers the remaining
   * bytes again after more input, a completed request or drained output.
   *
   * @throws RoostException if the framing is broken, which ends the connection
   */
  void decode(ByteBuf input);

  /**
   * If {@code input} is the start of one incomplete request, replies to it with {@code error} and
   * consumes it. {@link #decode} then discards the rest of that request. Returns false if the
   * request cannot be refused without closing the connection.
   *
   * @throws RoostException if the framing is broken
   */
  default boolean refusePartialRequest(ByteBuf input, RoostException error) {
    return false;
  }

  /** Returns whether a connection's first {@code input} is a peer's report or probe. */
  default boolean startsWithControlMessage(ByteBuf input) {
    return false;
  }

  /** Replaces {@link #decode} on a connection over the limit, and throws {@code refusal}. */
  default void decodeOverLimit(ByteBuf input, RoostException refusal) {
    throw refusal;
  }

  /** Returns whether clients of this protocol may use a partial reply after an orderly close. */
  default boolean hasClientsThatKeepPartialReplies() {
    return false;
  }

  /** Returns whether clients of this protocol may read nothing until they have sent everything. */
  default boolean needsReplyBacklog() {
    return false;
  }

  /** Returns whether replies that have waited in a {@link ReplyBacklog} may be sent now. */
  default boolean canSendDelayedReplies() {
    return true;
  }

  /** Reports that requests wait behind replies which the client has long stopped accepting. */
  default void handleWriteStall() {}

  /** Returns whether {@link #decode} consumes requests even if the connection is not writable. */
  default boolean isRefusingBacklog() {
    return false;
  }

  /** Returns whether the next input belongs to a request that is already refused. */
  default boolean isSkippingRequest() {
    return false;
  }

  /** Answers what {@link #decode} has held back to answer with other connections' requests. */
  default void writeDeferredReplies() {}

  /** Returns whether the fleet depends on this connection, so that its backlog is never shed. */
  default boolean carriesControlMessages() {
    return false;
  }

  /** Returns whether decoding must wait for a request in flight. */
  boolean isBlocked();

  /** Returns an estimate of the heap that partial requests and queued replies occupy. */
  int getRetainedBytes();

  /** Reports why the connection is about to close, if the protocol's state allows it. */
  void writeFatalError(RoostException error);

  /** Cancels the work in flight after the connection has closed. */
  void close();
}
