package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatMillis;
import static io.roost.bench.report.Formats.formatPercent;
import static io.roost.bench.report.Formats.formatRow;

import java.util.Locale;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Compares the seconds during and after a fault with those before it. */
final class FaultReport {
  private static final int BASELINE_SECONDS = 20;
  private static final int SETTLING_SECONDS = 30;
  private static final int MAX_RECOVERY_SECONDS = 120;
  private static final double RECOVERED_MISS_RATIO = 0.01;
  private static final int WINDOW_SECONDS = RunResult.WINDOW_SECONDS;

  private final RunResult result;
  private final Window fault;
  private final int start;
  private final int end;
  private final int baselineStart;
  private final Interval baseline;

  FaultReport(RunResult result, Window fault) {
    this.result = result;
    this.fault = fault;
    start = fault.startSecond();
    end = Math.min(fault.endSecond(), result.seconds().size());
    baselineStart = Math.max(0, start - BASELINE_SECONDS);
    baseline = result.sumSeconds(baselineStart, start);
  }

  String formatReport() {
    int nextFaultStart =
        result.sortWindows().stream()
            .filter(window -> window.isFault() && window.startSecond() > start)
            .mapToInt(Window::startSecond)
            .findFirst()
            .orElse(result.seconds().size());
    int recoveryEnd = Math.min(nextFaultStart, end + MAX_RECOVERY_SECONDS);
    int settled = start + SETTLING_SECONDS;
    return "Fault: %s, seconds %s-%s\n".formatted(fault.name(), start, end)
        + formatPeriod("Before", baselineStart, start)
        + formatPeriod("During", start, end)
        + formatPeriod("First 10 s", start, Math.min(end, start + WINDOW_SECONDS))
        + formatPeriod("After 30 s", settled, Math.min(end, settled + WINDOW_SECONDS))
        + formatPeriod("After the end", end, recoveryEnd)
        + (baseline.getCheckCount() == 0 ? "" : formatWorstWindows())
        + formatRecoveries("Misses + failures under 1%", FaultReport::hasFewMisses, recoveryEnd)
        + formatRecoveries("p99 within 10 ms", FaultReport::isFast, recoveryEnd)
        + (fault.restart() == null ? "" : formatRestart(fault.restart(), nextFaultStart));
  }

  private static boolean hasFewMisses(Interval sum) {
    return sum.getPerCheck(Metric.CACHE_MISSES) + sum.getPerCheck(Metric.FAILED_CHECKS)
        < RECOVERED_MISS_RATIO;
  }

  private static boolean isFast(Interval sum) {
    return sum.getTailShare() <= 0.01;
  }

  private String formatRecoveries(String label, Predicate<Interval> isRecovered, int recoveryEnd) {
    return formatRow(
        "  " + label,
        "during: "
            + formatRecovery(start, end, isRecovered)
            + (end < recoveryEnd
                ? ", after the end: " + formatRecovery(end, recoveryEnd, isRecovered)
                : ""));
  }

  private String formatRestart(Window.Restart restart, int nextFaultStart) {
    int open = restart.portsOpenSecond();
    String reads =
        formatRow(
            "  Reads of global segments",
            new TreeMap<>(restart.globalReads())
                .entrySet().stream()
                    .map(entry -> entry.getKey() + " " + Formats.formatRatio(entry.getValue()))
                    .toArray(String[]::new));
    if (open >= nextFaultStart) {
      return formatRow("  Last port opened", "not before second " + nextFaultStart) + reads;
    }
    OptionalInt lastFailure =
        IntStream.range(open, nextFaultStart)
            .filter(second -> result.seconds().get(second).getMetric(Metric.FAILED_CHECKS) > 0)
            .max();
    return formatRow(
            "  Last port opened",
            "in second " + open,
            lastFailure.isEmpty()
                ? "then no failed check"
                : "then failed checks for " + (lastFailure.getAsInt() + 1 - open) + " s",
            "misses + failures under 1% "
                + formatRecovery(open, nextFaultStart, FaultReport::hasFewMisses))
        + reads;
  }

  private String formatPeriod(String label, int startSecond, int endSecond) {
    return startSecond >= endSecond
        ? ""
        : formatRow(
            "  %s (%s-%s)".formatted(label, startSecond, endSecond),
            Formats.formatInterval(result.sumSeconds(startSecond, endSecond)));
  }

  /** Each figure has its own worst window. */
  private String formatWorstWindows() {
    Interval slowest = sumWorstWindow(sum -> (double) sum.getP99Micros());
    return formatRow(
        "  Worst 10 s, against before",
        "p99 %s ms (%s)"
            .formatted(
                formatMillis(slowest.latencies(), 99),
                Formats.formatP99Ratio(slowest.latencies(), baseline.latencies())),
        formatRise("over 10 ms", Interval::getTailShare),
        formatRise("misses", sum -> sum.getPerCheck(Metric.CACHE_MISSES)));
  }

  private String formatRise(String label, ToDoubleFunction<Interval> share) {
    double worst = share.applyAsDouble(sumWorstWindow(share));
    double points = 100 * (worst - share.applyAsDouble(baseline));
    return String.format(Locale.ROOT, "%s %s (%+.3f points)", formatPercent(worst), label, points);
  }

  private Interval sumWorstWindow(ToDoubleFunction<Interval> figure) {
    int worstStart = result.findWorstWindowStart(start, end, figure);
    return result.sumSeconds(worstStart, Math.min(end, worstStart + WINDOW_SECONDS));
  }

  /** Returns from when, counted from {@code startSecond}, every 10 s pass {@code isRecovered}. */
  private String formatRecovery(int startSecond, int endSecond, Predicate<Interval> isRecovered) {
    int lastStart = Math.max(startSecond, endSecond - WINDOW_SECONDS);
    int second = lastStart;
    for (; second >= startSecond; second--) {
      if (!isRecovered.test(
          result.sumSeconds(second, Math.min(endSecond, second + WINDOW_SECONDS)))) {
        break;
      }
    }
    return second == lastStart
        ? "not within " + (endSecond - startSecond) + " s"
        : "from " + (second + 1 - startSecond) + " s";
  }
}
