package io.roost.bitmap;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/** CRC32C over memory segments. */
final class Checksums {
  private Checksums() {}

  static int computeChecksum(MemorySegment bytes) {
    var crc = new CRC32C();
    if (bytes.isNative() || bytes.heapBase().orElse(null) instanceof byte[]) {
      crc.update(bytes.asByteBuffer());
    } else {
      // Segments over other array types have no ByteBuffer view.
      crc.update(bytes.toArray(ValueLayout.JAVA_BYTE));
    }
    return (int) crc.getValue();
  }

  static void verifyChecksum(String description, MemorySegment bytes, int expected) {
    int actual = computeChecksum(bytes);
    if (actual != expected) {
      throw new CorruptDataException(
          "%s of %d bytes has checksum %08x, expected %08x"
              .formatted(description, bytes.byteSize(), actual, expected));
    }
  }
}
