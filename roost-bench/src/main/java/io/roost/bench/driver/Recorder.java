package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Interval;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.Timing;
import io.roost.bench.report.Window;
import io.roost.bench.workload.CheckRequest;
import io.roost.protocol.RoostException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects the result of one driver. Thread-safe. */
final class Recorder {
  /** Of each outcome, once for the warm-up and once for the measured period. */
  private static final int MAX_DESCRIPTION_COUNT = 2;

  private final RunSettings settings;
  private final List<Interval> seconds;
  private final Interval idlePeriod = Interval.createEmpty();
  private final Interval discarded = Interval.createEmpty();
  private final Map<Timing, Histogram> timings = new ConcurrentSkipListMap<>();
  // Lock-free, as the metrics of an Interval are.
  private final Map<Outcome, Long> outcomes = new ConcurrentSkipListMap<>();
  private final Map<Outcome, Long> measuredOutcomes = new ConcurrentSkipListMap<>();
  private final List<Window> windows = new CopyOnWriteArrayList<>();
  private final List<String> problems = new CopyOnWriteArrayList<>();

  Recorder(RunSettings settings) {
    this.settings = settings;
    seconds = Stream.generate(Interval::createEmpty).limit(settings.countSeconds()).toList();
  }

  boolean isMeasured(long timeNanos) {
    return RunClock.toSecond(timeNanos) >= settings.warmUpSeconds();
  }

  void recordCheck(CheckRequest request, long answeredNanos) {
    recordLatency(request, Math.ceilDiv(answeredNanos - request.timeNanos(), 1_000));
  }

  void recordFailedCheck(CheckRequest request, Throwable failure) {
    recordLatency(request, Interval.FAILED_MICROS);
    recordMetric(
        RunClock.toSecond(request.timeNanos()), Metric.FAILED_CHECKS, request.ids().length);
    recordFailure(Outcome.FAILED_CALL, request.timeNanos(), failure);
  }

  /** Every id of a batch has the batch's latency. */
  private void recordLatency(CheckRequest request, long micros) {
    Interval interval = seconds.get(RunClock.toSecond(request.timeNanos()));
    int idCount = request.ids().length;
    long value = Math.min(micros, Interval.FAILED_MICROS);
    interval.latencies().recordValueWithCount(value, idCount);
    if (idCount > 1) {
      interval.batchLatencies().recordValueWithCount(value, idCount);
      interval.recordMetric(Metric.BATCH_CALLS, 1);
    }
    if (micros > Interval.SLOW_MICROS) {
      interval.recordMetric(Metric.getSlowCheckMetric(request.kind()), idCount);
    }
  }

  void recordEcho(long scheduledNanos, long answeredNanos, @Nullable Throwable failure) {
    long micros = Math.ceilDiv(answeredNanos - scheduledNanos, 1_000);
    if (failure != null) {
      micros = Interval.FAILED_MICROS;
      recordFailure(Outcome.FAILED_ECHO, scheduledNanos, failure);
    }
    getInterval(RunClock.toSecond(scheduledNanos))
        .echoLatencies()
        .recordValue(Math.min(micros, Interval.FAILED_MICROS));
  }

  /** For a {@code second} outside the run, returns an interval that is not reported. */
  Interval getInterval(int second) {
    if (second < -settings.echoSeconds() || second >= seconds.size()) {
      return discarded;
    }
    return second < 0 ? idlePeriod : seconds.get(second);
  }

  void recordMetric(int second, Metric metric, long value) {
    getInterval(second).recordMetric(metric, value);
  }

  /** Ignores an operation that started during the warm-up. */
  void recordTiming(Timing timing, long startNanos, long endNanos) {
    if (isMeasured(startNanos)) {
      timings
          .computeIfAbsent(timing, _ -> Interval.createHistogram())
          .recordValue(Math.min((endNanos - startNanos) / 1_000, Interval.FAILED_MICROS));
    }
  }

  void recordWindow(Window window) {
    windows.add(window);
  }

  /** Returns how often {@code outcome} has now occurred. */
  long recordOutcome(Outcome outcome) {
    return outcomes.merge(outcome, 1L, Long::sum);
  }

  void recordFailure(Outcome outcome, long timeNanos, Throwable failure) {
    recordProblem(
        outcome,
        timeNanos,
        () -> {
          RoostException error = RoostException.from(failure);
          return error.getCode().getWireName() + ": " + error.getMessage();
        });
  }

  void recordProblem(Outcome outcome, long timeNanos, String description) {
    recordProblem(outcome, timeNanos, () -> description);
  }

  /** Only the first few are described, because a collapsed fleet fails 100,000 calls a second. */
  void recordProblem(Outcome outcome, long timeNanos, Supplier<String> description) {
    long count = recordOutcome(outcome);
    if (isMeasured(timeNanos)) {
      count = measuredOutcomes.merge(outcome, 1L, Long::sum);
    }
    if (count <= MAX_DESCRIPTION_COUNT) {
      problems.add(
          Formats.formatName(outcome)
              + " at "
              + RunClock.toSecond(timeNanos)
              + " s: "
              + description.get().strip());
    }
  }

  /** Returns a view that is complete once every task has ended. */
  RunResult getResult(Instant start, List<Integer> checkShards) {
    return new RunResult(
        settings,
        start.toEpochMilli(),
        checkShards,
        idlePeriod,
        seconds,
        timings,
        outcomes,
        windows,
        problems);
  }
}
