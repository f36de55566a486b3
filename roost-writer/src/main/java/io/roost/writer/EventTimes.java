package io.roost.writer;

import io.roost.protocol.Arguments;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Parses the event time of a load. */
public final class EventTimes {
  private EventTimes() {}

  /** Takes RFC 3339, also with a space before the time, as SQL and Python print it. */
  public static Instant parseTime(String parameter, String text) {
    try {
      return OffsetDateTime.parse(text.replaceFirst("^(.{10}) ", "$1T")).toInstant();
    } catch (DateTimeParseException _) {
      throw Arguments.createError(
          "%s must be an RFC 3339 time with an offset, such as 2027-01-31T09:30:00Z, got %s. In a URL, write + as %%2B"
              .formatted(parameter, Arguments.quoteValue(text)));
    }
  }
}
