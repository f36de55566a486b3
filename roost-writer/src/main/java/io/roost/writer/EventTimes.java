package io.roost.writer;

import io.roost.protocol.Arguments;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the event time of a load. */
public final class EventTimes {
  private static final Pattern SPACE_SEPARATOR = Pattern.compile("^(.{10}) ");
  private static final Pattern EXCESS_DIGITS = Pattern.compile("(\\.\\d{9})\\d+");
  private static final Pattern LEAP_SECOND = Pattern.compile("(?<=:\\d\\d):60(\\.\\d+)?");

  private EventTimes() {}

  /**
   * Takes RFC 3339, also with a space before the time, as SQL and Python print it. A leap second
   * counts as its day's last instant, which keeps the order.
   */
  public static Instant parseTime(String parameter, String text) {
    try {
      String normalized = SPACE_SEPARATOR.matcher(text).replaceFirst("$1T");
      normalized = EXCESS_DIGITS.matcher(normalized).replaceFirst("$1");
      Matcher leapSecond = LEAP_SECOND.matcher(normalized);
      if (leapSecond.find()) {
        Instant time = OffsetDateTime.parse(leapSecond.replaceFirst(":59.999999999")).toInstant();
        if (LocalTime.ofInstant(time, ZoneOffset.UTC).equals(LocalTime.MAX)) {
          return time;
        }
      }
      return OffsetDateTime.parse(normalized).toInstant();
    } catch (DateTimeParseException _) {
      throw Arguments.createError(
          "%s must be an RFC 3339 time with an offset, such as 2027-01-31T09:30:00Z, got %s. In a URL, write + as %%2B"
              .formatted(parameter, Arguments.quoteValue(text)));
    }
  }
}
