package io.roost.tools;

import io.roost.bench.unsubscribe.UnsubscribeBenchmark;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    showDefaultValues = true,
    description =
        "Measure how soon streamed additions reach every reader while a writer is killed.")
final class BenchUnsubscribeCommand implements Callable<Integer> {
  @Option(
      names = "--cardinality",
      paramLabel = "N",
      description = "The ids in the list. Each version takes two bytes of disk per id.")
  private int cardinality = 50_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Additions a second from all producers.")
  private int rate = 300;

  @Option(
      names = "--removal-rate",
      paramLabel = "N",
      description = "Removals a second from all producers.")
  private double removalRate = 0.2;

  @Option(names = "--producers", paramLabel = "N", description = "The number of producers.")
  private int producerCount = 8;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "The writers that share the producers.")
  private int writerCount = 2;

  @Option(names = "--readers", paramLabel = "N", description = "The number of readers.")
  private int readerCount = 3;

  @Option(
      names = "--kills",
      paramLabel = "N",
      description = "How often a writer is killed and restarted.")
  private int killCount = 1;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "The duration that is verified but not timed.")
  private int warmUpSeconds = 10;

  @Option(names = "--seconds", paramLabel = "N", description = "The measured duration.")
  private int seconds = 30;

  @Option(names = "--seed", paramLabel = "N", description = "The seed of the ids.")
  private long seed = 1;

  @Option(names = "--log-directory", paramLabel = "DIR", description = "Keeps the services' logs.")
  private @Nullable Path logDirectory;

  @Override
  public Integer call() throws IOException {
    Map.of(
            "--cardinality",
            cardinality,
            "--rate",
            rate,
            "--producers",
            producerCount,
            "--writers",
            writerCount,
            "--readers",
            readerCount,
            "--seconds",
            seconds)
        .forEach((name, value) -> Arguments.checkRange(name, value, 1, 1 << 30));
    if (!(removalRate >= 0 && removalRate * ((long) warmUpSeconds + seconds) <= cardinality)) {
      throw Arguments.createError(
          "--removal-rate must be at least 0, and remove at most --cardinality ids: "
              + removalRate);
    }
    var settings =
        new UnsubscribeBenchmark.Settings(
            seed,
            cardinality,
            rate,
            removalRate,
            producerCount,
            writerCount,
            readerCount,
            killCount,
            Duration.ofSeconds(warmUpSeconds),
            Duration.ofSeconds(seconds));
    try (var cluster = new TemporaryCluster("roost-bench-unsubscribe-", null, logDirectory)) {
      return UnsubscribeBenchmark.runBenchmark(settings, cluster, System.out::println) ? 0 : 1;
    }
  }
}
