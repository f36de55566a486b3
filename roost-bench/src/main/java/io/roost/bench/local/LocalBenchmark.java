package io.roost.bench.local;

import io.roost.bench.driver.FaultTarget;
import io.roost.bench.driver.Fleet;
import io.roost.bench.driver.LoadDriver;
import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.driver.Scenario;
import io.roost.bench.driver.Shard;
import io.roost.bench.driver.Task;
import io.roost.bench.driver.Zones;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.stub.EchoHandler;
import io.roost.bench.stub.StubServer;
import io.roost.bench.workload.TrafficModel;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads the dataset, starts a test store and cold readers, and drives them. */
public record LocalBenchmark(
    RunSettings settings,
    List<Scenario> scenarios,
    ServerSettings servers,
    Consumer<String> progress) {
  /** Readers find each other within this time. */
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(5);

  public LocalBenchmark {
    if (ServerSettings.isAnotherBuild(servers.launcher()) && servers.writerCount() == 0) {
      throw Arguments.createError(
          "writerCount must be at least 1 with the servers of another build");
    }
    for (Scenario scenario : scenarios) {
      if (scenario.target() instanceof FaultTarget.Count(int targetCount)) {
        Arguments.checkRange("scenario readers", targetCount, 1, servers.readerCount());
      }
    }
  }

  /**
   * Runs the benchmark and deletes its working copy of the data.
   *
   * @param dataDirectory keeps the dataset between runs, or null to load it for this run alone
   */
  public RunResult runBenchmark(@Nullable Path dataDirectory, Path logDirectory)
      throws IOException {
    TrafficModel traffic = settings.createTrafficModel();
    List<StubServer> echoServers = new ArrayList<>();
    try (var local = new LocalFleet(servers, dataDirectory, logDirectory, progress)) {
      progress.accept("The servers' logs are in " + logDirectory);
      local.startStore(traffic.getDataset());
      LocalProcesses processes = local.startServers(new Zones(settings.zoneCount()));
      Instant discovered = Instant.now().plus(DISCOVERY_TIME);
      processes
          .readers()
          .forEach(_ -> echoServers.add(EchoHandler.startServer(StubServer.ANY_LOOPBACK_PORT)));
      Fleet fleet =
          local.getAddresses(processes, echoServers.stream().map(StubServer::getAddress).toList());
      try (var driver =
          new LoadDriver(
              settings,
              traffic,
              fleet,
              EnumSet.allOf(Task.class),
              0,
              Shard.WHOLE,
              scenarios,
              progress)) {
        return driver.runTasks(
            Collections.max(List.of(discovered, driver.getEarliestStart())), processes);
      }
    } finally {
      echoServers.forEach(StubServer::close);
    }
  }
}
