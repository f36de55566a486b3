package io.roost.reader.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** An {@link SslHandler} that reports the input that it and its engine retain between reads. */
final class TlsHandler extends SslHandler {
  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;

  /** The engine keeps a handshake message in its transcript, and parsed. */
  private static final int HANDSHAKE_EXPANSION = 2;

  private int retainedBytes;
  private int missingRecordBytes;

  /** Ciphertext that has led neither to plaintext nor to the end of the handshake. */
  private int pendingBytes;

  TlsHandler(SSLEngine engine) {
    super(engine);
    var _ = handshakeFuture().addListener(_ -> resetRetainedBytes());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    pendingBytes += ((ByteBuf) message).readableBytes();
    super.channelRead(context, message);
    if (context.isRemoved()) {
      return;
    }
    ByteBuf partial = internalBuffer();
    int partialRecordBytes = partial.readableBytes();
    pendingBytes = Math.max(pendingBytes, partialRecordBytes);
    retainedBytes = HANDSHAKE_EXPANSION * (pendingBytes - partialRecordBytes);
    missingRecordBytes = 0;
    if (partialRecordBytes > 0) {
      partial.discardReadBytes();
      int bodyBytes =
          partialRecordBytes < RECORD_HEADER_BYTES
              ? 0
              : partial.getUnsignedShort(RECORD_LENGTH_OFFSET);
      missingRecordBytes = Math.max(0, RECORD_HEADER_BYTES + bodyBytes - partialRecordBytes);
      // A few bytes would otherwise pin a buffer of up to 64 KiB.
      partial.capacity(partialRecordBytes);
      retainedBytes += partialRecordBytes + partial.maxFastWritableBytes();
    }
  }

  /** Call this when the handler has produced plaintext or has left the pipeline. */
  void resetRetainedBytes() {
    pendingBytes = 0;
    retainedBytes = 0;
    missingRecordBytes = 0;
  }

  int getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the bytes that complete the partial record, or 0 if there is none. */
  int getMissingRecordBytes() {
    return missingRecordBytes;
  }
}
