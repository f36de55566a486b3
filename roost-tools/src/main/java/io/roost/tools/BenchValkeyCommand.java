package io.roost.tools;

import io.roost.bench.local.ServerSettings;
import io.roost.bench.valkey.ValkeyComparison;
import io.roost.bench.workload.Dataset;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "valkey",
    description =
        "Compares cached three-operand checks on Valkey and on one and three readers. Exits with 1 after a wrong answer.",
    sortOptions = false)
final class BenchValkeyCommand implements Callable<Integer> {
  @Option(
      names = "--valkey-server",
      paramLabel = "PROGRAM",
      description = "Default: ${DEFAULT-VALUE}.")
  private String program = "valkey-server";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the data and the ids. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--id-count",
      paramLabel = "N",
      description = "Number of possible ids. Default: ${DEFAULT-VALUE}.")
  private long idCount = Dataset.STANDARD_ID_COUNT;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Runs of each case. Default: ${DEFAULT-VALUE}.")
  private int roundCount = 3;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of each run. Default: ${DEFAULT-VALUE}.")
  private int seconds = 3;

  @Option(
      names = "--cases",
      paramLabel = "REGEX",
      description = "Runs only the rows that match, such as 'single|1 reader'. Default: all.")
  private Pattern caseFilter = Pattern.compile("");

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "Memory of each reader. Default: ${DEFAULT-VALUE}.")
  private String memoryLimit = "4GiB";

  @Option(
      names = "--server-launcher",
      paramLabel = "FILE",
      description =
          "The bin/roost of another build, which then runs the readers. Default: this one.")
  private Path launcher = LocalCluster.findLauncher();

  @Override
  public Integer call() throws IOException {
    var comparison =
        new ValkeyComparison(
            new ValkeyComparison.Settings(
                seed, idCount, roundCount, Duration.ofSeconds(seconds), program, caseFilter),
            System.err::println);
    Path logDirectory = Files.createTempDirectory("roost-bench-");
    System.err.println("The servers' logs are in " + logDirectory);
    comparison.runCases(
        readerCount ->
            new ServerSettings(
                readerCount,
                List.of("--memory-limit=" + memoryLimit),
                /* writerCount= */ 0,
                launcher.toAbsolutePath().normalize(),
                /* warmsReaders= */ true,
                StoreSettings.UNLIMITED),
        logDirectory);
    System.out.print(comparison.formatReport());
    return comparison.hasWrongAnswers() ? 1 : 0;
  }
}
