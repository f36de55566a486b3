package io.roost.writer.input;

import io.roost.protocol.Arguments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to split text, CSV and TSV. A null value is inferred from each part, and a part that leaves
 * it ambiguous is refused.
 *
 * @param hasHeader whether the first row of every part is a header
 * @param skipLineCount the number of lines to discard at the start of every part
 * @param hasNoTotals whether a row that looks like a total is data
 */
public record TextOptions(
    @Nullable Boolean hasHeader,
    @Nullable Character delimiter,
    @Nullable Quoting quoting,
    long skipLineCount,
    boolean hasNoTotals) {
  public static final TextOptions DEFAULT = new TextOptions(null, null, null, 0);

  public TextOptions {
    Arguments.checkRange("the number of lines to skip", skipLineCount, 0, Integer.MAX_VALUE);
    if (delimiter != null
        && !delimiter.toString().matches("[\\x01-\\x7F&&[^\\p{Alnum}\"\\\\\r\n]]")) {
      throw Arguments.createError(
          "delimiter must be ASCII and not a letter, digit, quote, backslash or line break, got "
              + Arguments.quoteValue(delimiter.toString()));
    }
  }

  public TextOptions(
      @Nullable Boolean hasHeader,
      @Nullable Character delimiter,
      @Nullable Quoting quoting,
      long skipLineCount) {
    this(hasHeader, delimiter, quoting, skipLineCount, false);
  }

  public TextOptions withNoTotals(boolean hasNoTotals) {
    return new TextOptions(hasHeader, delimiter, quoting, skipLineCount, hasNoTotals);
  }

  public static TextOptions parse(
      @Nullable Boolean hasHeader,
      @Nullable String delimiter,
      @Nullable String quoting,
      long skipLineCount) {
    return new TextOptions(
        hasHeader,
        delimiter == null ? null : parseDelimiter(delimiter),
        quoting == null ? null : Quoting.parse(quoting),
        skipLineCount);
  }

  /** Returns the conventions that a row may follow, the most common first. */
  List<Quoting> listQuotings() {
    return quoting == null ? List.of(Quoting.values()) : List.of(quoting);
  }

  /** Returns the conventions under which the whole table must be invalid or have the same ids. */
  List<Quoting> listAlternativeQuotings() {
    // MySQL's ENCLOSED BY shares the option with Spark, but also has escapes outside quotes.
    return quoting == null
        ? listQuotings()
        : quoting == Quoting.BACKSLASH ? List.of(Quoting.QUOTED_OR_ESCAPED) : List.of();
  }

  private static char parseDelimiter(String text) {
    if (text.length() == 1) {
      return text.charAt(0);
    }
    if (text.equalsIgnoreCase("tab") || text.equals("\\t")) {
      return '\t';
    }
    if (text.matches("\\\\(x|u00)\\p{XDigit}{2}")) {
      return (char) Integer.parseInt(text.substring(2), 16);
    }
    throw Arguments.createError(
        "delimiter must be one character, 'tab' or a code such as '\\x01', got "
            + Arguments.quoteValue(text));
  }
}
