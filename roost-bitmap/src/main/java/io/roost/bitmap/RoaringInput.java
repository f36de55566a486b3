package io.roost.bitmap;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads exact byte counts from a Roaring stream, and tracks the position for error messages. */
final class RoaringInput {
  private static final int STREAM_BUFFER_LENGTH = 64 << 10;

  private final InputStream input;
  private ByteBuffer buffer = LittleEndian.allocateBuffer(Chunks.BITMAP_LENGTH);
  private long position;

  RoaringInput(InputStream input) {
    this.input = new BufferedInputStream(input, STREAM_BUFFER_LENGTH);
  }

  long getPosition() {
    return position;
  }

  /** Returns the next {@code length} bytes in a little-endian buffer that the next call reuses. */
  ByteBuffer readBytes(int length) throws IOException {
    if (length > buffer.capacity()) {
      buffer = LittleEndian.allocateBuffer(length);
    }
    int readLength = input.readNBytes(buffer.array(), buffer.arrayOffset(), length);
    position += readLength;
    if (readLength < length) {
      throw createError(
          "input is truncated, expected at least %d more bytes".formatted(length - readLength));
    }
    return buffer.clear().limit(length);
  }

  int[] readInts(int count) throws IOException {
    ByteBuffer bytes = readBytes(count * Integer.BYTES);
    int[] fields = new int[count];
    bytes.asIntBuffer().get(fields);
    return fields;
  }

  void checkEnd() throws IOException {
    if (input.read() >= 0) {
      throw createError("input continues after the last container");
    }
  }

  CorruptDataException createError(String reason) {
    return new CorruptDataException("invalid Roaring bitmap at byte " + position + ": " + reason);
  }
}
