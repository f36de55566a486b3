package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The encoding of the ids in an input, after decompression. */
public enum InputFormat {
  TEXT(".txt"),
  CSV(".csv"),
  TSV(".tsv"),
  PARQUET(".parquet"),
  ROARING(".roaring");

  private static final String NAMES = "text, csv, tsv, parquet or roaring";

  /** Only the supported codecs: in {@code customers.br.parquet}, {@code br} is not Brotli. */
  private static final Pattern PARQUET_CODEC =
      Pattern.compile(
          "(?i)\\.(snappy|gz|gzip|zstd?|lz4(_?raw|hadoop)?)(?=\\.parquet$)|(?<=\\.parquet)\\.(snappy|lz4)$");

  /** Extensions of data files that select no format, and are unlikely to end a segment name. */
  private static final Pattern GENERIC_EXTENSION =
      Pattern.compile("(?i)\\.(dat|text|tab|psv|lst|bin|pq|pqt|parq|rbm)");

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

  /**
   * Returns the name of {@code file} without its compression, Parquet codec and format extensions.
   * Throws {@code invalid_argument} if its last suffix is neither known nor in {@code
   * otherExtensions}, since a segment name may contain dots. A directory needs no extension, so it
   * keeps an unknown suffix, and is refused for a generic one.
   */
  public static String getStem(Path file, List<String> otherExtensions) {
    String fileName = file.getFileName().toString();
    String name = PARQUET_CODEC.matcher(Compression.removeExtension(fileName)).replaceFirst("");
    int dotIndex = name.lastIndexOf('.');
    if (dotIndex < 0) {
      return name;
    }
    String stem = name.substring(0, dotIndex);
    String suffix = name.substring(dotIndex);
    boolean isDirectory = Files.isDirectory(file);
    boolean isGeneric = GENERIC_EXTENSION.matcher(suffix).matches();
    if ((isGeneric && !isDirectory)
        || Stream.of(values()).anyMatch(format -> format.extension.equalsIgnoreCase(suffix))
        || otherExtensions.stream()
            .anyMatch(
                other -> suffix.equalsIgnoreCase(other) || suffix.equalsIgnoreCase("." + other))) {
      return stem;
    }
    if (!isDirectory) {
      // Renaming would not help a zip archive or another unsupported format.
      Signature.checkFormat(file.toString(), readFirstBytes(InputResolver.openFile(file)), PARQUET);
    } else if (!isGeneric) {
      return name;
    }
    throw Arguments.createError(
        ("the %s %s could name the segment %s or %s; pass --extension %s for the first, or rename"
                + " it to the segment's name followed by .txt, .csv, .tsv, .parquet or .roaring")
            .formatted(
                isDirectory ? "directory" : "file",
                Arguments.quoteValue(fileName),
                Arguments.quoteValue(stem),
                Arguments.quoteValue(name),
                Arguments.quoteValue(suffix)));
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
    byte[] firstBytes = readFirstBytes(part);
    if (Signature.PARQUET.matches(firstBytes)) {
      return PARQUET;
    }
    Signature.checkFormat(fileName, firstBytes, TEXT);
    throw Arguments.createError(
        fileName + ": the extension gives no format; pass --format " + NAMES);
  }

  private static byte[] readFirstBytes(SeekablePart part) {
    try {
      return part.readRange(0, (int) Math.min(part.getLength(), Signature.LENGTH));
    } catch (IOException failure) {
      throw InputErrors.describeFailure(part.getName(), failure);
    }
  }
}
