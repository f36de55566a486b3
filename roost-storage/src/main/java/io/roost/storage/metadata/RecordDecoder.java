package io.roost.storage.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;

/** Reads the fields of a record that {@link RecordEncoder} wrote, after verifying its checksum. */
final class RecordDecoder {
  private static final int MIN_LENGTH = 2 * Integer.BYTES + 1;

  private final ByteBuffer buffer;
  private long formatVersion;

  private RecordDecoder(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /**
   * Verifies {@code bytes} and passes their fields to {@code parser}, which reports an invalid
   * field with an {@link IllegalArgumentException}.
   *
   * @throws RoostException {@code corrupt_data} for a damaged record, and {@code internal} for an
   *     intact one in another format version, which no caller may overwrite as if it were damaged
   */
  static <T> T decode(Format format, String key, byte[] bytes, Function<RecordDecoder, T> parser) {
    if (bytes.length < MIN_LENGTH) {
      throw createCorruptionError(key, "the length is only " + bytes.length + " bytes");
    }
    int bodyLength = bytes.length - Integer.BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    try {
      checkField(
          "checksum", RecordEncoder.computeChecksum(bytes, bodyLength), buffer.getInt(bodyLength));
      RecordDecoder decoder = new RecordDecoder(buffer.limit(bodyLength));
      checkField("magic number", decoder.readInt(), format.getMagic());
      long formatVersion = decoder.readVarint();
      if (formatVersion < Format.VERSION || formatVersion > format.getMaxVersion()) {
        throw new RoostException(
            ErrorCode.INTERNAL,
            "%s has format version %d, but this release reads only versions 1 to %d"
                .formatted(key, formatVersion, format.getMaxVersion()));
      }
      decoder.formatVersion = formatVersion;
      T value = parser.apply(decoder);
      checkField("count of trailing bytes", buffer.remaining(), 0);
      return value;
    } catch (IllegalArgumentException invalid) {
      throw createCorruptionError(key, String.valueOf(invalid.getMessage()));
    } catch (BufferUnderflowException _) {
      throw createCorruptionError(key, "a field extends past byte " + bodyLength);
    }
  }

  static <T> void checkField(String name, T actual, T expected) {
    if (!actual.equals(expected)) {
      throw new IllegalArgumentException(
          "the " + name + " is " + actual + ", expected " + expected);
    }
  }

  static RoostException createCorruptionError(String key, String reason) {
    return new RoostException(ErrorCode.CORRUPT_DATA, key + " is corrupt: " + reason);
  }

  long getFormatVersion() {
    return formatVersion;
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  boolean readBoolean() {
    return readVarint(1) == 1;
  }

  int readInt() {
    return buffer.getInt();
  }

  long readLong() {
    return buffer.getLong();
  }

  /** Reads a non-negative value of up to 63 bits. */
  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      byte element = buffer.get();
      value |= (element & 0x7FL) << shift;
      if (element >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a varint exceeds 63 bits at byte " + buffer.position());
  }

  int readVarint(int maximum) {
    long value = readVarint();
    if (value > maximum) {
      throw new IllegalArgumentException(
          "the value " + value + " before byte " + buffer.position() + " exceeds " + maximum);
    }
    return (int) value;
  }

  /** Reads the number of following elements, each of which takes at least one byte. */
  int readCount() {
    return readVarint(buffer.remaining());
  }

  int[] readIds(int maxCount) {
    int[] ids = new int[readVarint(maxCount)];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = (i == 0 ? 0 : ids[i - 1]) + (int) readVarint();
    }
    return ids;
  }

  String readString() {
    return new String(readBytes(), UTF_8);
  }

  byte[] readBytes() {
    byte[] value = new byte[readCount()];
    buffer.get(value);
    return value;
  }
}
