package io.roost.tools;

import io.roost.bench.catalog.CatalogBenchmark;
import io.roost.protocol.Arguments;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    showDefaultValues = true,
    description = "Time publishes, collections and a rebuild in a large catalog, in one process.")
final class BenchCatalogCommand implements Runnable {
  private enum Phase {
    PUBLISH,
    COLLECT,
    REBUILD
  }

  @Option(
      names = "--segments",
      paramLabel = "N",
      description = "The size of the catalog. A million need a heap of 6 GB.")
  private int segmentCount = 1_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Versions a second.")
  private int rate = 250;

  @Option(names = "--writers", paramLabel = "N", description = "The publishers that share them.")
  private int writerCount = 2;

  @Option(names = "--seconds", paramLabel = "N", description = "The duration of the publishes.")
  private int seconds = 60;

  @Option(names = "--phases", split = ",", paramLabel = "PHASE", description = "The phases to run.")
  private Set<Phase> phases = EnumSet.allOf(Phase.class);

  @Override
  public void run() {
    Arguments.checkRange("--rate", rate, 1, 100_000);
    // A segment's next version must not start before its last one is acknowledged.
    Arguments.checkRange("--segments", segmentCount, 30L * rate, 50_000_000);
    Arguments.checkRange("--writers", writerCount, 1, 64);
    Arguments.checkRange("--seconds", seconds, 1, 3600);
    var benchmark = new CatalogBenchmark(segmentCount, System.out::println);
    if (phases.contains(Phase.PUBLISH)) {
      benchmark.publishVersions(writerCount, rate, Duration.ofSeconds(seconds));
    }
    if (phases.contains(Phase.COLLECT)) {
      benchmark.collectGarbage();
    }
    if (phases.contains(Phase.REBUILD)) {
      benchmark.rebuildCatalog();
    }
  }
}
