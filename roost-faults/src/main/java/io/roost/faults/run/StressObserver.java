package io.roost.faults.run;

import io.roost.devstore.StoreControlClient;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.check.Promise;
import io.roost.faults.check.Report;
import io.roost.faults.load.HttpCalls;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Checks the state of the servers after a stress run's load. */
record StressObserver(List<ManagedProcess> readers, ManagedProcess writer, Report report) {
  /** 10 s, plus the time of the polls. A slow machine thus gets more. */
  private static final int IDLE_POLL_COUNT = 100;

  private static final int POLL_INTERVAL_MILLIS = 100;
  private static final int LATENCY_SAMPLE_COUNT = 200;

  /** Bounds a cached check's median latency by that of a control request to the store. */
  private static final int MAX_LATENCY_FACTOR = 10;

  private static final List<String> IDLE_GAUGES =
      List.of(
          "roost_admitted_bytes",
          "roost_checks_pending_bytes",
          "roost_connection_buffer_bytes",
          "roost_scans_active",
          "roost_scans_queued",
          "roost_scans_reserved_bytes",
          "roost_store_queued",
          "roost_store_buffer_bytes");

  /** Requires that each gauge returns to 0. Background reads may raise it again. */
  void checkIdleBudgets() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Gauge> busyGauges =
        new ArrayList<>(List.of(new Gauge(writer, "roost_writer_active_loads")));
    readers.forEach(reader -> IDLE_GAUGES.forEach(name -> busyGauges.add(new Gauge(reader, name))));
    for (int pollCount = 0; pollCount < IDLE_POLL_COUNT && !busyGauges.isEmpty(); pollCount++) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      for (Gauge gauge : List.copyOf(busyGauges)) {
        if (gauge.readValue() == 0) {
          busyGauges.remove(gauge);
        }
      }
    }
    report.addMeasurement("Budgets idle after ms", (System.nanoTime() - startNanos) / 1_000_000);
    for (Gauge gauge : busyGauges) {
      report.addViolation(
          Promise.AVAILABILITY,
          "budget is not idle",
          gauge.service().getName() + " " + gauge.name() + " " + gauge.readValue());
    }
  }

  private record Gauge(ManagedProcess service, String name) {
    long readValue() throws IOException, InterruptedException {
      return HttpCalls.readMetrics(service.getUri(), HttpCalls.TIMEOUT).applyAsLong(name);
    }
  }

  /** Alternates the two requests, so that the machine's load slows both alike. */
  void checkLatency(StoreControlClient store) throws IOException, InterruptedException {
    for (ManagedProcess reader : readers) {
      long[] checkMicros = new long[LATENCY_SAMPLE_COUNT];
      long[] storeMicros = new long[LATENCY_SAMPLE_COUNT];
      for (int index = 0; index < LATENCY_SAMPLE_COUNT; index++) {
        checkMicros[index] = timeRequest(reader.getUri().resolve("/v1/contains?q=small-0&id=7"));
        long startNanos = System.nanoTime();
        store.getSettings();
        storeMicros[index] = (System.nanoTime() - startNanos) / 1000;
      }
      String medians =
          "%d us, against %d".formatted(getMedian(checkMicros), getMedian(storeMicros));
      report.addMeasurement(reader.getName() + " median check", medians);
      if (getMedian(checkMicros) > MAX_LATENCY_FACTOR * getMedian(storeMicros)) {
        report.addViolation(
            Promise.AVAILABILITY, "latency is high", reader.getName() + " " + medians);
      }
    }
  }

  /** A failed request counts as the slowest. */
  private static long timeRequest(URI uri) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    int status = HttpCalls.sendRequest("GET", uri).statusCode();
    return status == 200 ? (System.nanoTime() - startNanos) / 1000 : Integer.MAX_VALUE;
  }

  private static long getMedian(long[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }

  void checkPeakMemory() throws IOException, InterruptedException {
    for (ManagedProcess reader : readers) {
      ToLongFunction<String> metrics = HttpCalls.readMetrics(reader.getUri(), HttpCalls.TIMEOUT);
      long peakBytes = metrics.applyAsLong("roost_memory_peak_resident_bytes");
      report.addMeasurement(reader.getName() + " peak resident MiB", peakBytes >> 20);
      report.addMeasurement(
          reader.getName() + " timeouts", metrics.applyAsLong("roost_request_timeouts_total"));
      if (peakBytes > (long) Testbed.MEMORY_LIMIT_MIB << 20) {
        report.addViolation(
            Promise.P9, "memory limit exceeded", reader.getName() + " " + peakBytes);
      }
    }
  }
}
