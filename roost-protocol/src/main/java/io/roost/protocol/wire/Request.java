package io.roost.protocol.wire;

import io.netty.buffer.ByteBuf;

/** A request whose reply decodes to {@code T}. It may be sent any number of times. */
public interface Request<T> {
  FrameType getType();

  default int getFlags() {
    return 0;
  }

  /** Returns the number of ids that the request checks. */
  default int getIdCount() {
    return 0;
  }

  void writePayload(ByteBuf output);

  /** Decodes the readable bytes of {@code payload}. The result must not refer to the buffer. */
  T readReply(ByteBuf payload);
}
