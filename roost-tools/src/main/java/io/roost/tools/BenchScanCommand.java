package io.roost.tools;

import io.roost.bench.scan.ScanBenchmark;
import io.roost.bench.workload.Dataset;
import io.roost.devstore.cluster.TemporaryCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench-scan",
    showDefaultValues = true,
    description = "Measure counts and exports of billion-id segments on a temporary local cluster.")
final class BenchScanCommand implements Callable<Integer> {
  @Option(names = "--seed", paramLabel = "N", description = "The seed of the generated segments.")
  private long seed = 1;

  @Option(names = "--ids", paramLabel = "N", description = "The size of the id space.")
  private long idCount = Dataset.STANDARD_ID_COUNT;

  @Option(
      names = "--cold-runs",
      paramLabel = "N",
      description = "The number of cold counts. Each needs 1 GB of disk at the default --ids.")
  private int coldRunCount = 3;

  @Option(names = "--readers", paramLabel = "N", description = "The number of readers.")
  private int readerCount = 8;

  @Option(names = "--memory-limit", paramLabel = "SIZE", description = "The limit of each reader.")
  private String memoryLimit = "512MiB";

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings =
        new ScanBenchmark.Settings(
            seed, idCount, coldRunCount, readerCount, List.of("--memory-limit", memoryLimit));
    try (var cluster = new TemporaryCluster("roost-bench-scan-")) {
      ScanBenchmark.runBenchmark(
          settings, cluster.services, cluster.directory.resolve("data"), System.out::println);
    }
    return 0;
  }
}
