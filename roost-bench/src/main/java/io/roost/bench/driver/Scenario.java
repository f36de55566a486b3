package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.RunSettings;
import io.roost.bench.workload.SidePattern;
import io.roost.bench.workload.SideTraffic;
import io.roost.bench.workload.Traffic;
import io.roost.protocol.Arguments;
import java.util.EnumSet;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A disturbance that runs beside the traffic.
 *
 * @param target the affected readers, if {@link Kind#needsProcesses}
 * @param pattern set for {@link Kind#SIDE_TRAFFIC} and {@link Kind#OVERLOAD} alone
 */
public record Scenario(
    Kind kind,
    FaultTarget target,
    int startSecond,
    int durationSeconds,
    @Nullable Enum<?> pattern) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?<kind>[a-z-]+)(?:=(?<pattern>[a-z-]+))?(?::(?<readers>\\d+|zone|all))?(?:@(?<start>\\d+))?(?:\\+(?<duration>\\d+))?");
  private static final int DEFAULT_DURATION_SECONDS = 30;

  /** What a scenario does. */
  public enum Kind {
    /** Publishes a new version of {@code high-value}. */
    REPUBLISH,
    /** Kills readers, and starts them again after the duration. */
    KILL,
    /** Pauses readers for the duration. */
    PAUSE,
    /** Pauses readers for 80 of every 100 ms. */
    STALL,
    /** Drains readers together, and starts them again after the duration. */
    RESTART,
    /** Applies {@link #RESTART} to one reader at a time. */
    ROLLING_RESTART,
    /** Runs one count over three uncached segments as large as {@code high-value}. */
    COLD_COUNT,
    /** Keeps four such counts running for the duration. */
    COLD_COUNTS,
    /** Runs six shuffled campaigns on uncached audiences for the duration. */
    COLD_CAMPAIGNS,
    /** As above, after {@code roost warm}. */
    WARMED_CAMPAIGNS,
    /** Replaces twelve audiences, and then triples the rate with shuffled campaigns on them. */
    REPLACED_CAMPAIGNS,
    /** Sends the requests of a {@link SidePattern} for the duration. */
    SIDE_TRAFFIC,
    /** Overloads the fleet with the requests of an {@link OverloadKind}, in four steps. */
    OVERLOAD,
    /** Runs each kind of scan once. */
    SCANS,
    /** Publishes a small change of {@code opted-out} every second, for the duration. */
    UPDATES;

    /** Returns whether the driver must have started the readers itself. */
    public boolean needsProcesses() {
      return EnumSet.range(KILL, ROLLING_RESTART).contains(this);
    }

    boolean startsCampaigns() {
      return this == COLD_CAMPAIGNS || this == WARMED_CAMPAIGNS;
    }

    boolean needsColdSegments() {
      return this == COLD_COUNT || this == COLD_COUNTS || this == OVERLOAD || this == SCANS;
    }
  }

  /**
   * Parses {@code KIND[:READERS][@START][+DURATION]}. By default it starts after a third of the
   * measured period. Restarts default to all readers and 0 s, and the others to one reader and 30
   * s.
   */
  public static Scenario parse(String text, RunSettings settings) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          "scenario must be KIND[:COUNT|zone|all][@START][+DURATION], got "
              + Arguments.quoteValue(text));
    }
    Kind kind = Formats.parseName("scenario", Kind.class, matcher.group("kind"));
    boolean isRestart = kind == Kind.RESTART || kind == Kind.ROLLING_RESTART;
    String readers = matcher.group("readers");
    if (readers == null) {
      readers = isRestart ? "all" : "1";
    } else if (!kind.needsProcesses()) {
      throw Arguments.createError(
          "scenario "
              + Formats.formatName(kind)
              + " takes no readers, got "
              + Arguments.quoteValue(text));
    }
    String pattern = matcher.group("pattern");
    if ((kind == Kind.SIDE_TRAFFIC || kind == Kind.OVERLOAD) != (pattern != null)) {
      throw Arguments.createError(
          "scenarios side-traffic and overload need =PATTERN and no other takes one, got "
              + Arguments.quoteValue(text));
    }
    int secondCount = settings.countSeconds();
    int defaultStart = settings.warmUpSeconds() + settings.measuredSeconds() / 3;
    return new Scenario(
        kind,
        FaultTarget.parse(readers),
        parseGroup(matcher, "start", defaultStart, 0, secondCount - 1),
        isRestart
            ? parseGroup(matcher, "duration", 0, 0, secondCount)
            : parseGroup(matcher, "duration", DEFAULT_DURATION_SECONDS, 1, secondCount),
        pattern == null ? null : parsePattern(kind, pattern));
  }

  private static Enum<?> parsePattern(Kind kind, String text) {
    return kind == Kind.OVERLOAD
        ? Formats.parseName("overload", OverloadKind.class, text)
        : Formats.parseName("side-traffic", SidePattern.class, text);
  }

  private static int parseGroup(Matcher matcher, String name, int defaultValue, int min, int max) {
    String digits = matcher.group(name);
    return digits == null
        ? defaultValue
        : (int) Arguments.parseDecimal("scenario " + name, digits, min, max);
  }

  public SidePattern getSidePattern() {
    return (SidePattern) Objects.requireNonNull(pattern, "pattern");
  }

  OverloadKind getOverloadKind() {
    return (OverloadKind) Objects.requireNonNull(pattern, "pattern");
  }

  public SideTraffic createSideTraffic(Traffic traffic) {
    return new SideTraffic(traffic, getSidePattern(), startSecond, durationSeconds);
  }

  int getEndSecond() {
    return startSecond + durationSeconds;
  }
}
