package io.roost.cli.options;

import io.roost.protocol.Arguments;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of size options. */
public final class Sizes {
  private static final Pattern SIZE = Pattern.compile("(?i)([0-9]{1,7})([MG])(?:iB?)?");

  private Sizes() {}

  /** Returns the bytes of a size such as {@code 512MiB}, or {@code 4Gi} as Kubernetes writes it. */
  public static long parseSize(String option, String text) {
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          option
              + " must be a whole number of MiB or GiB, such as 512MiB or 4Gi, got "
              + Arguments.quoteValue(text));
    }
    return Long.parseLong(matcher.group(1)) << (matcher.group(2).equalsIgnoreCase("G") ? 30 : 20);
  }
}
