package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatMillis;
import static io.roost.bench.report.Formats.formatPercent;

import io.roost.bench.workload.Phase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Formats the worst 10 seconds of each phase of the measured period, and of all of it.
 *
 * <p>Each second belongs to one phase: a fault, or else a phase of the traffic, or else the time
 * after the latest fault, or else "steady". A window lies within consecutive seconds of its phase.
 */
final class PhaseTable {
  private static final String ROW_FORMAT = "%-30s %7s %9s %6s %9s %9s %9s %8s %8s %9s\n";

  private PhaseTable() {}

  static String formatTable(RunResult result) {
    int start = result.settings().warmUpSeconds();
    var table =
        new StringBuilder(
            ROW_FORMAT.formatted(
                "Phase, and p99 in ms",
                "Seconds",
                "Worst 10s",
                "From",
                "All",
                "Singles",
                "Batches",
                "Misses",
                "Store",
                "Failed"));
    dividePeriod(result).forEach((name, parts) -> table.append(formatRow(result, name, parts)));
    var whole = new Phase("whole run", start, result.seconds().size());
    return table.append(formatRow(result, whole.name(), List.of(whole))).toString();
  }

  /** Returns each phase's stretches of consecutive seconds, in order of first occurrence. */
  private static Map<String, List<Phase>> dividePeriod(RunResult result) {
    Map<String, List<Phase>> partsByName = new LinkedHashMap<>();
    for (int second = result.settings().warmUpSeconds();
        second < result.seconds().size();
        second++) {
      String name = findPhaseName(result, second);
      List<Phase> parts = partsByName.computeIfAbsent(name, _ -> new ArrayList<>());
      boolean continues = !parts.isEmpty() && parts.getLast().endSecond() == second;
      parts.add(new Phase(name, continues ? parts.removeLast().startSecond() : second, second + 1));
    }
    return partsByName;
  }

  private static String findPhaseName(RunResult result, int second) {
    List<Window> startedFaults =
        result.sortWindows().reversed().stream()
            .filter(window -> window.isFault() && window.startSecond() <= second)
            .toList();
    Stream<Window> phases =
        result.windows().stream().filter(window -> window.kind() == Window.Kind.PHASE);
    return Stream.concat(startedFaults.stream(), phases)
        .filter(window -> window.startSecond() <= second && second < window.endSecond())
        .map(Window::name)
        .findFirst()
        .orElse(startedFaults.isEmpty() ? "steady" : "after " + startedFaults.getFirst().name());
  }

  private static String formatRow(RunResult result, String name, List<Phase> parts) {
    Interval total = Interval.createEmpty();
    Interval worst = total;
    int worstStart = 0;
    for (Phase part : parts) {
      int start =
          result.findWorstWindowStart(
              part.startSecond(), part.endSecond(), sum -> (double) sum.getP99Micros());
      Interval window =
          result.sumSeconds(start, Math.min(part.endSecond(), start + RunResult.WINDOW_SECONDS));
      if (part.equals(parts.getFirst()) || window.getP99Micros() > worst.getP99Micros()) {
        worst = window;
        worstStart = start;
      }
      total.addInterval(result.sumSeconds(part.startSecond(), part.endSecond()));
    }
    return ROW_FORMAT.formatted(
        name,
        parts.stream().mapToInt(part -> part.endSecond() - part.startSecond()).sum(),
        formatMillis(worst.latencies(), 99),
        worstStart,
        formatMillis(total.latencies(), 99),
        formatMillis(total.computeSingleLatencies(), 99),
        formatMillis(total.batchLatencies(), 99),
        formatPercent(total.getPerCheck(Metric.CACHE_MISSES)),
        formatPercent(total.getPerCheck(Metric.STORE_CHECK_READS)),
        total.getMetric(Metric.FAILED_CHECKS));
  }
}
