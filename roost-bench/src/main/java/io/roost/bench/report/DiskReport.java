package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatDecimal;
import static io.roost.bench.report.Formats.formatPercent;

import java.util.Arrays;

/** Formats the figures of the readers' disk caches. */
final class DiskReport {
  private static final double FULL_SHARE = 0.95;

  private DiskReport() {}

  /** Returns no rows for a run without disk caches. */
  static String formatRows(RunResult result) {
    long[] usedBytes =
        result.seconds().stream()
            .mapToLong(second -> second.getMetric(Metric.FLEET_DISK_BYTES))
            .toArray();
    double peakBytes = (double) Arrays.stream(usedBytes).max().orElse(0);
    if (peakBytes == 0) {
      return "";
    }
    long fillSeconds =
        Arrays.stream(usedBytes).takeWhile(bytes -> (double) bytes < FULL_SHARE * peakBytes).count()
            + 1;
    Interval measured = result.sumMeasuredSeconds();
    double writeRate =
        (double) measured.getMetric(Metric.DISK_WRITTEN_BYTES)
            / result.settings().measuredSeconds();
    return Formats.formatRow(
            "Reads for misses, per check",
            "disk " + formatPercent(measured.getPerCheck(Metric.DISK_CHECK_READS)),
            "store " + formatPercent(measured.getPerCheck(Metric.STORE_CHECK_READS)))
        + Formats.formatRow(
            "Disks, in all",
            "up to " + formatDecimal(peakBytes / (1 << 20), 0) + " MiB",
            "95% of that after " + fillSeconds + " s",
            formatDecimal(writeRate / 1e6, 1) + " MB/s written",
            measured.getMetric(Metric.DISK_FAILURES) + " failures");
  }
}
