package io.roost.devstore;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The offsets from {@code start} up to but excluding {@code end}. */
record ByteRange(long start, long end) {
  private static final Pattern HEADER = Pattern.compile("bytes=(\\d{0,18})-(\\d{0,18})");

  /** Parses a Range header. Like S3, ignores a malformed one and refuses an unsatisfiable one. */
  static Optional<ByteRange> parse(String header, long objectLength) {
    Matcher matcher = HEADER.matcher(header);
    if (!matcher.matches() || header.equals("bytes=-")) {
      return Optional.empty();
    }
    long start;
    long end = objectLength;
    if (matcher.group(1).isEmpty()) {
      start = Math.max(0, objectLength - Long.parseLong(matcher.group(2)));
    } else {
      start = Long.parseLong(matcher.group(1));
      if (!matcher.group(2).isEmpty()) {
        long last = Long.parseLong(matcher.group(2));
        if (last < start) {
          return Optional.empty();
        }
        end = Math.min(end, last + 1);
      }
    }
    if (start >= end) {
      throw new S3Exception(
          416, "InvalidRange", header + " is outside the object's " + objectLength + " bytes.");
    }
    return Optional.of(new ByteRange(start, end));
  }

  long getLength() {
    return end - start;
  }
}
