package io.roost.writer.input;

import io.roost.protocol.Arguments;

/** How a field of a CSV or TSV row contains a delimiter, a quote or a line break. */
public enum Quoting {
  /** RFC 4180: the field is in double quotes, and a quote within it is doubled. */
  STANDARD,
  /** The field may be in double quotes, and a backslash escapes the next character. */
  BACKSLASH,
  /** Quotes and backslashes are ordinary characters. */
  NONE,
  /** Quotes are ordinary characters, and a backslash escapes the next character. */
  ESCAPED;

  boolean hasQuotes() {
    return this == STANDARD || this == BACKSLASH;
  }

  boolean hasEscapes() {
    return this == BACKSLASH || this == ESCAPED;
  }

  static Quoting parse(String text) {
    for (Quoting quoting : values()) {
      if (quoting.name().equalsIgnoreCase(text)) {
        return quoting;
      }
    }
    throw Arguments.createError(
        "quoting must be standard, backslash, none or escaped, got " + Arguments.quoteValue(text));
  }
}
