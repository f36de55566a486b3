package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.regex.Pattern;

/** Interprets the text of one field. */
final class Fields {
  /** Excludes a letter followed only by digits, which is more likely a mistyped id. */
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?!\\p{L}\\d{2,}$)[\\p{L}_?$][^\\p{Cc}]*");

  private static final Pattern NULL_MARKER =
      Pattern.compile("(?i)|null|nil|none|nan|nat|na|#?n/a|<na>|\\\\N|undefined");
  private static final Pattern LITERAL = Pattern.compile("(?i)true|false|inf|infinity");
  private static final Pattern FORMATTED_NUMBER = Pattern.compile("\\d[\\d.,]*[.,Ee][\\d.,Ee+-]*");

  private Fields() {}

  /** Removes surrounding spaces and one pair of double quotes. */
  static String unquote(String field) {
    String text = trimSpaces(field);
    boolean isQuoted = text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"");
    return isQuoted ? trimSpaces(text.substring(1, text.length() - 1)) : text;
  }

  /** Also removes no-break spaces, and the byte order marks of concatenated files. */
  static String trimSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  /** Returns whether the value of a first row is a header, as opposed to a valid or invalid id. */
  static boolean isColumnName(String value) {
    return COLUMN_NAME.matcher(value).matches()
        && !NULL_MARKER.matcher(value).matches()
        && !LITERAL.matcher(value).matches();
  }

  /** Parses an unquoted value, or throws {@code invalid_argument} without a location. */
  static int parseId(String value) {
    try {
      return Ids.parseId("the id", value);
    } catch (RoostException error) {
      if (NULL_MARKER.matcher(value).matches()) {
        throw Arguments.createError("the id is null or empty: " + Arguments.quoteValue(value));
      }
      if (FORMATTED_NUMBER.matcher(value).matches()) {
        throw Arguments.createError(
            error.getMessage() + "; export ids without a fraction, exponent or separator");
      }
      throw error;
    }
  }

  private static boolean isSpace(char character) {
    return character == '\t' || character == 0xFEFF || Character.isSpaceChar(character);
  }
}
