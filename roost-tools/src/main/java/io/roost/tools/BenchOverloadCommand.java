package io.roost.tools;

import io.roost.bench.overload.OverloadBenchmark;
import io.roost.devstore.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    showDefaultValues = true,
    description = "Measure one reader's memory, goodput and recovery at five times its capacity.")
final class BenchOverloadCommand implements Callable<Integer> {
  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "The reader's limit. The run needs as much disk, and at least 1 GB.")
  private String memoryLimit = "512MiB";

  @Option(names = "--connections", paramLabel = "N", description = "The number of connections.")
  private int connectionCount = 10_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The duration of each phase.")
  private int seconds = 20;

  @Option(names = "--seed", paramLabel = "N", description = "The seed of segments and checks.")
  private long seed = 1;

  @Option(names = "--log-directory", paramLabel = "DIR", description = "Keeps the services' logs.")
  private @Nullable Path logDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings =
        new OverloadBenchmark.Settings(
            seed, memoryLimit, connectionCount, Duration.ofSeconds(seconds));
    try (var cluster = new TemporaryCluster("roost-bench-overload-", null, logDirectory)) {
      return OverloadBenchmark.runBenchmark(settings, cluster, System.out::println) ? 0 : 1;
    }
  }
}
