package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.bench.driver.Scenario;
import io.roost.bench.local.LocalBenchmark;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.workload.Scale;
import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a whole benchmark on this machine. Its subcommands run the parts on separate machines. */
@Command(
    description =
        "Starts a test store and readers, loads generated data, sends verified traffic and prints the figures. Exits with 1 if the run is invalid.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchLoadCommand.class,
      BenchEchoCommand.class,
      BenchDriveCommand.class,
      BenchReportCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  @Mixin private BenchRunOptions run = new BenchRunOptions();

  @Option(names = "--readers", paramLabel = "N", description = "Number of readers.")
  private @Nullable Integer readerCount;

  @Option(names = "--memory-limit", paramLabel = "SIZE", description = "Memory of each reader.")
  private @Nullable String memoryLimit;

  @Option(names = "--cache-limit", paramLabel = "SIZE", description = "Cache of each reader.")
  private @Nullable String cacheLimit;

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      description =
          "Disk cache of each reader, in a temporary directory beside the store's data. Default: none.")
  private @Nullable String diskLimit;

  @Option(
      names = "--reader-launcher",
      paramLabel = "FILE",
      description =
          "The bin/roost of another build, which then runs the readers. Default: this one.")
  private @Nullable Path readerLauncher;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description =
          "Keeps the loaded dataset for later runs. Each run works on hard links to it, in a temporary directory beside it.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Receives the report, timeline, plot and logs. Default: a temporary directory.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    RunSettings settings = run.createSettings(1);
    List<Scenario> scenarios = run.parseScenarios(settings);
    Scale scale = run.data.getScale();
    List<String> readerOptions = new ArrayList<>();
    readerOptions.add(
        "--memory-limit="
            + requireNonNullElse(memoryLimit, (scale.getReaderMemoryBytes() >> 20) + "MiB"));
    if (cacheLimit != null) {
      readerOptions.add("--cache-limit=" + cacheLimit);
    }
    if (diskLimit != null) {
      readerOptions.add("--disk-limit=" + diskLimit);
    }
    var benchmark =
        new LocalBenchmark(
            settings,
            scenarios,
            scale,
            requireNonNullElse(readerCount, scale.getReaderCount()),
            readerOptions,
            requireNonNullElse(readerLauncher, LocalCluster.findLauncher()).toAbsolutePath(),
            System.err::println);
    Path output =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("roost-bench-");
    RunResult result = benchmark.runBenchmark(dataDirectory, output);
    return BenchReportCommand.writeReport(result, output);
  }
}
