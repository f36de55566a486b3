package io.roost.bench.report;

import io.roost.protocol.Arguments;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Formats figures independently of the locale. */
public final class Formats {
  private Formats() {}

  /** Returns a percentile of {@code micros} in milliseconds, or {@code inf} for a failed check. */
  public static String formatMillis(Histogram micros, double percentile) {
    if (micros.getTotalCount() == 0) {
      return "-";
    }
    long value = micros.getValueAtPercentile(percentile);
    return value >= Interval.FAILED_MICROS
        ? "inf"
        : formatDecimal(value / 1e3, value < 10_000 ? 3 : 1);
  }

  /** Returns the p99 of {@code micros} as a multiple of that of {@code referenceMicros}. */
  static String formatP99Ratio(Histogram micros, Histogram referenceMicros) {
    long value = micros.getValueAtPercentile(99);
    long reference = referenceMicros.getValueAtPercentile(99);
    if (reference >= Interval.FAILED_MICROS) {
      return "undefined";
    }
    return value >= Interval.FAILED_MICROS ? "inf" : formatRatio((double) value / reference);
  }

  public static String formatRatio(double ratio) {
    return formatDecimal(ratio, 2) + "x";
  }

  /** Returns the main figures of a period. */
  public static String formatInterval(Interval interval) {
    return "p50 %s ms, p99 %s ms, %s over 10 ms, %s misses, %s failed (%s)"
        .formatted(
            formatMillis(interval.latencies(), 50),
            formatMillis(interval.latencies(), 99),
            formatPercent(interval.getTailShare()),
            formatPercent(interval.getPerCheck(Metric.CACHE_MISSES)),
            interval.getMetric(Metric.FAILED_CHECKS),
            formatPercent(interval.getPerCheck(Metric.FAILED_CHECKS)));
  }

  static String formatRow(String label, String... values) {
    return "%-31s%s\n".formatted(label, String.join(", ", values));
  }

  public static String formatPercent(double share) {
    return formatDecimal(100 * share, 3) + "%";
  }

  public static String formatDecimal(double value, int fractionDigits) {
    return String.format(Locale.ROOT, "%." + fractionDigits + "f", value);
  }

  /** Returns the command-line spelling of a constant, such as {@code rolling-restart}. */
  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The inverse of {@link #formatName}. It throws {@code invalid_argument} for an unknown name. */
  public static <E extends Enum<E>> E parseName(String parameter, Class<E> type, String text) {
    List<E> constants = List.of(type.getEnumConstants());
    List<String> names = constants.stream().map(Formats::formatName).toList();
    if (!names.contains(text)) {
      throw Arguments.createError(
          parameter + " must be one of " + names + ", got " + Arguments.quoteValue(text));
    }
    return constants.get(names.indexOf(text));
  }
}
