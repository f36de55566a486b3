package io.roost.bench.driver;

import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.protocol.HostPort;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Samples each reader's metrics, the store's counters and this machine's load once a second. */
final class FleetMonitor {
  private final RunContext run;
  private final ReaderHttpClient http;

  FleetMonitor(RunContext run, ReaderHttpClient http) {
    this.run = run;
    this.http = http;
  }

  /** Gives each source its own task, so that a paused one does not delay the others. */
  void startSampling(List<HostPort> readers, StoreMonitor storeMonitor) {
    readers.forEach(reader -> startSampler(() -> readReaderMetrics(reader)));
    storeMonitor.getSources().forEach(this::startSampler);
    var system = ManagementFactory.getOperatingSystemMXBean();
    startSampler(() ->
        Map.of(
            Metric.READER_COUNT,
            (long) readers.size(),
            Metric.LOAD_AVERAGE,
            Math.round(system.getSystemLoadAverage())));
  }

  private void startSampler(Supplier<Map<Metric, Long>> source) {
    run.startTask("monitor", () -> sampleSource(source));
  }

  /** The first sample that succeeds is only the base of the counters. */
  private void sampleSource(Supplier<Map<Metric, Long>> source) {
    Map<Metric, Long> previousValues = new EnumMap<>(Metric.class);
    int second = 0;
    while (second <= run.settings.countSeconds()) {
      run.clock.sleepUntilSecond(second);
      try {
        for (var sample : source.get().entrySet()) {
          Metric metric = sample.getKey();
          long value = sample.getValue();
          long increase = value - previousValues.getOrDefault(metric, value);
          previousValues.put(metric, value);
          boolean restarted = increase < 0;
          run.recorder.recordMetric(
              second - 1, metric, metric.isGauge() || restarted ? value : increase);
        }
      } catch (RuntimeException failure) {
        run.recorder.recordFailure(Outcome.FAILED_SAMPLE, run.clock.getNanos(), failure);
      }
      second = run.clock.getSecond() + 1;
    }
  }

  private Map<Metric, Long> readReaderMetrics(HostPort reader) {
    String text = http.fetchBody(reader, "/metrics").join();
    long peakBytes = (long) parseSample(text, "roost_memory_peak_resident_bytes");
    long limitBytes = (long) parseSample(text, "roost_memory_limit_bytes");
    if (peakBytes > limitBytes) {
      run.recorder.recordProblem(
          Outcome.MEMORY_LIMIT_EXCEEDED,
          run.clock.getNanos(),
          reader + " has a peak RSS of " + peakBytes + " bytes and a limit of " + limitBytes);
    }
    return Map.of(
        Metric.CACHE_MISSES, (long) parseSample(text, "roost_cache_misses_total"),
        Metric.READER_CPU_MICROS, (long) (1e6 * parseSample(text, "process_cpu_seconds_total")),
        Metric.READER_CACHE_CAPACITY_BYTES, (long) parseSample(text, "roost_cache_capacity_bytes"),
        Metric.READER_PEAK_RSS_BYTES, peakBytes);
  }

  /** Returns the value of a metric without labels from Prometheus text. */
  private static double parseSample(String text, String name) {
    String prefix = "\n" + name + " ";
    int start = text.indexOf(prefix);
    if (start < 0) {
      throw new IllegalStateException("/metrics has no sample named " + name);
    }
    return Double.parseDouble(
        text.substring(start + prefix.length(), text.indexOf('\n', start + 1)));
  }
}
