package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/** The encoding of the ids in an input, after decompression. */
public enum InputFormat {
  TEXT(".txt"),
  CSV(".csv"),
  TSV(".tsv"),
  PARQUET(".parquet"),
  ROARING(".roaring");

  private static final String NAMES = "text, csv, tsv, parquet or roaring";

  private static final Pattern PARQUET_CODEC =
      Pattern.compile(
          "(?i)\\.(snappy|gz|gzip|zstd?|lz4(_?raw|hadoop)?|br|brotli|lzo)(?=\\.parquet$)|(?<=\\.parquet)\\.(snappy|lz4)$");

  private final String extension;

  InputFormat(String extension) {
    this.extension = extension;
  }

  /** Parses a format's name or extension. A suffix of {@code .gz} or {@code .zst} is allowed. */
  public static InputFormat parse(String text) {
    String name = Compression.removeExtension(text);
    for (InputFormat format : values()) {
      if (format.name().equalsIgnoreCase(name) || format.extension.equalsIgnoreCase("." + name)) {
        return format;
      }
    }
    throw Arguments.createError("format must be " + NAMES + ", got " + Arguments.quoteValue(text));
  }

  /** Returns {@code fileName} without its compression, Parquet codec and format extensions. */
  public static String getStem(String fileName) {
    String name = PARQUET_CODEC.matcher(Compression.removeExtension(fileName)).replaceFirst("");
    int dotIndex = name.lastIndexOf('.');
    return dotIndex < 0 ? name : name.substring(0, dotIndex);
  }

  /** Uses the extension or, for Parquet, which Athena and Hive write without one, the signature. */
  static InputFormat fromPart(SeekablePart part) {
    String fileName = part.getName();
    String name = Compression.removeExtension(fileName).toLowerCase(Locale.ROOT);
    for (InputFormat format : values()) {
      if (name.endsWith(format.extension)) {
        return format;
      }
    }
    byte[] firstBytes;
    try {
      firstBytes = part.readRange(0, (int) Math.min(part.getLength(), Signature.LENGTH));
    } catch (IOException failure) {
      throw InputErrors.describeFailure(fileName, failure);
    }
    if (Signature.PARQUET.matches(firstBytes)) {
      return PARQUET;
    }
    Signature.checkFormat(fileName, firstBytes, TEXT);
    throw Arguments.createError(
        fileName + ": the extension gives no format; pass --format " + NAMES);
  }
}
