package io.roost.reader.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one request at a time with Netty's parser. It is called directly instead of from the
 * pipeline, so that idle connections need no parser and pipelined requests stay undecoded bytes.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** Fits the longest expression with every character percent-encoded. */
  private static final int MAX_LINE_BYTES = 3 * Expression.MAX_LENGTH + (8 << 10);

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_BODY_BYTES = 384 << 10;
  private static final int OWN_BYTES = 1024;

  /** Buffers that grow by doubling take up to twice the bytes that were received. */
  private static final int BUFFER_EXPANSION = 2;

  /** A header line of 5 bytes becomes up to 160 bytes of objects. */
  private static final int HEADER_EXPANSION = 32;

  private final List<Object> decoded = new ArrayList<>(2);
  private @Nullable HttpRequest head;
  private byte[] body = new byte[ReceivedRequest.PADDING_BYTES];
  private int bodyLength;
  private int consumedBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_BODY_BYTES));
  }

  /**
   * Returns the next request, or null if {@code input} ends before it does.
   *
   * @param headListener receives the request line and headers before the body is read
   * @throws RoostException {@code invalid_argument} for a malformed or oversized request
   */
  @Nullable ReceivedRequest decodeRequest(
      ChannelHandlerContext context, ByteBuf input, Consumer<HttpRequest> headListener) {
    while (true) {
      int start = input.readerIndex();
      decoded.clear();
      try {
        decode(context, input, decoded);
        consumedBytes += input.readerIndex() - start;
        for (Object part : decoded) {
          ReceivedRequest request = addPart((HttpObject) part, headListener);
          if (request != null) {
            return request;
          }
        }
      } catch (RoostException error) {
        throw error;
      } catch (Exception failure) {
        throw createMalformedError(failure);
      } finally {
        decoded.forEach(ReferenceCountUtil::release);
      }
      if (decoded.isEmpty() && input.readerIndex() == start) {
        return null;
      }
    }
  }

  int getRetainedBytes() {
    int headerBytes = Math.min(consumedBytes - bodyLength, MAX_HEADER_BYTES);
    return OWN_BYTES
        + body.length
        + BUFFER_EXPANSION * (consumedBytes - bodyLength)
        + HEADER_EXPANSION * headerBytes;
  }

  private @Nullable ReceivedRequest addPart(HttpObject part, Consumer<HttpRequest> headListener) {
    if (part.decoderResult().isFailure()) {
      throw createMalformedError(part.decoderResult().cause());
    }
    if (part instanceof HttpRequest request) {
      checkBodySize(HttpUtil.getContentLength(request, 0L));
      head = request;
      headListener.accept(request);
    }
    if (part instanceof HttpContent content && content.content().isReadable()) {
      appendBody(content.content());
    }
    if (!(part instanceof LastHttpContent)) {
      return null;
    }
    body[bodyLength] = 0;
    var request = new ReceivedRequest(requireNonNull(head), body, bodyLength);
    head = null;
    bodyLength = 0;
    consumedBytes = 0;
    return request;
  }

  private void appendBody(ByteBuf content) {
    int end = bodyLength + content.readableBytes();
    checkBodySize(end);
    if (end + ReceivedRequest.PADDING_BYTES > body.length) {
      int capacity = Math.min(BUFFER_EXPANSION * end, MAX_BODY_BYTES);
      body = Arrays.copyOf(body, capacity + ReceivedRequest.PADDING_BYTES);
    }
    content.readBytes(body, bodyLength, end - bodyLength);
    bodyLength = end;
  }

  private static void checkBodySize(long byteCount) {
    Arguments.checkRange("the body size in bytes", byteCount, 0, MAX_BODY_BYTES);
  }

  private static RoostException createMalformedError(Throwable cause) {
    return Arguments.createError(
        "Malformed HTTP request: " + Arguments.quoteValue(String.valueOf(cause.getMessage())));
  }
}
