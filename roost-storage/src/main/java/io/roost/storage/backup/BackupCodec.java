package io.roost.storage.backup;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * The envelope of a backup's metadata: a format version, the fields and their SHA-256. A decoder
 * ignores fields after those that it knows.
 */
final class BackupCodec {
  static final int FORMAT_VERSION = 1;
  private static final int DIGEST_LENGTH = 32;

  interface FieldWriter {
    void writeFields(DataOutputStream output) throws IOException;
  }

  interface FieldReader<T> {
    T readFields(DataInputStream input) throws IOException;
  }

  private BackupCodec() {}

  static byte[] encode(FieldWriter writer) {
    var bytes = new ByteArrayOutputStream();
    MessageDigest digest = createDigest();
    try (var output = new DataOutputStream(new DigestOutputStream(bytes, digest))) {
      output.writeInt(FORMAT_VERSION);
      writer.writeFields(output);
      output.write(digest.digest());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  static <T> T decode(String key, byte[] bytes, FieldReader<T> reader) {
    int bodyLength = Math.max(0, bytes.length - DIGEST_LENGTH);
    MessageDigest digest = createDigest();
    digest.update(bytes, 0, bodyLength);
    if (!Arrays.equals(digest.digest(), Arrays.copyOfRange(bytes, bodyLength, bytes.length))) {
      throw createCorruptionError(key, bytes);
    }
    try (var input = new DataInputStream(new ByteArrayInputStream(bytes, 0, bodyLength))) {
      int formatVersion = input.readInt();
      if (formatVersion != FORMAT_VERSION) {
        throw new RoostException(
            ErrorCode.INTERNAL,
            "%s has format version %d, but this release reads only version %d"
                .formatted(key, formatVersion, FORMAT_VERSION));
      }
      return reader.readFields(input);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static RoostException createCorruptionError(String key, byte[] bytes) {
    return new RoostException(
        ErrorCode.CORRUPT_DATA,
        "the backup's %s is corrupt: its %d bytes have the hash %s"
            .formatted(key, bytes.length, computeHash(bytes)));
  }

  /** Returns the first 128 bits of the SHA-256 in hexadecimal. */
  static String computeHash(byte[] bytes) {
    return HexFormat.of().formatHex(createDigest().digest(bytes), 0, DIGEST_LENGTH / 2);
  }

  static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static byte[] readBytes(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }

  static <T> List<T> readList(DataInputStream input, FieldReader<T> reader) throws IOException {
    List<T> items = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      items.add(reader.readFields(input));
    }
    return List.copyOf(items);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("the Java runtime lacks SHA-256", missing);
    }
  }
}
