package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatDecimal;
import static io.roost.bench.report.Formats.formatMillis;
import static io.roost.bench.report.Formats.formatName;
import static io.roost.bench.report.Formats.formatPercent;
import static java.util.stream.Collectors.joining;

import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.TrafficSettings;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Formats the figures of a run as a table. */
public final class TextReport {
  private static final int WINDOW_SECONDS = 10;
  private static final double SECONDS_PER_MONTH = 30 * 86_400;
  private static final double DOLLARS_PER_GET = 0.0004 / 1_000;
  private static final double DOLLARS_PER_OTHER_REQUEST = 0.005 / 1_000;

  private final RunResult result;
  private final Interval measured;
  private final StringBuilder text = new StringBuilder();

  private TextReport(RunResult result) {
    this.result = result;
    measured = result.sumMeasuredSeconds();
  }

  /** Returns the summary of the measured period, the named windows and the verdict. */
  public static String formatSummary(RunResult result, OptionalDouble lowestMissRatio) {
    var report = new TextReport(result);
    report.appendSettings();
    report.appendLatency();
    report.appendResources(lowestMissRatio);
    report.appendTimings();
    report.appendVerdict();
    List<Window> windows = result.sortWindows();
    return report.text + (windows.isEmpty() ? "" : "\n" + formatWindows(result, windows));
  }

  /** Returns one row for every 10 seconds of the run. */
  public static String formatAllWindows(RunResult result) {
    int warmUpSeconds = result.settings().warmUpSeconds();
    return formatWindows(
        result,
        IntStream.iterate(
                0, start -> start < result.seconds().size(), start -> start + WINDOW_SECONDS)
            .mapToObj(start ->
                new Window(
                    start < warmUpSeconds ? "warm-up" : "measured", start, start + WINDOW_SECONDS))
            .toList());
  }

  private static String formatWindows(RunResult result, List<Window> windows) {
    var table =
        new StringBuilder(
            formatWindowRow(
                "Window",
                "Seconds",
                "p99 ms",
                "Max ms",
                "In 5 ms",
                "Misses",
                "Failed",
                "Throttled",
                ""));
    for (Window window : windows) {
      Interval interval = result.sumSeconds(window.startSecond(), window.endSecond());
      table.append(
          formatWindowRow(
              window.name(),
              window.startSecond() + "-" + Math.min(window.endSecond(), result.seconds().size()),
              formatMillis(interval.latencies(), 99),
              formatMillis(interval.latencies(), 100),
              formatPercent(interval.getFastShare()),
              formatPercent(interval.getPerCheck(Metric.CACHE_MISSES)),
              interval.getMetric(Metric.FAILED_CHECKS),
              interval.getMetric(Metric.STORE_THROTTLED_REQUESTS),
              window.note()));
    }
    return table.toString();
  }

  private static String formatWindowRow(Object... cells) {
    return String.format(Locale.ROOT, "%-26s %9s %8s %8s %9s %9s %8s %9s  %s", cells)
            .stripTrailing()
        + "\n";
  }

  private void appendSettings() {
    RunSettings settings = result.settings();
    TrafficSettings traffic = settings.traffic();
    DatasetSettings dataset = settings.dataset();
    appendRow(
        "Traffic",
        formatName(traffic.workload()),
        formatName(traffic.variant()),
        formatDecimal(traffic.checksPerSecond(), 0) + " checks/s",
        formatName(settings.client()) + " client",
        "seed " + traffic.seed());
    appendRow(
        "Data",
        dataset.segmentCount() + " segments",
        "median " + dataset.medianCardinality(),
        dataset.idSpace().idCount() + " possible ids",
        "seed " + dataset.seed());
    appendRow(
        "Time",
        settings.warmUpSeconds() + " s of warm-up",
        settings.measuredSeconds() + " s measured",
        "load average up to " + measured.getMetric(Metric.LOAD_AVERAGE));
  }

  private void appendLatency() {
    appendRow(
        "Checks",
        measured.getCheckCount() + " sent",
        measured.getMetric(Metric.FAILED_CHECKS) + " failed",
        formatPercent(measured.getFastShare()) + " within 5 ms");
    appendRow("Latency", formatDistribution(measured.latencies()));
    appendRow(
        "Share of checks within",
        IntStream.of(10, 20, 100)
            .mapToObj(millis -> millis + " ms " + formatPercent(measured.getShareWithin(millis)))
            .toArray(String[]::new));
    appendWorstWindow();
    appendRow(
        "Over 5 ms, of all checks",
        Stream.of(CheckKind.values())
            .map(kind ->
                formatName(kind)
                    + " "
                    + formatPercent(measured.getPerCheck(Metric.getSlowCheckMetric(kind))))
            .toArray(String[]::new));
  }

