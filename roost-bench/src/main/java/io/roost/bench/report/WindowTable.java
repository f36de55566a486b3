package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatDecimal;
import static io.roost.bench.report.Formats.formatMillis;
import static io.roost.bench.report.Formats.formatPercent;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Formats periods of a run as the rows of a table. */
public final class WindowTable {
  private record Column(String title, Function<Interval, Object> value) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("p99 ms", sum -> formatMillis(sum.latencies(), 99)),
          new Column("Max ms", sum -> formatMillis(sum.latencies(), 100)),
          new Column("In 5 ms", sum -> formatPercent(sum.getFastShare())),
          new Column("> 10 ms", sum -> formatPercent(sum.getTailShare())),
          new Column("Misses", sum -> formatPercent(sum.getPerCheck(Metric.CACHE_MISSES))),
          new Column("Failed", sum -> sum.getMetric(Metric.FAILED_CHECKS)),
          new Column("Hedges", sum -> formatPercent(sum.getPerCall(Metric.HEDGES))),
          new Column("Echo p99", sum -> formatMillis(sum.echoLatencies(), 99)),
          new Column(
              "Store MB", sum -> formatDecimal(sum.getMetric(Metric.STORE_READ_BYTES) / 1e6, 0)),
          new Column("Throttled", sum -> sum.getMetric(Metric.STORE_THROTTLED_REQUESTS)));

  private WindowTable() {}

  /** Returns one row for every 10 seconds of the run. */
  public static String formatAllWindows(RunResult result) {
    int warmUpSeconds = result.settings().warmUpSeconds();
    int step = RunResult.WINDOW_SECONDS;
    return formatWindows(
        result,
        IntStream.iterate(0, start -> start < result.seconds().size(), start -> start + step)
            .mapToObj(start ->
                new Window(start < warmUpSeconds ? "warm-up" : "measured", start, start + step))
            .toList());
  }

  static String formatWindows(RunResult result, List<Window> windows) {
    var table = new StringBuilder(formatRow("Window", "Seconds", Column::title, ""));
    for (Window window : windows) {
      Interval sum = result.sumSeconds(window.startSecond(), window.endSecond());
      String seconds =
          window.startSecond() + "-" + Math.min(window.endSecond(), result.seconds().size());
      table.append(
          formatRow(window.name(), seconds, column -> column.value().apply(sum), window.note()));
    }
    return table.toString();
  }

  private static String formatRow(
      String name, String seconds, Function<Column, Object> cell, String note) {
    var row = new StringBuilder("%-26s %9s".formatted(name, seconds));
    COLUMNS.forEach(column -> row.append(" %9s".formatted(cell.apply(column))));
    return (row + "  " + note).stripTrailing() + "\n";
  }
}
