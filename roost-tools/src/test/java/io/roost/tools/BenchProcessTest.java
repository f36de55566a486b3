package io.roost.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bench.stub.EchoHandler;
import io.roost.bench.stub.StubServer;
import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs benchmarks at smoke scale through {@code bin/roost}, which must have been built. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_BENCH", matches = "1")
class BenchProcessTest {
  @TempDir Path directory;

  /** Runs the commands concurrently, asserts that all succeed and returns their output. */
  private String runCommands(LocalCluster cluster, String... commandLines) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    List<Process> processes = new ArrayList<>();
    for (String commandLine : commandLines) {
      processes.add(
          cluster
              .createCommand("bench", List.of(commandLine.split(" ", -1)))
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
              .start());
    }
    List<Integer> exitCodes =
        processes.stream().map(process -> process.onExit().join().exitValue()).toList();
    String output = Files.readString(outputFile);
    System.out.print(output);
    assertThat(exitCodes).as(output).containsOnly(0);
    return output;
  }

  @Test
  void everyScenarioRunsWithCorrectAnswers() throws IOException {
    try (var cluster = new LocalCluster(directory)) {
      String output =
          runCommands(
              cluster,
              "bench --rate=500 --zones=2 --duration=24 --scenario=stall@2+3 --scenario=pause@4+3"
                  + " --scenario=republish@11 --scenario=cold-counts@12+3 --scenario=kill:zone@17+2"
                  + " --scenario=warmed-campaigns@8+2 --scenario=replaced-campaigns@23+2"
                  + " --scenario=rolling-restart:1@30 --output-directory=report");
      // The directory is deleted after a failure too, and only these show why a reader exited.
      for (String logName : List.of("reader-0.log", "reader-1.log")) {
        System.out.print(Files.readString(directory.resolve("report").resolve(logName)));
      }

      assertThat(output)
          .contains("published high-value", "4 concurrent cold counts", "Fault: stall 1 of 2")
          .contains("Fault: pause 1 of 2", "Fault: kill 1 of 2", "Fault: rolling-restart 1 of 2")
          .contains("Last port opened", "Reads of global segments")
          .contains("Calls inside their zone", "Republished global", " 0 wrong, 0 stale")
          .containsPattern("Ended warmed-campaigns: warmed at least .* by second: [0-9.]+ [0-9.]+")
          .containsPattern("replaced-campaigns .* audiences with [1-9]\\d* ids")
          .containsPattern("Warmed the driver with [1-9]")
          .doesNotContain("Fault: pause 1 of 2, seconds 4-")
          .containsPattern("Busiest reader over the mean +requests 1\\.\\d+x")
          .containsPattern("Echo servers +[1-9]");
    }
  }

  @Test
  void tenantsRunBesideScansAndAnOverloadWithCorrectAnswers() throws IOException {
    try (var cluster = new LocalCluster(directory)) {
      String output =
          runCommands(
              cluster,
              "bench --tenants=5 --readers=1 --writers=1 --drivers=2 --disk-limit=256MiB --rate=2000"
                  + " --publishes-per-hour=18000 --warm-up=2 --duration=12 --scenario=scans@2 --scenario=updates@3+2"
                  + " --scenario=overload=cached-batches@10+4 --output-directory=report");

      assertThat(output)
          .contains("\nsteady ", "\ncampaign starts ", "\npublish peak ", "\noverload ")
          .contains(
              "Updates of hot segments", "Disks, in all", "text export", "updates of opted-out")
          .containsPattern("cached-batches 16x .* 64 callers: [1-9]")
          .containsPattern(" [1-9]\\d+ probes of changed ids, 0 wrong, 0 stale");
    }
  }

  @Test
  void shardsLoadAndDriveOneFleetThatRequiresAToken() throws IOException {
    try (var cluster = new LocalCluster(directory);
        var echoServer = EchoHandler.startServer(StubServer.ANY_LOOPBACK_PORT)) {
      cluster.setEnvironment("ROOST_TOKEN", "benchmark-test-token");
      cluster.startStore(directory.resolve("store"), LocalCluster.ANY_PORT, List.of());
      runCommands(cluster, "bench load --shards=2 --shard=0", "bench load --shards=2 --shard=1");
      cluster.startReaders(2, List.of("--memory-limit=512MiB"));
      String drive =
          "bench drive --client=http --rate=500 --warm-up=2 --duration=10 --shards=2 --reader="
              + String.join(",", cluster.getReaderAddresses())
              + " --echo="
              + echoServer.getAddress()
              + " --start-at="
              + Instant.now().plusSeconds(40).getEpochSecond();

      String progress =
          runCommands(
              cluster,
              drive
                  + " --shard=0 --tasks=checks,publishes --publishers=2 --publisher=1 --result=first",
              drive + " --shard=1 --result=second",
              drive
                  + " --tasks=publishes,counts,monitor --publishers=2 --scenario=cold-count --result=control");
      String report = runCommands(cluster, "bench report first second control");

      assertThat(progress).containsPattern("Warmed the driver with [1-9]");
      assertThat(report)
          .containsPattern("Echo servers +[1-9]")
          .contains("lowest possible", "cold count", "4 probes of changed ids, 0 wrong, 0 stale");
      assertThat(Files.readAllLines(directory.resolve("bench-report/timeline.csv"))).hasSize(13);
    }
  }
}
