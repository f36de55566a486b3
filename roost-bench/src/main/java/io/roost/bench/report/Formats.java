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
    long value = micros.getValueAtPercentile(percentile);
    return value >= Interval.FAILED_MICROS
        ? "inf"
        : formatDecimal(value / 1e3, value < 10_000 ? 3 : 1);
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
