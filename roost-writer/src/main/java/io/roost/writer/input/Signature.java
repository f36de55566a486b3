package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.roost.protocol.Arguments;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * The first bytes of the binary formats that users pass by mistake. None starts a valid input of
 * another format.
 */
enum Signature {
  PARQUET("PAR1\\x15", "Parquet; pass --format parquet"),
  ROARING(":0\\x00\\x00", "a Roaring bitmap; pass --format roaring"),
  ROARING_64(
      "(?![:;]0).{4}\\x00{4}.{4}[:;]0",
      "a 64-bit Roaring bitmap; serialize a 32-bit bitmap in the portable format"),
  ROARING_BASE64(
      "(OjAAA|Oz[A-D].A)[A-Za-z0-9+/]{11}",
      "a Roaring bitmap in base64; decode it with `base64 -d`"),
  ZIP("PK\\x03\\x04", "a zip archive or a workbook; extract it, or save the sheet as CSV"),
  WORKBOOK("\\xD0\\xCF\\x11\\xE0", "an Excel workbook; save the sheet as CSV"),
  BZIP2("BZh[1-9]1AY&SY", "compressed with bzip2; decompress it, or use gzip or zstd"),
  XZ("\\xFD7zXZ", "compressed with xz; decompress it, or use gzip or zstd"),
  AVRO("Obj\\x01", "Avro; export Parquet or CSV"),
  ORC("ORC[\\x00-\\x08\\x0E-\\x1F]", "ORC; export Parquet or CSV");

  static final int LENGTH = 16;

  private final Pattern pattern;
  private final String description;

  Signature(String regex, String description) {
    this.pattern = Pattern.compile(regex, Pattern.DOTALL);
    this.description = description;
  }

  /** Returns the first {@link #LENGTH} bytes without consuming them. */
  static byte[] peekBytes(BufferedInputStream input) throws IOException {
    input.mark(LENGTH);
    byte[] bytes = input.readNBytes(LENGTH);
    input.reset();
    return bytes;
  }

  boolean matches(byte[] firstBytes) {
    return pattern.matcher(new String(firstBytes, ISO_8859_1)).lookingAt();
  }

  /** Throws if {@code firstBytes} belong to a known format other than {@code expected}. */
  static void checkFormat(String partName, byte[] firstBytes, InputFormat expected) {
    for (Signature signature : values()) {
      if (!signature.name().equals(expected.name()) && signature.matches(firstBytes)) {
        throw Arguments.createError(partName + ": the content is " + signature.description);
      }
    }
  }
}
