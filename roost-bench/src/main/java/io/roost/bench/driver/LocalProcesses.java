package io.roost.bench.driver;

import io.roost.bench.report.Metric;
import io.roost.devstore.cluster.ManagedProcess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The servers that this process started, and can therefore stop and measure. */
public record LocalProcesses(
    List<ManagedProcess> readers, List<ManagedProcess> writers, List<ManagedProcess> stores) {
  public static final LocalProcesses NONE = new LocalProcesses(List.of(), List.of(), List.of());

  /** Returns the CPU time of this process, the writers and the stores. Readers report their own. */
  Map<Metric, Long> readCpuTotals() {
    return Map.of(
        Metric.DRIVER_CPU_MICROS, readCpuMicros(ProcessHandle.current().pid()),
        Metric.WRITER_CPU_MICROS, sumCpuMicros(writers),
        Metric.STORE_CPU_MICROS, sumCpuMicros(stores));
  }

  /** Returns the CPU time of {@code processes} since their latest starts. */
  public static long sumCpuMicros(List<ManagedProcess> processes) {
    return processes.stream().mapToLong(process -> readCpuMicros(process.getPid())).sum();
  }

  /** Returns 0 for a process that has exited. */
  public static long readCpuMicros(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(TimeUnit.MICROSECONDS::convert)
        .orElse(0L);
  }

  Stream<ManagedProcess> findExitedProcesses() {
    return Stream.of(readers, writers, stores)
        .flatMap(List::stream)
        .filter(each -> !each.isAlive());
  }
}
