package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatDecimal;
import static io.roost.bench.report.Formats.formatMillis;
import static io.roost.bench.report.Formats.formatName;
import static io.roost.bench.report.Formats.formatPercent;
import static java.util.stream.Collectors.joining;

import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.TrafficSettings;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Formats the figures of a run as a table. */
public final class TextReport {
  private static final int COLD_START_SECONDS = 30;
  private static final double FULL_CACHE_SHARE = 0.95;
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

  /** Returns the summary of the measured period, the windows, the phases and the verdict. */
  public static String formatSummary(RunResult result, OptionalDouble lowestMissRatio) {
    var report = new TextReport(result);
    report.appendSettings();
    report.appendLatency();
    report.appendEcho();
    report.appendRouting();
    report.appendResources(lowestMissRatio);
    report.text.append(DiskReport.formatRows(result));
    report.appendColdStart();
    report.appendTimings();
    report.appendWindows();
    report.text.append('\n').append(PhaseTable.formatTable(result)).append('\n');
    report.appendVerdict();
    return report.text.toString();
  }

  private void appendWindows() {
    List<Window> windows = result.sortWindows();
    if (!windows.isEmpty()) {
      text.append('\n').append(WindowTable.formatWindows(result, windows));
    }
    windows.stream()
        .filter(Window::isFault)
        .forEach(fault -> text.append('\n').append(new FaultReport(result, fault).formatReport()));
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
        "drivers " + settings.countDrivers(),
        "zones " + settings.zoneCount(),
        "seed " + traffic.seed());
    appendRow(
        "Data",
        dataset.segmentCount() + " segments",
        dataset.tenantCount() + " tenants",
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
    appendWorstWindow(
        "Worst 10-second window",
        sum -> (double) sum.getP99Micros(),
        sum -> "p99 " + formatMillis(sum.latencies(), 99) + " ms");
    appendWorstWindow(
        "Worst 10 s over 10 ms", Interval::getTailShare, sum -> formatPercent(sum.getTailShare()));
    appendRow(
        "Over 5 ms, of all checks",
        Stream.of(CheckKind.values())
            .filter(kind -> measured.getMetric(Metric.getSlowCheckMetric(kind)) > 0)
            .map(kind ->
                formatName(kind)
                    + " "
                    + formatPercent(measured.getPerCheck(Metric.getSlowCheckMetric(kind))))
            .toArray(String[]::new));
  }

  private void appendWorstWindow(
      String label, ToDoubleFunction<Interval> figure, Function<Interval, String> format) {
    int start =
        result.findWorstWindowStart(
            result.settings().warmUpSeconds(), result.seconds().size(), figure);
    appendRow(
        label,
        format.apply(result.sumSeconds(start, start + RunResult.WINDOW_SECONDS)),
        "from second " + start);
  }

  private void appendEcho() {
    Interval idle = result.idlePeriod();
    if (idle.echoLatencies().getTotalCount() == 0) {
      return;
    }
    appendRow("Echo before the traffic", formatDistribution(idle.echoLatencies()));
    appendRow("Echo under load", formatDistribution(measured.echoLatencies()));
    if (idle.getMetric(Metric.ECHO_REQUESTS) > 0) {
      double micros =
          (double) idle.getMetric(Metric.ECHO_CPU_MICROS) / idle.getMetric(Metric.ECHO_REQUESTS);
      appendRow("Echo servers", formatDecimal(micros, 1) + " us of CPU per request");
    }
    Histogram lower =
        Stream.of(idle.echoLatencies(), measured.echoLatencies())
            .filter(echo -> echo.getTotalCount() > 0)
            .min(Comparator.comparingLong(echo -> echo.getValueAtPercentile(99)))
            .orElseThrow();
    appendRow("p99 over the lower echo's", Formats.formatP99Ratio(measured.latencies(), lower));
  }

