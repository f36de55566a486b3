package io.roost.tools;

import io.roost.bench.overload.AdmissionBenchmark;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    showDefaultValues = true,
    description = "Measure one reader's goodput and light requests beside heavy clients.")
final class BenchAdmissionCommand implements Callable<Integer> {
  @Option(names = "--seed", paramLabel = "N", description = "The seed of segments and requests.")
  private long seed = 1;

  @Option(names = "--seconds", paramLabel = "N", description = "The duration of each of 32 phases.")
  private int seconds = 5;

  @Option(names = "--launcher", paramLabel = "FILE", description = "Measures another bin/roost.")
  private @Nullable Path launcher;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Duration duration = Duration.ofSeconds(Arguments.checkRange("--seconds", seconds, 1, 3600));
    try (var cluster = new TemporaryCluster("roost-bench-admission-", null, null)) {
      if (launcher != null) {
        cluster.services.setLauncher(launcher);
      }
      AdmissionBenchmark.runBenchmark(seed, duration, cluster, System.out::println);
    }
    return 0;
  }
}
