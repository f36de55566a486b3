package io.roost.reader.service;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import io.roost.storage.store.RateLimitedLogger;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.event.Level;

/**
 * Latency histograms and error counters of all front ends. Thread-safe. The buckets are kept here
 * because the Prometheus client cannot record a whole pipeline of checks in one update.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals only index arrays in this class.
public final class RequestMetrics {
  /** The classes of request whose latencies differ by orders of magnitude. */
  public enum Operation {
    CHECK,
    SCAN,
    OTHER
  }

  private static final double[] UPPER_BOUND_SECONDS = {
    0.0001, 0.0005, 0.001, 0.002, 0.005, 0.02, 0.05, 0.1, 0.3, 1, 5, 30, Double.POSITIVE_INFINITY
  };

  private final LongAdder[] bucketCounts =
      createCounters(Operation.values().length * UPPER_BOUND_SECONDS.length);
  private final LongAdder[] totalNanos = createCounters(Operation.values().length);
  private final LongAdder[] errorCounts = createCounters(ErrorCode.values().length);
  private final LongAdder timeoutCount = new LongAdder();
  private final RateLimitedLogger timeoutLogger =
      new RateLimitedLogger(RequestMetrics.class, Level.WARN);
  private final RateLimitedLogger logger = new RateLimitedLogger(RequestMetrics.class, Level.ERROR);

  /** Records {@code requestCount} answered requests that were decoded at {@code startNanos}. */
  public void recordLatency(Operation operation, long startNanos, int requestCount) {
    long elapsedNanos = System.nanoTime() - startNanos;
    int bucket = 0;
    while (elapsedNanos * 1e-9 > UPPER_BOUND_SECONDS[bucket]) {
      bucket++;
    }
    getBucket(operation, bucket).add(requestCount);
    totalNanos[operation.ordinal()].add(elapsedNanos * requestCount);
  }

  /** Counts an error reply, and logs a server-side failure. */
  public void recordError(RoostException error) {
    errorCounts[error.getCode().ordinal()].increment();
    if (error.getCode().getHttpStatus() == 500) {
      logger.logMessage("A request failed with " + error.getCode().getWireName(), error);
    } else if (error.equals(Overload.getTimeoutError())) {
      timeoutCount.increment();
      timeoutLogger.logMessage("An admitted request was cancelled at its deadline", null);
    }
  }

  List<MetricSnapshot> collectSnapshots() {
    var latencies =
        HistogramSnapshot.builder()
            .name("roost_request_duration_seconds")
            .help("Time from decoding a request to its answer");
    for (Operation operation : Operation.values()) {
      long[] counts = new long[UPPER_BOUND_SECONDS.length];
      Arrays.setAll(counts, bucket -> getBucket(operation, bucket).sum());
      latencies.dataPoint(
          HistogramSnapshot.HistogramDataPointSnapshot.builder()
              .labels(Labels.of("operation", operation.name().toLowerCase(Locale.ROOT)))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUND_SECONDS, counts))
              .sum(totalNanos[operation.ordinal()].sum() * 1e-9)
              .build());
    }
    var errors =
        CounterSnapshot.builder()
            .name("roost_request_errors")
            .help("Refused and failed requests by error code");
    for (ErrorCode code : ErrorCode.values()) {
      errors.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(Labels.of("code", code.getWireName()))
              .value(errorCounts[code.ordinal()].doubleValue())
              .build());
    }
    var timeouts =
        CounterSnapshot.builder()
            .name("roost_request_timeouts")
            .help("Admitted requests that were cancelled at their deadlines")
            .dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .value(timeoutCount.doubleValue())
                    .build());
    return List.of(latencies.build(), errors.build(), timeouts.build());
  }

  private LongAdder getBucket(Operation operation, int bucket) {
    return bucketCounts[operation.ordinal() * UPPER_BOUND_SECONDS.length + bucket];
  }

  private static LongAdder[] createCounters(int count) {
    return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
  }
}
