package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.RunSettings;
import io.roost.protocol.Arguments;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A disturbance that runs beside the traffic. */
public record Scenario(Kind kind, int startSecond, int durationSeconds) {
  private static final Pattern SYNTAX = Pattern.compile("([a-z-]+)(?:@(\\d+))?(?:\\+(\\d+))?");
  private static final int DEFAULT_DURATION_SECONDS = 30;

  /** What a scenario does. */
  public enum Kind {
    /** Publishes a new version of {@code high-value}. */
    REPUBLISH,
    /** Kills one reader, and starts it again after the duration. */
    KILL,
    /** Pauses one reader for the duration. */
    PAUSE,
    /** Drains and restarts every reader in turn. */
    ROLLING_RESTART,
    /** Runs one count over three uncached segments as large as {@code high-value}. */
    COLD_COUNT,
    /** Keeps four such counts running for the duration. */
    COLD_COUNTS;

    /** Returns whether the driver must have started the readers itself. */
    public boolean needsProcesses() {
      return this == KILL || this == PAUSE || this == ROLLING_RESTART;
    }

    boolean needsColdSegments() {
      return this == COLD_COUNT || this == COLD_COUNTS;
    }
  }

  /**
   * Parses {@code KIND[@START][+DURATION]}. By default it starts after a third of the measured
   * period and lasts 30 s.
   */
  public static Scenario parse(String text, RunSettings settings) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          "scenario must be KIND[@START][+DURATION], got " + Arguments.quoteValue(text));
    }
    long start = settings.warmUpSeconds() + settings.measuredSeconds() / 3L;
    if (matcher.group(2) != null) {
      start =
          Arguments.parseDecimal(
              "scenario start", matcher.group(2), 0, settings.countSeconds() - 1L);
    }
    long duration = DEFAULT_DURATION_SECONDS;
    if (matcher.group(3) != null) {
      duration =
          Arguments.parseDecimal("scenario duration", matcher.group(3), 1, settings.countSeconds());
    }
    return new Scenario(
        Formats.parseName("scenario", Kind.class, matcher.group(1)), (int) start, (int) duration);
  }

  int getEndSecond() {
    return startSecond + durationSeconds;
  }
}
