package io.roost.bench.report;

import io.roost.bench.workload.CheckKind;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What happened in one or more seconds. A check belongs to the second for which it was scheduled.
 * An interval from {@link #createEmpty} accepts concurrent updates.
 *
 * @param latencies check latencies in microseconds, with one value for each id
 * @param batchLatencies those of {@code latencies} whose ids were sent in batches
 * @param echoLatencies echo latencies in microseconds
 * @param readerLoads the values of the load metrics by reader address
 */
public record Interval(
    Histogram latencies,
    Histogram batchLatencies,
    Histogram echoLatencies,
    Map<Metric, Long> metrics,
    Map<Metric, Map<String, Long>> readerLoads) {
  /** The latency that stands for a failed check, which is infinitely slow. */
  public static final long FAILED_MICROS = 1L << 30;

  /** A check is slow if it takes longer than this. */
  public static final long SLOW_MICROS = 5_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  public static Interval createEmpty() {
    return new Interval(
        createHistogram(),
        createHistogram(),
        createHistogram(),
        // Every late or slow check updates it, and a ConcurrentHashMap would take a lock for that.
        // On busy cores its holder is preempted, and all drivers fall further behind.
        new ConcurrentSkipListMap<>(),
        new ConcurrentHashMap<>());
  }

  /** Returns a thread-safe histogram of microseconds, which rounds up by less than 1%. */
  public static Histogram createHistogram() {
    return new AtomicHistogram(FAILED_MICROS, SIGNIFICANT_DIGITS);
  }

  public void recordMetric(Metric metric, long value) {
    metrics.merge(metric, value, metric::combineValues);
  }

  /** Records a value of {@code reader}, or of another source if that is null. */
  public void recordMetric(@Nullable String reader, Metric metric, long value) {
    recordMetric(metric, value);
    if (reader != null && metric.isReaderLoad()) {
      addReaderLoad(reader, metric, value);
    }
  }

  private void addReaderLoad(String reader, Metric metric, long value) {
    readerLoads
        .computeIfAbsent(metric, _ -> new ConcurrentHashMap<>())
        .merge(reader, value, Long::sum);
  }

  /** Returns the highest value of one reader divided by the mean of the sampled readers. */
  double computeImbalance(Metric metric) {
    var loads =
        readerLoads.getOrDefault(metric, Map.of()).values().stream()
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return (double) loads.getMax() / loads.getAverage();
  }

  public long getMetric(Metric metric) {
    return metrics.getOrDefault(metric, 0L);
  }

  public long getCheckCount() {
    return latencies.getTotalCount();
  }

  /** Returns the latencies of the ids that were sent singly. */
  Histogram computeSingleLatencies() {
    Histogram singles = latencies.copy();
    singles.subtract(batchLatencies);
    return singles;
  }

  /** Returns {@code metric} divided by the number of client calls. */
  double getPerCall(Metric metric) {
    long singleCount = getCheckCount() - batchLatencies.getTotalCount();
    return (double) getMetric(metric) / (singleCount + getMetric(Metric.BATCH_CALLS));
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

  /** Returns the share of the checks that failed or took over 10 ms. */
  double getTailShare() {
    return 1 - getShareWithin(10);
  }

  long getP99Micros() {
    return latencies.getValueAtPercentile(99);
  }

  /** Returns a lower bound of the share of the calls that none of {@code counters} counts. */
  double getShareWithout(Metric... counters) {
    return Math.max(0, 1 - Arrays.stream(counters).mapToDouble(this::getPerCall).sum());
  }

  void addInterval(Interval other) {
    latencies.add(other.latencies);
    batchLatencies.add(other.batchLatencies);
    echoLatencies.add(other.echoLatencies);
    other.metrics.forEach(this::recordMetric);
    other.readerLoads.forEach(
        (metric, loads) -> loads.forEach((reader, value) -> addReaderLoad(reader, metric, value)));
  }
}
