package io.roost.reader.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.Arrays;

/**
 * A complete HTTP request.
 *
 * @param paddedBody the body, a zero byte and at least {@link #PADDING_BYTES} - 1 others. It is
 *     valid until the event loop decodes another request.
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ReceivedRequest(HttpRequest head, byte[] paddedBody, int bodyLength) {
  static final int PADDING_BYTES = Long.BYTES;

  byte[] copyBody() {
    return Arrays.copyOf(paddedBody, bodyLength);
  }
}
