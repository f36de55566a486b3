package io.roost.reader.net;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Replies that wait for a client which is still sending. Compression lets millions of them fit. */
final class ReplyBacklog {
  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final int MAX_REPLY_BYTES = 32 << 20;
  private static final int BLOCK_OVERHEAD_BYTES = 56;

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Block(byte[] compressedBytes, boolean mayHoldAnswers) {}

  private final Queue<Block> blocks = new ArrayDeque<>();
  private int retainedBytes;
  private int replyBytes;

  /** Consumes and releases {@code replies}. */
  void addReplies(ByteBuf replies, boolean mayHoldAnswers) {
    replyBytes += replies.readableBytes();
    var block = new ByteArrayOutputStream();
    try (var compressor = new DeflaterOutputStream(block)) {
      replies.readBytes(compressor, replies.readableBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      replies.release();
    }
    blocks.add(new Block(block.toByteArray(), mayHoldAnswers));
    retainedBytes += block.size() + BLOCK_OVERHEAD_BYTES;
  }

  byte[] removeReplies() {
    byte[] block = blocks.remove().compressedBytes();
    retainedBytes -= block.length + BLOCK_OVERHEAD_BYTES;
    try (var decompressor = new InflaterInputStream(new ByteArrayInputStream(block))) {
      byte[] replies = decompressor.readAllBytes();
      replyBytes -= replies.length;
      return replies;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  boolean mayStartWithAnswers() {
    return blocks.element().mayHoldAnswers();
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  boolean hasCapacity() {
    return retainedBytes < MAX_RETAINED_BYTES && replyBytes < MAX_REPLY_BYTES;
  }

  int getRetainedBytes() {
    return retainedBytes;
  }
}
