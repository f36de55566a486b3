package io.roost.writer.input;

import io.roost.protocol.Arguments;

/** How a field of a CSV or TSV row contains a delimiter, a quote or a line break. */
public enum Quoting {
  /** RFC 4180: the field is in double quotes, and a quote within it is doubled. */
  STANDARD,
  /** Reads MySQL's rows with or without {@code ENCLOSED BY}. No option selects it. */
  QUOTED_OR_ESCAPED,
  /** Quotes and backslashes are ordinary characters. */
  NONE,
  /** Quotes are ordinary characters, and a backslash escapes the next character. */
  ESCAPED,
  /**
   * The field is in double quotes, and a backslash within them escapes the next character. Spark
   * does not escape a backslash in an unquoted field.
   */
  BACKSLASH;

  boolean hasQuotes() {
    return this != NONE && this != ESCAPED;
  }

  boolean hasEscapes() {
    return this == BACKSLASH || hasUnquotedEscapes();
  }

  boolean hasUnquotedEscapes() {
    return this == QUOTED_OR_ESCAPED || this == ESCAPED;
  }

  static Quoting parse(String text) {
    for (Quoting quoting : values()) {
      if (quoting != QUOTED_OR_ESCAPED && quoting.name().equalsIgnoreCase(text)) {
        return quoting;
      }
    }
    throw Arguments.createError(
        "quoting must be standard, backslash, none or escaped, got " + Arguments.quoteValue(text));
  }
}
