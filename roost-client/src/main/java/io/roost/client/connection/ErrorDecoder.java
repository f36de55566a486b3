package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Requests;
import org.jspecify.annotations.Nullable;

/** Decodes the errors of one connection. Equal refusals in a row share one exception. */
final class ErrorDecoder {
  private ByteBuf lastPayload = Unpooled.EMPTY_BUFFER;
  private @Nullable RoostException lastRefusal;

  RoostException decodeError(ByteBuf payload) {
    if (lastRefusal != null && ByteBufUtil.equals(payload, lastPayload)) {
      return lastRefusal;
    }
    byte[] bytes = ByteBufUtil.getBytes(payload);
    RoostException error = Requests.readError(payload);
    lastPayload = Unpooled.wrappedBuffer(bytes);
    lastRefusal = error.getCode().isRetryable() ? error : null;
    return error;
  }
}
