package io.roost.storage.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.zip.CRC32C;

/** Writes one metadata record: magic number, format version, fields, CRC32C. Little-endian. */
final class RecordEncoder {
  private byte[] bytes = new byte[256];
  private int length;

  RecordEncoder(Format format) {
    writeInt(format.getMagic());
    writeVarint(format.getMaxVersion());
  }

  void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  void writeInt(int value) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      writeByte(value >>> shift);
    }
  }

  void writeLong(long value) {
    writeInt((int) value);
    writeInt((int) (value >>> Integer.SIZE));
  }

  /** Writes a non-negative value as unsigned LEB128. */
  void writeVarint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative: " + value);
    }
    long remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    writeByte((int) remaining);
  }

  void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  void writeBytes(byte[] value) {
    writeVarint(value.length);
    for (byte element : value) {
      writeByte(element);
    }
  }

  /** Writes the count of the ascending unsigned {@code ids}, and the gap before each. */
  void writeIds(int[] ids) {
    writeVarint(ids.length);
    int previousId = 0;
    for (int id : ids) {
      writeVarint(Integer.toUnsignedLong(id - previousId));
      previousId = id;
    }
  }

  /** Appends the checksum and returns the record. */
  byte[] finish() {
    writeInt(computeChecksum(bytes, length));
    return Arrays.copyOf(bytes, length);
  }

  static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private void writeByte(int value) {
    if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    bytes[length++] = (byte) value;
  }
}
