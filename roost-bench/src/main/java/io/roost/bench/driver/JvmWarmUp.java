package io.roost.bench.driver;

import io.roost.bench.report.Interval;
import io.roost.bench.report.Metric;
import io.roost.bench.report.RunSettings;
import io.roost.bench.stub.StubReaders;
import io.roost.bench.stub.StubServer;
import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.TrafficModel;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the driver's check path against a stub reader, so that the JIT compiles it while the fleet's
 * caches and JVMs stay cold. The answers are discarded.
 */
final class JvmWarmUp {
  private static final int MAX_SECONDS = 5;

  /** Enough for C2 to compile the path, which one shard's share of the rate may not be. */
  private static final int CHECKS_PER_SECOND = 20_000;

  private JvmWarmUp() {}

  /** Returns the duration, which is at most a tenth of the run's. */
  static int getSeconds(RunSettings settings) {
    return Math.clamp(settings.countSeconds() / 10, 1, MAX_SECONDS);
  }

  /** Returns the number of answered checks. */
  static long sendChecks(RunSettings settings, TrafficModel traffic, Fleet fleet) {
    try (StubServer stub =
            switch (settings.client()) {
              case JAVA -> StubReaders.startNativeServer();
              case HTTP -> StubReaders.startHttpServer();
            };
        var clients =
            new ZoneClients(
                settings,
                new Fleet(
                    fleet.store(),
                    List.of(stub.getAddress()),
                    List.of(),
                    List.of(),
                    Fleet.Tokens.NONE),
                0)) {
      Instant start = Instant.now();
      var run = new RunContext(settings.withPeriods(0, getSeconds(settings)), start);
      int streamCount = (int) Math.ceil(settings.traffic().getCallsPerSecond() / CHECKS_PER_SECOND);
      // The stub answers no batches.
      Iterator<CheckRequest> singles =
          Stream.generate(traffic.createRequestStream(0, streamCount))
              .filter(request -> request.ids().length == 1)
              .iterator();
      new CheckDriver(run, clients).sendChecks(singles::next);
      Interval total = run.recorder.getResult(start, List.of()).sumMeasuredSeconds();
      return total.getCheckCount() - total.getMetric(Metric.FAILED_CHECKS);
    }
  }
}
