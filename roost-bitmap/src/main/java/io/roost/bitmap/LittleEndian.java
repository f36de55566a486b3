package io.roost.bitmap;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/** Unaligned little-endian layouts, which every stored field uses. */
final class LittleEndian {
  static final ValueLayout.OfChar U16 = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfInt U32 = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfLong U64 = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private LittleEndian() {}

  static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
  }

  static byte[] encodeInts(int... fields) {
    byte[] bytes = new byte[fields.length * Integer.BYTES];
    ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).asIntBuffer().put(fields);
    return bytes;
  }
}
