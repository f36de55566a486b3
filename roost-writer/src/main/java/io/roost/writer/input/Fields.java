package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Interprets the text of one field. */
final class Fields {
  static final long NO_ID = -1;

  /** The delimiters that need no option. Hive's is U+0001. */
  static final String DELIMITERS = ",;\t|\u0001";

  /** Excludes a letter followed only by digits, which is more likely a mistyped id. */
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?!\\p{L}\\d{2,}$)[\\p{L}_?$][^\\p{Cc}]*");

  private static final Pattern NULL_MARKER =
      Pattern.compile("(?i)|null|nil|none|nan|nat|na|#?n/a|<na>|\\\\N|undefined");
  private static final Pattern LITERAL =
      Pattern.compile(
          "(?i)true|false|inf|infinity|guest|anonymous|(no|unknown|missing|invalid)([ _-]id)?");
  private static final Pattern ID_NAME =
      Pattern.compile("(?i:(.*[ _.-])?(u|user)?ids?)|.*\\p{Ll}I[dD]");

  private static final Pattern DECIMAL =
      Pattern.compile("\\d{1,40}(\\.\\d{1,40})?([Ee][+-]?\\d{1,3})?");
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[1-9]\\d{0,2}([.,'\\p{Z}]\\d{3}){1,6}");

  /** Exports for Excel write {@code ="007"} to keep a number as text. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("=(\"{1,2})(\\d+)\\1");

  /** A field that starts with a quote, and has no other that is neither doubled nor escaped. */
  private static final Pattern UNCLOSED_FIELD = Pattern.compile("\"(?:[^\"\\\\]++|\"\"|\\\\.?)*+");

  private Fields() {}

  /** Removes surrounding spaces and one pair of double quotes. */
  static String unquote(String field) {
    String text = trimSpaces(field);
    boolean isQuoted = text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"");
    return isQuoted ? trimSpaces(text.substring(1, text.length() - 1)) : text;
  }

  static boolean hasOpenQuote(String line) {
    return line.chars().filter(character -> character == '"').count() % 2 == 1;
  }

  /** Returns whether splitting {@code line} at every delimiter would cut a quoted field short. */
  static boolean hasUnclosedField(String line, char delimiter) {
    return Arrays.stream(line.split("\\" + delimiter, -1))
        .anyMatch(field -> UNCLOSED_FIELD.matcher(trimSpaces(field)).matches());
  }

  /** Returns the characters of {@code candidates} that occur in {@code text}. */
  static String filterContained(String text, String candidates) {
    return candidates
        .chars()
        .filter(candidate -> text.indexOf(candidate) >= 0)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /**
   * Also removes no-break spaces, and the byte order and DOS end-of-file marks of concatenated
   * files.
   */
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

  /**
   * Returns whether {@code value} is a name such as {@code id}, {@code user_id} or {@code
   * CustomerId}.
   */
  static boolean isIdName(String value) {
    return isColumnName(value) && ID_NAME.matcher(value).matches();
  }

  static boolean isId(String value) {
    return findId(value) != NO_ID;
  }

  /** Returns the id that an unquoted value states exactly, or {@link #NO_ID}. */
  static long findId(String value) {
    long id = 0;
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character < '0' || character > '9') {
        return switch (character) {
          case '.', 'e', 'E' -> findDecimalId(value);
          case '=' -> {
            Matcher formula = TEXT_FORMULA.matcher(value);
            yield formula.matches()
                ? findId(value.substring(formula.start(2), formula.end(2)))
                : NO_ID;
          }
          default -> NO_ID;
        };
      }
      id = 10 * id + (character - '0');
      if (id > Ids.MAX_ID) {
        return NO_ID;
      }
    }
    return value.isEmpty() ? NO_ID : id;
  }

  /** Returns {@code number} if it is a whole number in the range of ids, or else {@link #NO_ID}. */
  static long findId(BigDecimal number) {
    long id = number.longValue();
    return id >= 0 && id <= Ids.MAX_ID && number.compareTo(BigDecimal.valueOf(id)) == 0
        ? id
        : NO_ID;
  }

  /** Refuses {@code 1.000}, which may be 1000, and {@code 1.23E+09}, which omits digits. */
  private static long findDecimalId(String value) {
    if (!DECIMAL.matcher(value).matches() || GROUPED_NUMBER.matcher(value).matches()) {
      return NO_ID;
    }
    var number = new BigDecimal(value);
    return number.scale() < 0 ? NO_ID : findId(number);
  }

  /** Parses an unquoted value, or throws {@code invalid_argument} without a location. */
  static int parseId(String value) {
    long id = findId(value);
    if (id == NO_ID) {
      throw Arguments.createError(describeInvalidId(value));
    }
    return (int) id;
  }

  static String describeInvalidId(String value) {
    if (NULL_MARKER.matcher(value).matches()) {
      return "the id is null or empty: " + Arguments.quoteValue(value);
    }
    String problem = describeInvalidNumber(value);
    if (GROUPED_NUMBER.matcher(value).matches()) {
      return problem
          + "; the separator could mark thousands, decimals or columns, so export plain integers";
    }
    if (DECIMAL.matcher(value).matches() && new BigDecimal(value).scale() < 0) {
      return problem
          + "; the exponent omits digits, so the id may have been rounded: export plain integers";
    }
    return value.indexOf(0) < 0
        ? problem
        : problem
            + "; NUL bytes indicate binary data or UTF-16 without a byte order mark, so save it as UTF-8";
  }

  static String describeInvalidNumber(String value) {
    return "the id must be an integer from 0 to %d, got %s"
        .formatted(Ids.MAX_ID, Arguments.quoteValue(value));
  }

  /** Describes a line that was expected to have one field. */
  static String describeInvalidLine(String value) {
    String delimiters = filterContained(value, DELIMITERS);
    return delimiters.isEmpty() || value.indexOf(0) >= 0
        ? describeInvalidId(value)
        : "%s; write one id per line or, if %s separates columns, pass --delimiter and --column"
            .formatted(describeInvalidId(value), Arguments.quoteValue(delimiters.substring(0, 1)));
  }

  private static boolean isSpace(char character) {
    return character == '\t'
        || character == 0x1A
        || character == 0xFEFF
        || Character.isSpaceChar(character);
  }
}