  private void appendRouting() {
    double hedges = measured.getPerCall(Metric.HEDGES);
    double retries = measured.getPerCall(Metric.RETRIES);
    double clientRequests = 1 + hedges + retries;
    appendRow(
        "Client requests",
        "hedges add " + formatPercent(hedges),
        "retries add " + formatPercent(retries),
        formatPercent(1 - measured.getPerCall(Metric.CROSS_ZONE_REQUESTS) / clientRequests)
            + " go to the client's zone");
    if (!measured.metrics().containsKey(Metric.PEER_REQUESTS)) {
      return;
    }
    double peerRequests = measured.getPerCall(Metric.PEER_REQUESTS);
    appendRow(
        "Round trips per call",
        formatDecimal(clientRequests + peerRequests, 3),
        formatDecimal(peerRequests, 3) + " of them between readers");
    appendRow(
        "Calls with one round trip",
        "at least "
            + formatPercent(
                measured.getShareWithout(Metric.FORWARDED_CHECKS, Metric.HEDGES, Metric.RETRIES)));
    if (result.settings().zoneCount() > 1) {
      appendRow(
          "Calls inside their zone",
          "at least "
              + formatPercent(
                  measured.getShareWithout(Metric.FORWARDED_CHECKS, Metric.CROSS_ZONE_REQUESTS)));
    }
    appendRow(
        "Busiest reader over the mean",
        "requests " + Formats.formatRatio(measured.computeImbalance(Metric.READER_CHECK_REQUESTS)),
        "CPU time " + Formats.formatRatio(measured.computeImbalance(Metric.READER_CPU_MICROS)));
    appendRow(
        "Member count changes",
        measured.getMetric(Metric.MEMBER_COUNT_CHANGES) + " over all readers");
  }

  private void appendColdStart() {
    appendRow("First 30 s", Formats.formatInterval(result.sumSeconds(0, COLD_START_SECONDS)));
    double capacityBytes = (double) result.getFleetCacheBytes();
    if (capacityBytes == 0) {
      return;
    }
    double peakShare = 0;
    for (int second = 0; second < result.seconds().size() - 1; second++) {
      long cachedBytes = result.seconds().get(second).getMetric(Metric.FLEET_CACHED_BYTES);
      peakShare = Math.max(peakShare, (double) cachedBytes / capacityBytes);
      if (peakShare >= FULL_CACHE_SHARE) {
        appendRow("Caches 95% full", "after " + (second + 1) + " s");
        appendRow("  Until then", Formats.formatInterval(result.sumSeconds(0, second + 1)));
        appendRow(
            "  From then on",
            Formats.formatInterval(result.sumSeconds(second + 1, result.seconds().size())));
        return;
      }
    }
    appendRow("Caches 95% full", "never", "at most " + formatPercent(peakShare));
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
    appendRow(
        "Cores in use",
        formatCores("readers", Metric.READER_CPU_MICROS),
        formatCores("drivers", Metric.DRIVER_CPU_MICROS),
        formatCores("writers", Metric.WRITER_CPU_MICROS),
        formatCores("store", Metric.STORE_CPU_MICROS));
    if (measured.metrics().containsKey(Metric.STORE_REQUESTS)) {
      appendStoreUsage();
    }
  }

  private String formatCores(String label, Metric cpuMicros) {
    double cores = measured.getMetric(cpuMicros) / 1e6 / result.settings().measuredSeconds();
    return label + " " + (cores == 0 ? "-" : formatDecimal(cores, 1));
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
        formatDecimal(measured.getMetric(Metric.STORE_DATA_REQUESTS) / seconds, 0)
            + " of them for data",
        measured.getMetric(Metric.STORE_THROTTLED_REQUESTS) + " throttled",
        "$" + formatDecimal(dollars / seconds * SECONDS_PER_MONTH, 0) + " a month at S3's prices");
    if (measured.metrics().containsKey(Metric.REPUBLISH_READ_PERCENT)) {
      double ratio = measured.getMetric(Metric.REPUBLISH_READ_PERCENT) / 100.0;
      appendRow(
          "Republished global segments",
          "read up to " + Formats.formatRatio(ratio) + " their bytes");
    }
  }

  private void appendTimings() {
    double versionRate =
        (double) measured.getMetric(Metric.PUBLISHES) / result.settings().measuredSeconds();
    appendRow("New versions", formatDecimal(versionRate, 1) + " a second");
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
    long failedCount = measured.getMetric(Metric.FAILED_CHECKS);
    String verdict = failedCount == 0 ? "valid" : "FAILED CHECKS";
    appendRow(
        "Verdict",
        (disqualifications.isEmpty() ? verdict : "INVALID: " + formatCounts(disqualifications))
            + "; failed checks: "
            + formatFailures(measured)
            + " after the warm-up",
        formatFailures(result.sumSeconds(0, result.settings().warmUpSeconds())) + " in it");
  }

  private static String formatFailures(Interval period) {
    long count = period.getMetric(Metric.FAILED_CHECKS);
    return count == 0
        ? "0"
        : count + " (" + formatPercent(period.getPerCheck(Metric.FAILED_CHECKS)) + ")";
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
    text.append(Formats.formatRow(label, values));
  }
}
