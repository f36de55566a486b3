package io.roost.bench.report;

import io.roost.bench.workload.Phase;
import io.roost.protocol.Arguments;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Seconds {@code startSecond..endSecond - 1} of a run, which the report summarizes in one row.
 *
 * @param note a figure that only this window has, or an empty string
 * @param restart set for a fault after which the driver started readers again
 */
public record Window(
    String name,
    int startSecond,
    int endSecond,
    String note,
    Kind kind,
    @Nullable Restart restart) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\P{Cntrl}+)@(\\d{1,6})\\+([1-9]\\d{0,5})");

  /** What the report does with a window. */
  public enum Kind {
    /** Gives it a row in the table of windows. */
    EVENT,
    /** Gives it a row in the table of phases. */
    PHASE,
    /** Does both, and compares it with the seconds before and after it. */
    FAULT
  }

  /**
   * How restarted readers came back.
   *
   * @param portsOpenSecond the second in which the last port opened, or the end of the run
   * @param globalReads by global segment, the bytes that readers read of its version at the start
   *     of the fault, over its size
   */
  public record Restart(int portsOpenSecond, Map<String, Double> globalReads) {}

  public Window(String name, int startSecond, int endSecond) {
    this(name, startSecond, endSecond, "");
  }

  public Window(String name, int startSecond, int endSecond, String note) {
    this(name, startSecond, endSecond, note, Kind.EVENT, null);
  }

  public static Window createPhase(Phase phase) {
    return new Window(phase.name(), phase.startSecond(), phase.endSecond(), "", Kind.PHASE, null);
  }

  /** Parses {@code NAME@START+SECONDS} as the window of a fault. */
  public static Window parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          "window must be NAME@START+SECONDS, got " + Arguments.quoteValue(text));
    }
    int start = Integer.parseInt(matcher.group(2));
    int end = start + Integer.parseInt(matcher.group(3));
    return new Window(matcher.group(1), start, end, "", Kind.FAULT, null);
  }

  boolean isFault() {
    return kind == Kind.FAULT;
  }
}
