package io.roost.bench.driver;

import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records sources of metrics once a second, for seconds {@code startSecond..endSecond - 1}. Each
 * source has its own task, so that a paused one does not delay the others.
 */
record Sampler(RunContext run, int startSecond, int endSecond) {
  Sampler(RunContext run) {
    this(run, 0, run.settings.countSeconds());
  }

  void startSampling(Supplier<Map<Metric, Long>> source) {
    startSampling(null, source);
  }

  void startSampling(@Nullable String reader, Supplier<Map<Metric, Long>> source) {
    run.startTask("monitor", () -> sampleSource(reader, source));
  }

  /** The first sample that succeeds is only the base of the counters. */
  private void sampleSource(@Nullable String reader, Supplier<Map<Metric, Long>> source) {
    Map<Metric, Long> previousValues = new EnumMap<>(Metric.class);
    int second = startSecond;
    while (second <= endSecond) {
      run.clock.sleepUntilSecond(second);
      try {
        for (var sample : source.get().entrySet()) {
          Metric metric = sample.getKey();
          long value = sample.getValue();
          long increase = value - previousValues.getOrDefault(metric, value);
          previousValues.put(metric, value);
          boolean restarted = increase < 0;
          run.recorder
              .getInterval(second - 1)
              .recordMetric(reader, metric, metric.isCounter() && !restarted ? increase : value);
        }
      } catch (RuntimeException failure) {
        run.recorder.recordFailure(Outcome.FAILED_SAMPLE, run.clock.getNanos(), failure);
      }
      second = run.clock.getSecond() + 1;
    }
  }
}
