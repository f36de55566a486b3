package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.Locale;

/** The encoding of the ids in an input, after decompression. */
public enum InputFormat {
  TEXT(".txt"),
  CSV(".csv"),
  TSV(".tsv"),
  PARQUET(".parquet"),
  ROARING(".roaring");

  private static final String NAMES = "text, csv, tsv, parquet or roaring";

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

  /** Returns {@code fileName} without its compression and format extensions. */
  public static String getStem(String fileName) {
    String name = Compression.removeExtension(fileName);
    int dotIndex = name.lastIndexOf('.');
    return dotIndex < 0 ? name : name.substring(0, dotIndex);
  }

  static InputFormat fromFileName(String fileName) {
    String name = Compression.removeExtension(fileName).toLowerCase(Locale.ROOT);
    for (InputFormat format : values()) {
      if (name.endsWith(format.extension)) {
        return format;
      }
    }
    throw Arguments.createError(
        fileName + ": the extension gives no format; pass --format " + NAMES);
  }
}