  /** Slides the window one second at a time, so that no boundary can split a bad period. */
  private void appendWorstWindow() {
    int firstStart = result.settings().warmUpSeconds();
    int lastStart = Math.max(firstStart, result.seconds().size() - WINDOW_SECONDS);
    int worstStart = firstStart;
    Histogram worst = Interval.createHistogram();
    for (int start = firstStart; start <= lastStart; start++) {
      Histogram latencies = result.sumSeconds(start, start + WINDOW_SECONDS).latencies();
      if (latencies.getValueAtPercentile(99) > worst.getValueAtPercentile(99)) {
        worst = latencies;
        worstStart = start;
      }
    }
    appendRow(
        "Worst 10-second window",
        "p99 " + formatMillis(worst, 99) + " ms",
        "from second " + worstStart);
  }

  private void appendResources(OptionalDouble lowestMissRatio) {
    if (measured.metrics().containsKey(Metric.CACHE_MISSES)) {
      String bound =
          lowestMissRatio.isPresent()
              ? " (lowest possible " + formatPercent(lowestMissRatio.getAsDouble()) + ")"
              : "";
      appendRow(
          "Misses per check", formatPercent(measured.getPerCheck(Metric.CACHE_MISSES)) + bound);
      appendRow(
          "Readers",
          formatDecimal(measured.getPerCheck(Metric.READER_CPU_MICROS), 1) + " us of CPU per check",
          "peak RSS " + (measured.getMetric(Metric.READER_PEAK_RSS_BYTES) >> 20) + " MiB",
          "cache " + (measured.getMetric(Metric.READER_CACHE_CAPACITY_BYTES) >> 20) + " MiB");
    }
    if (measured.metrics().containsKey(Metric.STORE_REQUESTS)) {
      appendStoreUsage();
    }
  }

  private void appendStoreUsage() {
    long getCount = measured.getMetric(Metric.STORE_GETS);
    long requestCount = measured.getMetric(Metric.STORE_REQUESTS);
    double seconds = result.settings().measuredSeconds();
    double dollars =
        getCount * DOLLARS_PER_GET + (requestCount - getCount) * DOLLARS_PER_OTHER_REQUEST;
    appendRow(
        "Store, per 1,000 checks",
        formatDecimal(1_000 * measured.getPerCheck(Metric.STORE_REQUESTS), 2) + " requests",
        formatDecimal(measured.getPerCheck(Metric.STORE_READ_BYTES), 1) + " kB read");
    appendRow(
        "Store",
        formatDecimal(requestCount / seconds, 0) + " requests/s",
        measured.getMetric(Metric.STORE_THROTTLED_REQUESTS) + " throttled",
        "$" + formatDecimal(dollars / seconds * SECONDS_PER_MONTH, 0) + " a month at S3's prices");
  }

  private void appendTimings() {
    for (Timing timing : Timing.values()) {
      Histogram micros = result.timings().get(timing);
      if (micros != null) {
        appendRow(timing.getLabel(), formatDistribution(micros), "n = " + micros.getTotalCount());
      }
    }
  }

  private void appendVerdict() {
    Interval all = result.sumSeconds(0, result.seconds().size());
    appendRow(
        "Verified, warm-up included",
        (all.getCheckCount() - all.getMetric(Metric.FAILED_CHECKS)) + " checks",
        result.getCount(Outcome.ANSWERED_PROBE) + " probes of changed ids",
        result.getCount(Outcome.WRONG_ANSWER) + " wrong",
        result.getCount(Outcome.STALE_ANSWER) + " stale");
    List<Outcome> failures =
        Stream.of(Outcome.values())
            .filter(outcome -> outcome != Outcome.ANSWERED_PROBE && result.getCount(outcome) > 0)
            .toList();
    appendRow("Errors, warm-up included", failures.isEmpty() ? "none" : formatCounts(failures));
    result.problems().forEach(problem -> text.append("  ").append(problem).append('\n'));
    List<Outcome> disqualifications = result.findDisqualifications();
    appendRow(
        "Verdict",
        disqualifications.isEmpty() ? "valid" : "INVALID: " + formatCounts(disqualifications));
  }

  private String formatCounts(List<Outcome> outcomes) {
    return outcomes.stream()
        .map(outcome -> formatName(outcome) + " " + result.getCount(outcome))
        .collect(joining(", "));
  }

  private static String formatDistribution(Histogram micros) {
    return "p50 %s, p99 %s, p99.9 %s, max %s ms"
        .formatted(
            formatMillis(micros, 50),
            formatMillis(micros, 99),
            formatMillis(micros, 99.9),
            formatMillis(micros, 100));
  }

  private void appendRow(String label, String... values) {
    text.append("%-31s%s\n".formatted(label, String.join(", ", values)));
  }
}
