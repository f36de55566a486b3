package io.roost.writer.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A stream whose source produces one block at a time. Not thread-safe. */
abstract class BlockStream extends InputStream {
  private ByteBuffer block = ByteBuffer.allocate(0);

  /** Returns the next bytes. The result is empty only at the end of the stream. */
  protected abstract ByteBuffer readBlock() throws IOException;

  @Override
  public final int read() throws IOException {
    return hasRemaining() ? Byte.toUnsignedInt(block.get()) : -1;
  }

  @Override
  public final int read(byte[] destination, int offset, int length) throws IOException {
    if (length > 0 && !hasRemaining()) {
      return -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(destination, offset, count);
    return count;
  }

  private boolean hasRemaining() throws IOException {
    if (!block.hasRemaining()) {
      block = readBlock();
    }
    return block.hasRemaining();
  }
}
