package io.roost.tools;

import io.roost.bench.driver.ChangeBenchmark;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench-changes",
    showDefaultValues = true,
    description =
        "Measure what small updates of a hot segment cost the readers of a temporary local cluster.")
final class BenchChangesCommand implements Callable<Integer> {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the segment and its changes.")
  private long seed = 1;

  @Option(names = "--ids", paramLabel = "N", description = "The cardinality of the segment.")
  private long cardinality = 50_000_000;

  @Option(
      names = "--publishes",
      paramLabel = "N",
      description = "The number of updates, of 1,000 ids each.")
  private int publishCount = 10;

  @Option(
      names = "--interval-ms",
      paramLabel = "N",
      description = "The shortest time between updates.")
  private int intervalMillis = 500;

  @Option(
      names = "--store-latency-ms",
      paramLabel = "N",
      description =
          "The store answers in a quarter of this to all of it, which limits the publish rate.")
  private int maxStoreLatencyMillis = 80;

  @Option(names = "--readers", paramLabel = "N", description = "The number of readers.")
  private int readerCount = 3;

  @Option(names = "--cache-limit", paramLabel = "SIZE", description = "The cache of each reader.")
  private String cacheLimit = "256MiB";

  @Option(
      names = "--reader-launcher",
      paramLabel = "FILE",
      description = "The bin/roost that runs the readers. Default: this one.")
  private @Nullable Path readerLauncher;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings =
        new ChangeBenchmark.Settings(
            seed,
            cardinality,
            publishCount,
            Duration.ofMillis(intervalMillis),
            maxStoreLatencyMillis,
            readerCount,
            List.of("--cache-limit", cacheLimit),
            Objects.requireNonNullElseGet(readerLauncher, LocalCluster::findLauncher)
                .toAbsolutePath());
    try (var cluster = new TemporaryCluster("roost-bench-changes-")) {
      System.out.println(
          new ChangeBenchmark(settings, cluster.services)
              .runBenchmark(cluster.directory.resolve("data")));
    }
    return 0;
  }
}
