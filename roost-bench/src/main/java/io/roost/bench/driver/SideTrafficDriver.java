package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.SideTraffic;
import io.roost.bench.workload.Traffic;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Sends a scenario's side traffic open-loop and verifies its answers. Its requests are not among
 * the reported checks, so the scenario's window shows what it does to those.
 */
final class SideTrafficDriver {
  private static final int MAX_PENDING_REQUESTS = 1000;

  private SideTrafficDriver() {}

  /** Returns a summary of the requests, once all have ended. */
  static String sendRequests(
      RunContext run, CheckClient client, Dataset dataset, Scenario scenario) {
    var permits = new Semaphore(MAX_PENDING_REQUESTS);
    var latencies = new ConcurrentHistogram(3);
    var failedCount = new LongAdder();
    String name = "side traffic " + Formats.formatName(scenario.getSidePattern());
    run.recorder.recordWindow(new Window(name, scenario.startSecond(), scenario.getEndSecond()));
    SideTraffic requests = scenario.createSideTraffic(new Traffic(dataset, run.settings.traffic()));
    while (requests.hasNext() && run.clock.getNanos() < run.endNanos) {
      SideTraffic.Request request = requests.next();
      long sentNanos = run.clock.sleepUntil(request.timeNanos());
      permits.acquireUninterruptibly();
      var _ =
          client
              .sendCheck(request.query(), request.ids())
              .thenAccept(answer ->
                  run.verifier.verifyCheck(request.query(), request.ids(), sentNanos, answer))
              .whenComplete((_, failure) -> {
                latencies.recordValue(run.clock.getNanos() - request.timeNanos());
                failedCount.add(failure == null ? 0 : 1);
                permits.release();
              });
    }
    permits.acquireUninterruptibly(MAX_PENDING_REQUESTS);
    return "Ended %s: %d requests, %d failed, p50 %.2f ms, p99 %.2f ms"
        .formatted(
            name,
            latencies.getTotalCount(),
            failedCount.sum(),
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6);
  }
}
