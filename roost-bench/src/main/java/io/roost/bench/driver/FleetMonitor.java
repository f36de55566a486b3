package io.roost.bench.driver;

import static java.util.Objects.requireNonNull;

import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.protocol.HostPort;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Samples each reader's metrics, the store's counters and this machine's load. */
public final class FleetMonitor {

  private static final Map<Metric, String> SAMPLE_NAMES =
      Map.of(
          Metric.CACHE_MISSES,
          "roost_cache_misses_total",
          Metric.READER_CACHE_CAPACITY_BYTES,
          "roost_cache_capacity_bytes",
          Metric.FLEET_CACHED_BYTES,
          "roost_cache_used_bytes",
          Metric.FORWARDED_CHECKS,
          "roost_checks_forwarded_total",
          Metric.PEER_REQUESTS,
          "roost_peer_requests_total",
          Metric.READER_CHECK_REQUESTS,
          "roost_request_duration_seconds_count{operation=\"check\"}");

  /** The metrics that are sums of the samples with a prefix, of which a reader may have none. */
  private static final Map<Metric, String> SAMPLE_PREFIXES =
      Map.of(
          Metric.STORE_DATA_REQUESTS, "roost_store_requests_total",
          Metric.STORE_CHECK_READS, "roost_store_fetches_total{priority=\"check\"}",
          Metric.DISK_CHECK_READS, "roost_disk_check_reads_total",
          Metric.DISK_WRITTEN_BYTES, "roost_disk_written_bytes_total",
          Metric.DISK_FAILURES, "roost_disk_failures_total",
          Metric.FLEET_DISK_BYTES, "roost_disk_used_bytes");

  private final RunContext run;
  private final ReaderHttpClient http;

  FleetMonitor(RunContext run, ReaderHttpClient http) {
    this.run = run;
    this.http = http;
  }

  void startSampling(List<HostPort> readers, StoreMonitor storeMonitor) {
    var sampler = new Sampler(run);
    readers.forEach(reader -> sampler.startSampling(reader.toString(), new ReaderSource(reader)));
    storeMonitor.getSources().forEach(sampler::startSampling);
    var system = ManagementFactory.getOperatingSystemMXBean();
    sampler.startSampling(() ->
        Map.of(
            Metric.READER_COUNT,
            (long) readers.size(),
            Metric.LOAD_AVERAGE,
            Math.round(system.getSystemLoadAverage())));
  }

  /** Returns a reader's current total of one of the metrics that it has a single sample of. */
  public static long readCounter(ReaderHttpClient http, HostPort reader, Metric metric) {
    String text = http.fetchBody(reader, "/metrics").join();
    return (long) parseSample(text, requireNonNull(SAMPLE_NAMES.get(metric)));
  }

  /** Returns the value of one sample from Prometheus text. {@code name} includes any labels. */
  static double parseSample(String text, String name) {
    String prefix = "\n" + name + " ";
    int start = text.indexOf(prefix);
    if (start < 0) {
      throw new IllegalStateException("/metrics has no sample named " + name);
    }
    return Double.parseDouble(
        text.substring(start + prefix.length(), text.indexOf('\n', start + 1)));
  }

  private static long sumSamples(String text, String prefix) {
    return (long)
        text.lines()
            .filter(line -> line.startsWith(prefix))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .sum();
  }

  private final class ReaderSource implements Supplier<Map<Metric, Long>> {
    private final HostPort reader;
    private long previousMemberCount;
    private long memberCountChanges;

    ReaderSource(HostPort reader) {
      this.reader = reader;
    }

    @Override
    public Map<Metric, Long> get() {
      String text = http.fetchBody(reader, "/metrics").join();
      Map<Metric, Long> values = new EnumMap<>(Metric.class);
      SAMPLE_NAMES.forEach((metric, name) -> values.put(metric, (long) parseSample(text, name)));
      SAMPLE_PREFIXES.forEach((metric, prefix) -> values.put(metric, sumSamples(text, prefix)));
      values.put(
          Metric.READER_CPU_MICROS, (long) (1e6 * parseSample(text, "process_cpu_seconds_total")));
      values.put(Metric.READER_PEAK_RSS_BYTES, verifyPeakMemory(text));
      long memberCount = (long) parseSample(text, "roost_members");
      memberCountChanges += memberCount == previousMemberCount ? 0 : 1;
      previousMemberCount = memberCount;
      values.put(Metric.MEMBER_COUNT_CHANGES, memberCountChanges);
      return values;
    }

    private long verifyPeakMemory(String text) {
      long peakBytes = (long) parseSample(text, "roost_memory_peak_resident_bytes");
      long limitBytes = (long) parseSample(text, "roost_memory_limit_bytes");
      if (peakBytes > limitBytes) {
        run.recorder.recordProblem(
            Outcome.MEMORY_LIMIT_EXCEEDED,
            run.clock.getNanos(),
            reader + " has a peak RSS of " + peakBytes + " bytes and a limit of " + limitBytes);
      }
      return peakBytes;
    }
  }
}
