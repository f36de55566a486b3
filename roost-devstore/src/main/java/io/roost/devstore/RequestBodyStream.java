package io.roost.devstore;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Passes a request body from the event loop to a blocking reader, with back-pressure. */
final class RequestBodyStream extends BulkInputStream {
  private static final int MAX_BUFFERED_LENGTH = 1 << 20;

  private final Channel channel;
  private final Queue<ByteBuf> buffers = new ArrayDeque<>(2);
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private int bufferedLength;
  private long receivedLength;
  private boolean isComplete;
  private boolean isClosed;
  private boolean isNextReadCorrupt;

  RequestBodyStream(Channel channel) {
    this.channel = channel;
  }

  /** Retains {@code content} until it is read. Called on the event loop. */
  synchronized void addContent(ByteBuf content, boolean isLast) {
    receivedLength += content.readableBytes();
    isComplete = isLast;
    if (!isClosed && content.isReadable()) {
      buffers.add(content.retain());
      bufferedLength += content.readableBytes();
      updateAutoRead();
    }
    notifyAll();
    if (isLast) {
      end.complete(true);
    }
  }

  /** Fails the reader if the connection ended before the body did. */
  synchronized void closeIfIncomplete() {
    if (!isComplete) {
      close();
      end.complete(false);
    }
  }

  /** Runs {@code action} once the whole body has arrived or the connection has closed. */
  void runAfterEnd(Runnable action) {
    var _ = end.thenRun(action);
  }

  /** Inverts a random bit among the next bytes that are read. */
  synchronized void corruptNextRead() {
    isNextReadCorrupt = true;
  }

  synchronized long getReceivedLength() {
    return receivedLength;
  }

  @Override
  public synchronized int read(byte[] destination, int offset, int length) throws IOException {
    while (buffers.isEmpty()) {
      if (isClosed) {
        throw new EOFException("the request body ended after " + receivedLength + " bytes");
      }
      if (isComplete) {
        return -1;
      }
      try {
        wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    ByteBuf buffer = buffers.element();
    int count = Math.min(length, buffer.readableBytes());
    buffer.readBytes(destination, offset, count);
    if (isNextReadCorrupt && count > 0) {
      isNextReadCorrupt = false;
      int bitIndex = ThreadLocalRandom.current().nextInt(count * Byte.SIZE);
      destination[offset + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }
    if (!buffer.isReadable()) {
      buffers.remove().release();
    }
    reduceBufferedLength(count);
    return count;
  }

  /** Discards the unread and future content. */
  @Override
  public synchronized void close() {
    isClosed = true;
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    reduceBufferedLength(bufferedLength);
    notifyAll();
  }

  private void reduceBufferedLength(int count) {
    boolean wasFull = bufferedLength >= MAX_BUFFERED_LENGTH;
    bufferedLength -= count;
    if (wasFull && bufferedLength < MAX_BUFFERED_LENGTH) {
      channel.eventLoop().execute(this::updateAutoRead);
    }
  }

  private synchronized void updateAutoRead() {
    channel.config().setAutoRead(bufferedLength < MAX_BUFFERED_LENGTH);
  }
}
