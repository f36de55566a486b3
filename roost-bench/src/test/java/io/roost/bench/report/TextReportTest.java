package io.roost.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bench.workload.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards send 200 checks of 0.1 ms a second, which are 20,000 in the measured period. */
class TextReportTest {
  private final RunResult first = RunResultTest.createResult(0, Map.of());
  private final RunResult second = RunResultTest.createResult(1, Map.of());

  @TempDir Path directory;

  private String formatReport(String... faults) throws IOException {
    Path file = directory.resolve("shard.json.gz");
    ResultFiles.writeResult(first, file);
    RunResult merged =
        RunResult.mergeShards(
            List.of(ResultFiles.readResult(file), second),
            Stream.of(faults).map(Window::parse).toList());
    return TextReport.formatSummary(merged, OptionalDouble.empty()).replaceAll(" +", " ");
  }

  @Test
  void reportsRoundTripsHedgesAndZoneLocality() throws IOException {
    Map.of(
            Metric.HEDGES, 400,
            Metric.RETRIES, 100,
            Metric.CROSS_ZONE_REQUESTS, 2_050,
            Metric.FORWARDED_CHECKS, 1_000,
            Metric.PEER_REQUESTS, 1_500)
        .forEach(first.seconds().get(50)::recordMetric);

    assertThat(formatReport())
        .contains("hedges add 2.000%, retries add 0.500%, 90.000% go to the client's zone")
        .contains("Round trips per call 1.100, 0.075 of them between readers")
        .contains("one round trip at least 92.500%", "inside their zone at least 84.750%");
  }

  @Test
  void balanceComparesEachReadersTotalOverTheMeasuredPeriod() throws IOException {
    first.seconds().get(0).recordMetric("b:1", Metric.READER_CHECK_REQUESTS, 9_000);
    first.seconds().get(50).recordMetric("a:1", Metric.READER_CHECK_REQUESTS, 150);
    first.seconds().get(51).recordMetric("a:1", Metric.READER_CHECK_REQUESTS, 150);
    first.seconds().get(52).recordMetric("b:1", Metric.READER_CHECK_REQUESTS, 200);
    first.seconds().get(50).recordMetric(Metric.PEER_REQUESTS, 0);

    assertThat(formatReport()).contains("Busiest reader over the mean requests 1.20x");
  }

  @Test
  void latencyIsComparedWithTheEchoBeforeTheTraffic() throws IOException {
    first.idlePeriod().echoLatencies().recordValueWithCount(50, 100);
    first.seconds().get(50).echoLatencies().recordValueWithCount(80, 100);
    second.idlePeriod().recordMetric(Metric.ECHO_REQUESTS, 100);
    second.idlePeriod().recordMetric(Metric.ECHO_CPU_MICROS, 1_250);

    assertThat(formatReport())
        .contains("Echo before the traffic p50 0.050", "Echo under load p50 0.080")
        .contains("12.5 us of CPU per request", "p99 over the lower echo's 2.00x");
  }

  @Test
  void faultIsComparedWithTheSecondsBeforeIt() throws IOException {
    first.seconds().get(49).latencies().recordValueWithCount(20_000, 250);
    first.seconds().get(50).latencies().recordValueWithCount(20_000, 250);
    first.seconds().get(35).recordMetric(Metric.CACHE_MISSES, 20);
    first.seconds().get(44).recordMetric(Metric.CACHE_MISSES, 40);
    first.seconds().get(109).recordMetric(Metric.FAILED_CHECKS, 30);

    assertThat(formatReport("stall@40+40"))
        .contains("20.000% over 10 ms (+20.000 points), 1.778% misses (+1.278 points)")
        .contains("First 10 s (40-50)", "After 30 s (70-80)", "30 failed (0.500%)")
        .contains("during: from 5 s, after the end: not within 30 s");
  }

  @Test
  void verdictStatesTheFailedChecks() throws IOException {
    first.seconds().get(0).recordMetric(Metric.FAILED_CHECKS, 20);
    assertThat(formatReport())
        .endsWith("Verdict valid; failed checks: 0 after the warm-up, 20 (1.000%) in it\n");

    first.seconds().get(50).recordMetric(Metric.FAILED_CHECKS, 12_200);
    assertThat(formatReport())
        .contains("Verdict FAILED CHECKS; failed checks: 12200 (61.000%) after the warm-up");
  }

  @Test
  void eachPhaseHasItsOwnWorstWindow() throws IOException {
    first.windows().add(Window.createPhase(new Phase("burst", 30, 50)));
    first.windows().add(Window.createPhase(new Phase("campaign starts", 45, 55)));
    first.seconds().get(49).latencies().recordValueWithCount(Interval.FAILED_MICROS, 30);
    first.seconds().get(85).latencies().recordValueWithCount(200, 30);
    first.seconds().get(85).batchLatencies().recordValueWithCount(200, 30);

    assertThat(formatReport("kill@80+10"))
        .contains("\nsteady 45 0.100 10 ", "\nburst 20 inf 40 0.100 ", "\ncampaign starts 5 0.100")
        .contains("\nkill 10 0.200 80 0.200 0.100 0.200 ", "\nafter kill 20 0.100 90 ")
        .contains("\nwhole run 100 inf 40 ");
  }

  @Test
  void restartIsTimedFromTheLastOpenPort() throws IOException {
    var restart = new Window.Restart(50, Map.of("opted-out", 1.5));
    first.windows().add(new Window("restart", 40, 60, "", Window.Kind.FAULT, restart));
    first.seconds().get(56).recordMetric(Metric.FAILED_CHECKS, 1);
    first.seconds().get(70).recordMetric(Metric.CACHE_MISSES, 100);

    assertThat(formatReport())
        .contains("in second 50, then failed checks for 7 s, misses + failures under 1% from 21 s")
        .contains("Reads of global segments opted-out 1.50x");
  }

  @Test
  void reportsWhenTheCachesAreFull() throws IOException {
    first.seconds().get(50).recordMetric(Metric.READER_COUNT, 2);
    first.seconds().get(50).recordMetric(Metric.READER_CACHE_CAPACITY_BYTES, 100);
    first.seconds().get(60).recordMetric(Metric.FLEET_CACHED_BYTES, 96);
    assertThat(formatReport()).contains("Caches 95% full never, at most 48.000%");

    first.seconds().get(60).recordMetric(Metric.FLEET_CACHED_BYTES, 96);
    assertThat(formatReport()).contains("Caches 95% full after 61 s");
  }
}
