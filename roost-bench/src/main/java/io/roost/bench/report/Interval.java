package io.roost.bench.report;

import io.roost.bench.workload.CheckKind;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * What happened in one or more seconds. A check belongs to the second for which it was scheduled.
 * An interval from {@link #createEmpty} accepts concurrent updates.
 *
 * @param latencies check latencies in microseconds
 */
public record Interval(Histogram latencies, Map<Metric, Long> metrics) {
  /** The latency that stands for a failed check, which is infinitely slow. */
  public static final long FAILED_MICROS = 1L << 30;

  /** A check is slow if it takes longer than this. */
  public static final long SLOW_MICROS = 5_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  public static Interval createEmpty() {
    return new Interval(createHistogram(), new ConcurrentHashMap<>());
  }

  /** Returns a thread-safe histogram of microseconds, which rounds up by less than 1%. */
  public static Histogram createHistogram() {
    return new AtomicHistogram(FAILED_MICROS, SIGNIFICANT_DIGITS);
  }

  public void recordMetric(Metric metric, long value) {
    metrics.merge(metric, value, metric::combineValues);
  }

  public long getMetric(Metric metric) {
    return metrics.getOrDefault(metric, 0L);
  }

  public long getCheckCount() {
    return latencies.getTotalCount();
  }

  /** Returns {@code metric} divided by the number of checks. */
  public double getPerCheck(Metric metric) {
    return (double) getMetric(metric) / getCheckCount();
  }

  /** Returns the exact share of the checks that were answered within {@link #SLOW_MICROS}. */
  public double getFastShare() {
    long slowCount =
        Arrays.stream(CheckKind.values())
            .map(Metric::getSlowCheckMetric)
            .mapToLong(this::getMetric)
            .sum();
    return (double) (getCheckCount() - slowCount) / getCheckCount();
  }

  /** Returns the share of the checks within {@code millis}, at the histogram's resolution. */
  double getShareWithin(int millis) {
    return (double) latencies.getCountBetweenValues(0, millis * 1_000L) / getCheckCount();
  }

  void addInterval(Interval other) {
    latencies.add(other.latencies);
    other.metrics.forEach(this::recordMetric);
  }
}
