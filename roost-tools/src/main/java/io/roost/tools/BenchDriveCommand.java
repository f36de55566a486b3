package io.roost.tools;

import io.roost.bench.driver.Fleet;
import io.roost.bench.driver.LoadDriver;
import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.driver.Scenario;
import io.roost.bench.driver.Shard;
import io.roost.bench.driver.Task;
import io.roost.bench.report.Formats;
import io.roost.bench.report.ResultFiles;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.cli.options.StoreOptions;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drive",
    description =
        "Sends one shard of the traffic to running readers, whose token is ROOST_TOKEN. All shards need the same data and traffic options.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class BenchDriveCommand implements Callable<Integer> {
  @Mixin private StoreOptions store = new StoreOptions();
  @Mixin private BenchShardOptions shard = new BenchShardOptions();

  @Option(
      names = "--reader",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every reader of the fleet, in the same order for all drivers.")
  private List<HostPort> readers = new ArrayList<>();

  @Option(
      names = "--echo",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every 'roost bench echo' server. Default: no echo is measured.")
  private List<HostPort> echoServers = new ArrayList<>();

  @Option(
      names = "--writer",
      split = ",",
      paramLabel = "URL",
      description =
          "The writers that take the publishes, with ROOST_PUBLISH_TOKEN. Default: this process publishes.")
  private List<URI> writers = new ArrayList<>();

  @Option(
      names = "--tasks",
      split = ",",
      paramLabel = "TASK",
      description =
          "checks, publishes, counts, monitor. Each of the last two belongs to one driver. Default: all for shard 0, checks for the others.")
  private @Nullable Set<Task> tasks;

  @Option(
      names = "--publishers",
      paramLabel = "N",
      description = "Number of drivers with the task publishes. Default: 1.")
  private int publisherCount = 1;

  @Option(
      names = "--publisher",
      paramLabel = "INDEX",
      description = "Which of them this is, from 0. Default: 0.")
  private int publisherIndex;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "The start of the warm-up, common to all drivers. Default: when ready.")
  private @Nullable Long startEpochSecond;

  @Option(
      names = "--result",
      paramLabel = "FILE",
      description = "The input of 'roost bench report'. Default: ${DEFAULT-VALUE}.")
  private Path resultFile = Path.of("result.json.gz");

  @Mixin private BenchRunOptions run = new BenchRunOptions();

  @Override
  public Integer call() throws IOException {
    int shardIndex = shard.getShard().index();
    RunSettings settings = run.createSettings(shard.getShard().count());
    List<Scenario> scenarios = run.parseScenarios(settings);
    checkOptions(settings, scenarios);
    Set<Task> defaultTasks = shardIndex == 0 ? EnumSet.allOf(Task.class) : Set.of(Task.CHECKS);
    var fleet =
        new Fleet(
            store.getLocation(),
            readers,
            echoServers,
            writers,
            new Fleet.Tokens(
                System.getenv("ROOST_TOKEN"),
                System.getenv("ROOST_PUBLISH_TOKEN"),
                System.getenv("ROOST_STORE_TOKEN")));
    // An unwritable path must fail now, and not after the run.
    Files.write(resultFile, new byte[0]);
    Consumer<String> progress = System.err::println;
    try (var driver =
        new LoadDriver(
            settings,
            settings.createTrafficModel(),
            fleet,
            tasks == null ? defaultTasks : tasks,
            shardIndex,
            new Shard(publisherIndex, publisherCount),
            scenarios,
            progress)) {
      Instant start =
          startEpochSecond == null
              ? driver.getEarliestStart()
              : Instant.ofEpochSecond(startEpochSecond);
      RunResult result = driver.runTasks(start, LocalProcesses.NONE);
      ResultFiles.writeResult(result, resultFile);
      result.problems().forEach(System.err::println);
      return result.findDisqualifications().isEmpty() ? 0 : 1;
    }
  }

  private void checkOptions(RunSettings settings, List<Scenario> scenarios) {
    if (startEpochSecond != null) {
      long now = Instant.now().getEpochSecond();
      Arguments.checkRange("--start-at", startEpochSecond, now, now + 86_400);
    } else if (settings.shardCount() > 1) {
      throw Arguments.createError("--shards " + settings.shardCount() + " needs --start-at");
    }
    for (Scenario scenario : scenarios) {
      if (scenario.kind().needsProcesses()) {
        throw Arguments.createError(
            "--scenario "
                + Formats.formatName(scenario.kind())
                + " works only on the readers that 'roost bench' starts");
      }
    }
  }
}
