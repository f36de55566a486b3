package io.roost.tools;

import io.roost.bench.catalog.CatalogBenchmark;
import io.roost.devstore.cluster.TemporaryCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link CatalogBenchmark} in a temporary directory. */
@Command(
    description =
        "Measure the start-up time, memory and idle store requests of readers on a generated catalog.")
final class BenchCatalogCommand implements Callable<Integer> {
  @Option(
      names = "--segments",
      paramLabel = "N",
      description = "Number of segments. Default: ${DEFAULT-VALUE}.")
  private int segmentCount = 1_000_000;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description = "Number of readers. Default: ${DEFAULT-VALUE}.")
  private int readerCount = 1;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "Memory of each reader. Default: ${DEFAULT-VALUE}.")
  private String memoryLimit = "4GiB";

  @Override
  public Integer call() throws IOException, InterruptedException {
    var benchmark = new CatalogBenchmark(segmentCount, readerCount, memoryLimit);
    try (var cluster = new TemporaryCluster("roost-bench-catalog-")) {
      benchmark.runBenchmark(cluster.services, cluster.directory.resolve("data"), System.out);
    }
    return 0;
  }
}
