package io.roost.bench.report;

import io.roost.protocol.Arguments;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Seconds {@code startSecond..endSecond - 1} of a run, which the report summarizes in one row.
 *
 * @param note a figure that only this window has, or an empty string
 * @param isFault whether the report also compares it with the seconds before and after it
 */
public record Window(String name, int startSecond, int endSecond, String note, boolean isFault) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\P{Cntrl}+)@(\\d{1,6})\\+([1-9]\\d{0,5})");

  public Window(String name, int startSecond, int endSecond) {
    this(name, startSecond, endSecond, "");
  }

  public Window(String name, int startSecond, int endSecond, String note) {
    this(name, startSecond, endSecond, note, false);
  }

  /** Parses {@code NAME@START+SECONDS} as the window of a fault. */
  public static Window parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          "window must be NAME@START+SECONDS, got " + Arguments.quoteValue(text));
    }
    int start = Integer.parseInt(matcher.group(2));
    return new Window(
        matcher.group(1), start, start + Integer.parseInt(matcher.group(3)), "", true);
  }
}
