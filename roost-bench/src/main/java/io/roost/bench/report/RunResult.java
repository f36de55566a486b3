package io.roost.bench.report;

import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Everything that one load driver, or all of them together, recorded.
 *
 * @param startEpochMillis the wall-clock time of second 0
 * @param checkShards the indexes of the shards whose checks are included
 * @param idlePeriod the measurement of the echo before second 0
 * @param seconds one interval for each second, warm-up included
 * @param problems a description of the first few violations and failures of each kind
 */
public record RunResult(
    RunSettings settings,
    long startEpochMillis,
    List<Integer> checkShards,
    Interval idlePeriod,
    List<Interval> seconds,
    Map<Timing, Histogram> timings,
    Map<Outcome, Long> outcomes,
    List<Window> windows,
    List<String> problems) {
  static final int WINDOW_SECONDS = 10;

  /**
   * Combines the results of the drivers of one run.
   *
   * @throws io.roost.protocol.RoostException if they belong to different runs, or a shard is
   *     missing or repeated
   */
  public static RunResult mergeShards(List<RunResult> shards, List<Window> addedWindows) {
    RunResult first = shards.getFirst();
    List<Interval> seconds =
        Stream.generate(Interval::createEmpty).limit(first.seconds.size()).toList();
    Interval idlePeriod = Interval.createEmpty();
    Map<Timing, Histogram> timings = new EnumMap<>(Timing.class);
    Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
    for (RunResult shard : shards) {
      checkEqual("settings", first.settings, shard.settings);
      checkEqual("startEpochMillis", first.startEpochMillis, shard.startEpochMillis);
      idlePeriod.addInterval(shard.idlePeriod);
      for (int second = 0; second < seconds.size(); second++) {
        seconds.get(second).addInterval(shard.seconds.get(second));
      }
      shard.timings.forEach((timing, values) ->
          timings.computeIfAbsent(timing, _ -> Interval.createHistogram()).add(values));
      shard.outcomes.forEach((outcome, count) -> outcomes.merge(outcome, count, Long::sum));
    }
    List<Integer> checkShards = concatenateLists(shards, RunResult::checkShards);
    for (int index = 0; index < first.settings.shardCount(); index++) {
      int resultCount = Collections.frequency(checkShards, index);
      if (resultCount != 1) {
        throw Arguments.createError(
            "expected 1 result with the checks of shard " + index + ", but got " + resultCount);
      }
    }
    return new RunResult(
        first.settings,
        first.startEpochMillis,
        checkShards,
        idlePeriod,
        seconds,
        timings,
        outcomes,
        Stream.concat(concatenateLists(shards, RunResult::windows).stream(), addedWindows.stream())
            .toList(),
        concatenateLists(shards, RunResult::problems));
  }

  private static void checkEqual(String name, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw Arguments.createError("results differ in " + name + ": " + expected + " and " + actual);
    }
  }

  private static <T> List<T> concatenateLists(
      List<RunResult> shards, Function<RunResult, List<T>> accessor) {
    return shards.stream().map(accessor).flatMap(List::stream).toList();
  }

  /** Drops the seconds after the first {@code measuredSeconds} of the measured period. */
  public RunResult truncateMeasuredPeriod(int measuredSeconds) {
    Arguments.checkRange("measuredSeconds", measuredSeconds, 1, settings.measuredSeconds());
    RunSettings truncated = settings.withPeriods(settings.warmUpSeconds(), measuredSeconds);
    return new RunResult(
        truncated,
        startEpochMillis,
        checkShards,
        idlePeriod,
        seconds.subList(0, truncated.countSeconds()),
        timings,
        outcomes,
        windows,
        problems);
  }

  /** Sums seconds {@code startSecond..endSecond - 1}, as far as the run covers them. */
  public Interval sumSeconds(int startSecond, int endSecond) {
    Interval sum = Interval.createEmpty();
    for (int second = Math.max(0, startSecond);
        second < Math.min(endSecond, seconds.size());
        second++) {
      sum.addInterval(seconds.get(second));
    }
    return sum;
  }

  /**
   * Returns the start of the 10 seconds inside {@code startSecond..endSecond - 1} with the highest
   * {@code figure}. The window slides by one second, so that no boundary can split a bad period.
   */
  int findWorstWindowStart(int startSecond, int endSecond, ToDoubleFunction<Interval> figure) {
    int worstStart = startSecond;
    double worstValue = Double.NEGATIVE_INFINITY;
    for (int start = startSecond; start + WINDOW_SECONDS <= endSecond; start++) {
      double value = figure.applyAsDouble(sumSeconds(start, start + WINDOW_SECONDS));
      if (value > worstValue) {
        worstValue = value;
        worstStart = start;
      }
    }
    return worstStart;
  }

  /** Sums the seconds after the warm-up. */
  public Interval sumMeasuredSeconds() {
    return sumSeconds(settings.warmUpSeconds(), seconds.size());
  }

  /** Returns the cache capacity of all readers, or 0 if no driver monitored them. */
  public long getFleetCacheBytes() {
    Interval measured = sumMeasuredSeconds();
    return measured.getMetric(Metric.READER_COUNT)
        * measured.getMetric(Metric.READER_CACHE_CAPACITY_BYTES);
  }

  public long getCount(Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  /** Returns the outcomes that make this run invalid. A run counts only if there are none. */
  public List<Outcome> findDisqualifications() {
    return Stream.of(Outcome.values())
        .filter(outcome -> outcome.isDisqualifying() && getCount(outcome) > 0)
        .toList();
  }

  /** Returns the events and faults that start inside the run, in time order. */
  List<Window> sortWindows() {
    List<Window> sorted = new ArrayList<>(windows);
    sorted.removeIf(
        window -> window.kind() == Window.Kind.PHASE || window.startSecond() >= seconds.size());
    sorted.sort(Comparator.comparingInt(Window::startSecond));
    return sorted;
  }
}
