package io.roost.bench.driver;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.roost.bench.report.Interval;
import io.roost.bench.report.Metric;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.TrafficModel;
import io.roost.bench.workload.Variant;
import io.roost.bench.workload.Workload;
import io.roost.storage.store.StoreLocation;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Instant;
import java.util.List;

/**
 * Sends the traffic of {@code peak-local} to a {@link StubFleet} that has the fault of the first
 * argument for 10 s, and prints the cost of the drivers and their clients for each second. See
 * journal/decisions/client-under-overload.md.
 */
public final class StubFleetBenchmark {
  private static final int DRIVER_COUNT = 3;
  private static final int HEALTHY_START_SECOND = 10;
  private static final int FAULT_START_SECOND = 16;
  private static final int FAULT_END_SECOND = 26;
  private static final int END_SECOND = 34;
  private static final long RECOVERED_P99_MICROS = 100_000;

  private StubFleetBenchmark() {}

  public static void main(String[] arguments) {
    StubFleet.Fault fault = StubFleet.Fault.valueOf(arguments[0]);
    var settings =
        new RunSettings(
            Scale.PEAK_LOCAL.createDatasetSettings(1, Variant.STANDARD),
            Scale.PEAK_LOCAL.createTrafficSettings(1, Workload.TENANTS, Variant.STANDARD),
            RunSettings.ClientKind.JAVA,
            /* zoneCount= */ 3,
            /* echoSeconds= */ 1,
            /* warmUpSeconds= */ 0,
            END_SECOND,
            /* shardCount= */ 1,
            DRIVER_COUNT);
    // The rate is constant during a warm-up.
    TrafficModel traffic = settings.withPeriods(END_SECOND, 180).createTrafficModel();
    try (var stubs = new StubFleet(Scale.PEAK_LOCAL.getReaderCount(), settings.zoneCount())) {
      var store = new StoreLocation("unused", "", List.of(URI.create("http://127.0.0.1:1")), null);
      var fleet = new Fleet(store, stubs.listAddresses(), List.of(), List.of(), Fleet.Tokens.NONE);
      JvmWarmUp.sendChecks(settings, traffic, fleet);
      Instant start = Instant.now().plusSeconds(1);
      var run = new RunContext(settings, start);
      for (int index = 0; index < DRIVER_COUNT; index++) {
        var clients = new ZoneClients(settings, fleet, index);
        var requests = traffic.createRequestStream(index, DRIVER_COUNT);
        run.startTask("checks", () -> new CheckDriver(run, clients).sendChecks(requests));
      }
      double[] cpuSeconds = new double[END_SECOND + 1];
      double[] allocatedBytes = new double[END_SECOND + 1];
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
      for (int second = 0; second <= END_SECOND; second++) {
        run.clock.sleepUntilSecond(second);
        boolean hasFault = second >= FAULT_START_SECOND && second < FAULT_END_SECOND;
        stubs.setFault(hasFault ? fault : StubFleet.Fault.NONE);
        long stubId = stubs.getThreadId();
        cpuSeconds[second] = (system.getProcessCpuTime() - threads.getThreadCpuTime(stubId)) / 1e9;
        allocatedBytes[second] =
            (double)
                (threads.getTotalThreadAllocatedBytes() - threads.getThreadAllocatedBytes(stubId));
      }
      run.waitForTasks();
      printReport(run.recorder.getResult(start, List.of(0)), cpuSeconds, allocatedBytes);
    }
  }

  private static void printReport(RunResult result, double[] cpuSeconds, double[] allocatedBytes) {
    int recoveredSecond = FAULT_END_SECOND;
    for (int second = 0; second < END_SECOND; second++) {
      Interval interval = result.sumSeconds(second, second + 1);
      long p99Micros = interval.latencies().getValueAtPercentile(99);
      if (second >= FAULT_END_SECOND && p99Micros > RECOVERED_P99_MICROS) {
        recoveredSecond = second + 1;
      }
      System.out.printf(
          "%2d s: %6d ids, %6d failed, p50 %10d us, p99 %10d us, %.2f cores, %3.0f MB%n",
          second,
          interval.getCheckCount(),
          interval.getMetric(Metric.FAILED_CHECKS),
          interval.latencies().getValueAtPercentile(50),
          p99Micros,
          cpuSeconds[second + 1] - cpuSeconds[second],
          (allocatedBytes[second + 1] - allocatedBytes[second]) / 1e6);
    }
    System.out.printf(
        "healthy: %.2f cores, %.0f MB/s; fault: %.2f cores, %.0f MB/s, %d failed; recovery: %d s%n",
        computeRate(cpuSeconds, HEALTHY_START_SECOND, FAULT_START_SECOND),
        computeRate(allocatedBytes, HEALTHY_START_SECOND, FAULT_START_SECOND) / 1e6,
        computeRate(cpuSeconds, FAULT_START_SECOND, FAULT_END_SECOND),
        computeRate(allocatedBytes, FAULT_START_SECOND, FAULT_END_SECOND) / 1e6,
        result.sumSeconds(FAULT_START_SECOND, END_SECOND).getMetric(Metric.FAILED_CHECKS),
        recoveredSecond - FAULT_END_SECOND);
  }

  private static double computeRate(double[] totals, int startSecond, int endSecond) {
    return (totals[endSecond] - totals[startSecond]) / (endSecond - startSecond);
  }
}
