package io.roost.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunResultTest {
  private static final RunSettings SETTINGS = TestSettings.createSettings(10, 100, 2);

  @TempDir Path directory;

  /** Returns a result with 100 checks of 0.1 ms in every second. */
  static RunResult createResult(int shardIndex, Map<Outcome, Long> outcomes) {
    List<Interval> seconds =
        Stream.generate(Interval::createEmpty).limit(SETTINGS.countSeconds()).toList();
    seconds.forEach(second -> second.latencies().recordValueWithCount(100, 100));
    return new RunResult(
        SETTINGS,
        0,
        List.of(shardIndex),
        Interval.createEmpty(),
        seconds,
        Map.of(),
        outcomes,
        new ArrayList<>(),
        List.of());
  }

  @Test
  void mergesResultFilesOfShards() throws IOException {
    RunResult first = createResult(0, Map.of(Outcome.WRONG_ANSWER, 1L));
    RunResult second = createResult(1, Map.of(Outcome.WRONG_ANSWER, 2L));
    for (RunResult shard : List.of(first, second)) {
      shard.seconds().get(50).recordMetric(Metric.CACHE_MISSES, 100);
      shard.seconds().get(50).recordMetric(Metric.READER_PEAK_RSS_BYTES, 7 << 20);
    }
    Path file = directory.resolve("shard.json.gz");
    ResultFiles.writeResult(first, file);

    RunResult merged =
        RunResult.mergeShards(List.of(ResultFiles.readResult(file), second), List.of());

    assertThat(TextReport.formatSummary(merged, OptionalDouble.of(0.005)))
        .contains("20000 sent", "1.000% (lowest possible 0.500%)", "peak RSS 7 MiB")
        .contains("INVALID: wrong-answer 3");
  }

  @Test
  void refusesAMissingOrRepeatedShard() {
    RunResult first = createResult(0, Map.of());

    assertThatThrownBy(() -> RunResult.mergeShards(List.of(first), List.of()))
        .hasMessageContaining("shard 1, but got 0");
    assertThatThrownBy(() -> RunResult.mergeShards(List.of(first, first), List.of()))
        .hasMessageContaining("shard 0, but got 2");
  }

  @Test
  void truncationDropsTheEndOfTheMeasuredPeriod() {
    RunResult result = createResult(0, Map.of());

    assertThat(result.truncateMeasuredPeriod(30).sumMeasuredSeconds().getCheckCount())
        .isEqualTo(3_000);
    assertThatThrownBy(() -> result.truncateMeasuredPeriod(101)).hasMessageContaining("101");
  }

  @Test
  void refusesADamagedFile() throws IOException {
    Path file = directory.resolve("shard.json.gz");
    ResultFiles.writeResult(createResult(0, Map.of()), file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2]++;
    Files.write(file, bytes);

    assertThatThrownBy(() -> ResultFiles.readResult(file)).hasMessageContaining(file.toString());
  }

  @Test
  void worstWindowFindsFailuresOnBothSidesOfABoundary() {
    RunResult result = createResult(0, Map.of());
    result.seconds().get(39).latencies().recordValueWithCount(Interval.FAILED_MICROS, 8);
    result.seconds().get(40).latencies().recordValueWithCount(Interval.FAILED_MICROS, 8);

    assertThat(TextReport.formatSummary(result, OptionalDouble.empty()))
        .contains("p99 0.100, p99.9 inf", "p99 inf ms, from second 31");
  }

  @Test
  void plotEscapesWindowNames() {
    List<RunResult> shards = List.of(createResult(0, Map.of()), createResult(1, Map.of()));

    RunResult merged = RunResult.mergeShards(shards, List.of(Window.parse("<a> & b@20+10")));

    assertThat(LatencyPlot.renderSvg(merged)).contains(">&lt;a&gt; &amp; b<");
  }
}
