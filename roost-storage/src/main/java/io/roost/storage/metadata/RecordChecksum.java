package io.roost.storage.metadata;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Verifies a metadata record of any kind and format version, for a caller that only copies it. */
public final class RecordChecksum {
  private RecordChecksum() {}

  /** Returns {@code bytes}, or fails with {@code corrupt_data}. */
  public static byte[] verify(String key, byte[] bytes) {
    int bodyLength = Math.max(0, bytes.length - Integer.BYTES);
    int checksum = RecordEncoder.computeChecksum(bytes, bodyLength);
    if (bodyLength == 0
        || checksum != ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bodyLength)) {
      throw RecordDecoder.createCorruptionError(
          key, "its first %d bytes have CRC32C %08x".formatted(bodyLength, checksum));
    }
    return bytes;
  }
}
