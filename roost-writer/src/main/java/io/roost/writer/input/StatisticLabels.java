package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.stream.Stream;

/** Recognises a field that starts with the name of a statistic, such as {@code Average}. */
final class StatisticLabels {
  private static final byte[][] WORDS =
      Stream.of(
              "average",
              "avg",
              "mean",
              "median",
              "min",
              "minimum",
              "max",
              "maximum",
              "distinct",
              "unique",
              "std",
              "stdev",
              "stddev",
              "variance")
          .map(word -> word.getBytes(US_ASCII))
          .toArray(byte[][]::new);

  private static final int PREFIX_LENGTH = 3;

  /** Indexed by {@link #hashPrefix}. Spares most fields the comparison with each word. */
  private static final boolean[] HAS_PREFIX = new boolean[1 << 15];

  static {
    for (byte[] word : WORDS) {
      HAS_PREFIX[hashPrefix(word, 0)] = true;
    }
  }

  private StatisticLabels() {}

  static boolean hasLabel(List<String> fields) {
    for (String field : fields) {
      byte[] bytes = field.getBytes(US_ASCII);
      if (isLabel(bytes, 0, bytes.length)) {
        return true;
      }
    }
    return false;
  }

  /** Ignores letter case, and spaces and quotes before the word. */
  static boolean isLabel(byte[] bytes, int start, int end) {
    int offset = start;
    while (offset < end && (bytes[offset] == ' ' || bytes[offset] == '"')) {
      offset++;
    }
    return end - offset >= PREFIX_LENGTH
        && HAS_PREFIX[hashPrefix(bytes, offset)]
        && startsWithAnyWord(bytes, offset, end);
  }

  private static int hashPrefix(byte[] bytes, int start) {
    return (bytes[start] & 31) << 10 | (bytes[start + 1] & 31) << 5 | (bytes[start + 2] & 31);
  }

  private static boolean startsWithAnyWord(byte[] bytes, int start, int end) {
    for (byte[] word : WORDS) {
      if (startsWithWord(bytes, start, end, word)) {
        return true;
      }
    }
    return false;
  }

  private static boolean startsWithWord(byte[] bytes, int start, int end, byte[] word) {
    int offset = start;
    for (int index = 0; index < word.length; index++, offset++) {
      if (offset == end || (bytes[offset] | 0x20) != word[index]) {
        return false;
      }
    }
    return offset == end || !(Character.isLetterOrDigit(bytes[offset]) || bytes[offset] == '_');
  }
}
