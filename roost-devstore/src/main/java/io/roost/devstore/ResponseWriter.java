package io.roost.devstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one response on the event loop. A file body goes out in paced slices, by sendfile unless
 * the connection uses TLS.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ResponseWriter {
  private static final int SLICE_LENGTH = 512 << 10;
  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private final Channel channel;
  private final S3Response response;
  private final long bytesPerSecond;
  private final LongConsumer sentBytesListener;
  private final Runnable completionListener;
  private final long bodyLength;
  private long endPosition;
  private long corruptPosition = Long.MAX_VALUE;
  private long position;
  private long startNanos;

  ResponseWriter(
      Channel channel,
      S3Response response,
      long bytesPerSecond,
      LongConsumer sentBytesListener,
      Runnable completionListener) {
    this.channel = channel;
    this.response = response;
    this.bytesPerSecond = bytesPerSecond;
    this.sentBytesListener = sentBytesListener;
    this.completionListener = completionListener;
    this.bodyLength = response.getFileBodyLength();
    this.endPosition = bodyLength;
  }

  static String formatDate(long epochMillis) {
    return HTTP_DATE.format(Instant.ofEpochMilli(epochMillis));
  }

  static long computeTransferNanos(long byteCount, long bytesPerSecond) {
    return bytesPerSecond == 0 ? 0 : (long) (byteCount * 1e9 / bytesPerSecond);
  }

  /** Starts the transfer when {@code System.nanoTime} reaches {@code startNanos}. */
  void scheduleWrite(long startNanos, @Nullable Fault fault) {
    this.startNanos = startNanos;
    if (bodyLength == 0) {
      scheduleAfterTransfer(response.text.length, this::writeText);
      return;
    }
    if (fault == Fault.CUT_BODY) {
      endPosition = ThreadLocalRandom.current().nextLong(bodyLength);
    } else if (fault == Fault.CORRUPT_BODY) {
      corruptPosition = ThreadLocalRandom.current().nextLong(bodyLength);
    }
    scheduleAfterTransfer(getSliceEnd(), this::writeSlice);
  }

  private void scheduleAfterTransfer(long byteCount, Runnable task) {
    long dueNanos = startNanos + computeTransferNanos(byteCount, bytesPerSecond);
    channel.eventLoop().schedule(task, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private long getSliceEnd() {
    return Math.min(endPosition, position + SLICE_LENGTH);
  }

  private void writeText() {
    sentBytesListener.accept(response.text.length);
    completionListener.run();
    channel.writeAndFlush(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status),
            Unpooled.wrappedBuffer(response.text),
            response.headers,
            EmptyHttpHeaders.INSTANCE));
  }

  private void writeSlice() {
    if (!channel.isActive()) {
      response.closeFiles();
      return;
    }
    if (position == 0) {
      channel.write(
          new DefaultHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status), response.headers));
    }
    long sliceEnd = getSliceEnd();
    try {
      long rangeStart = 0;
      for (S3Response.FileRange range : response.fileRanges) {
        long start = Math.max(position, rangeStart);
        long end = Math.min(sliceEnd, rangeStart + range.length());
        long fileShift = range.offset() - rangeStart;
        if (start <= corruptPosition && corruptPosition < end) {
          writeFileRegion(range.file(), start + fileShift, corruptPosition - start);
          writeCorruptByte(range.file(), corruptPosition + fileShift);
          start = corruptPosition + 1;
        }
        writeFileRegion(range.file(), start + fileShift, end - start);
        rangeStart += range.length();
      }
    } catch (IOException failure) {
      channel.pipeline().fireExceptionCaught(failure);
    }
    sentBytesListener.accept(sliceEnd - position);
    position = sliceEnd;
    if (position == bodyLength) {
      completionListener.run();
    }
    channel
        .writeAndFlush(
            position == bodyLength ? LastHttpContent.EMPTY_LAST_CONTENT : Unpooled.EMPTY_BUFFER)
        .addListener(result -> continueAfterSlice(result.isSuccess()));
  }

  private void continueAfterSlice(boolean isWritten) {
    if (isWritten && position < endPosition) {
      scheduleAfterTransfer(getSliceEnd(), this::writeSlice);
      return;
    }
    if (position < bodyLength) {
      channel.close();
    }
    response.closeFiles();
  }

  private void writeFileRegion(FileChannel file, long offset, long length) throws IOException {
    if (length <= 0) {
      return;
    }
    if (channel.pipeline().get(SslHandler.class) != null) {
      channel.write(readFileRegion(file, offset, (int) length));
    } else {
      channel.write(
          new DefaultFileRegion(file, offset, length) {
            @Override
            protected void deallocate() {
              // Later slices share the file, which the response closes.
            }
          });
    }
  }

  private ByteBuf readFileRegion(FileChannel file, long offset, int length) throws IOException {
    ByteBuf buffer = channel.alloc().directBuffer(length, length);
    try {
      while (buffer.isWritable()) {
        if (buffer.writeBytes(file, offset + buffer.writerIndex(), buffer.writableBytes()) < 0) {
          throw new EOFException("the object's file ends before offset " + (offset + length));
        }
      }
      return buffer;
    } catch (IOException failure) {
      buffer.release();
      throw failure;
    }
  }

  private void writeCorruptByte(FileChannel file, long offset) throws IOException {
    byte[] value = new byte[1];
    file.read(ByteBuffer.wrap(value), offset);
    value[0] ^= (byte) (1 << ThreadLocalRandom.current().nextInt(Byte.SIZE));
    channel.write(Unpooled.wrappedBuffer(value));
  }
}
