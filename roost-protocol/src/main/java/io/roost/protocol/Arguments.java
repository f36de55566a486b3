package io.roost.protocol;

import java.util.HexFormat;

/** Builds the errors for invalid user input. */
public final class Arguments {
  private static final int MAX_QUOTED_LENGTH = 200;

  private Arguments() {}

  /** Returns an {@code invalid_argument} error. */
  public static RoostException createError(String message) {
    return new RoostException(ErrorCode.INVALID_ARGUMENT, message);
  }

  /** Quotes user text for a message: truncated, and with all but printable ASCII escaped. */
  public static String quoteValue(CharSequence value) {
    var quoted = new StringBuilder("'");
    for (int i = 0; i < Math.min(value.length(), MAX_QUOTED_LENGTH); i++) {
      char character = value.charAt(i);
      if (character >= ' ' && character <= '~') {
        quoted.append(character);
      } else {
        quoted.append("\\u").append(HexFormat.of().toHexDigits(character));
      }
    }
    return quoted.append(value.length() > MAX_QUOTED_LENGTH ? "...'" : "'").toString();
  }

  /**
   * Parses a non-negative integer of ASCII digits, without a sign.
   *
   * @throws RoostException naming {@code parameter} unless the value is in {@code minimum..maximum}
   */
  public static long parseDecimal(String parameter, CharSequence text, long minimum, long maximum) {
    long value = 0;
    boolean valid = !text.isEmpty();
    for (int i = 0; valid && i < text.length(); i++) {
      int digit = text.charAt(i) - '0';
      valid = digit >= 0 && digit <= 9 && value <= (Long.MAX_VALUE - digit) / 10;
      value = value * 10 + digit;
    }
    if (!valid || value < minimum || value > maximum) {
      throw createRangeError(parameter, quoteValue(text), minimum, maximum);
    }
    return value;
  }

  /** Returns {@code value}, or throws {@code invalid_argument} if it is out of range. */
  public static long checkRange(String parameter, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createRangeError(parameter, Long.toString(value), minimum, maximum);
    }
    return value;
  }

  private static RoostException createRangeError(
      String parameter, String value, long minimum, long maximum) {
    String expected =
        minimum == maximum
            ? Long.toString(minimum)
            : "an integer from " + minimum + " to " + maximum;
    return createError(parameter + " must be " + expected + ", got " + value);
  }
}
