package io.roost.bench.local;

import io.roost.bench.driver.DatasetLoader;
import io.roost.bench.driver.FaultTarget;
import io.roost.bench.driver.Fleet;
import io.roost.bench.driver.LoadDriver;
import io.roost.bench.driver.Scenario;
import io.roost.bench.driver.Shard;
import io.roost.bench.driver.Task;
import io.roost.bench.driver.Zones;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.stub.EchoHandler;
import io.roost.bench.stub.StubServer;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Scale;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the dataset, starts a test store and cold readers, and drives them.
 *
 * @param scale selects the store's rate limits
 * @param readerOptions arguments of {@code roost reader}
 * @param readerLauncher the {@code bin/roost} that starts the readers
 */
public record LocalBenchmark(
    RunSettings settings,
    List<Scenario> scenarios,
    Scale scale,
    int readerCount,
    List<String> readerOptions,
    Path readerLauncher,
    Consumer<String> progress) {
  /** Readers find each other within this time. */
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(5);

  private static final int S3_READS_PER_SECOND = 5_500;
  private static final int S3_WRITES_PER_SECOND = 3_500;
  private static final int FULL_SCALE_READS_PER_SECOND = 20_000;

  public LocalBenchmark {
    Arguments.checkRange("readerCount", readerCount, 1, 1_000);
    for (Scenario scenario : scenarios) {
      if (scenario.target() instanceof FaultTarget.Count(int targetCount)) {
        Arguments.checkRange("scenario readers", targetCount, 1, readerCount);
      }
    }
    if (!Files.isRegularFile(readerLauncher) || !Files.isExecutable(readerLauncher)) {
      throw Arguments.createError(
          "readerLauncher must be an executable file, got " + readerLauncher);
    }
  }

  /**
   * Runs the benchmark and deletes its working copy of the data.
   *
   * @param dataDirectory keeps the dataset between runs, or null to load it for this run alone
   */
  public RunResult runBenchmark(@Nullable Path dataDirectory, Path logDirectory)
      throws IOException {
    Dataset dataset = settings.createTraffic().getDataset();
    DatasetDirectory saved =
        dataDirectory == null ? null : new DatasetDirectory(dataDirectory, settings.dataset());
    boolean loaded = saved != null && saved.isLoaded();
    // Hard links need both directories on one file system.
    Path parent = dataDirectory == null ? null : dataDirectory.toRealPath().getParent();
    try (var cluster = new TemporaryCluster("roost-bench-data-", parent, logDirectory)) {
      Path storeDirectory = cluster.directory.resolve("store");
      if (saved != null && loaded) {
        saved.restoreTo(storeDirectory);
      }
      ManagedProcess store =
          cluster.services.startStore(storeDirectory, LocalCluster.ANY_PORT, List.of());
      StoreLocation location =
          StoreLocation.parse(LocalCluster.STORE_URL, store.getUri().toString())
              .withCredentials("bench", LocalCluster.SECRET_KEY);
      if (!loaded) {
        configureStore(store, StoreSettings.UNLIMITED);
        DatasetLoader.loadShard(dataset, Shard.WHOLE, location, progress);
        if (saved != null) {
          store.kill();
          saved.saveFrom(storeDirectory);
          store.restart();
        }
      }
      configureStore(store, getStoreSettings());
      progress.accept("Starting " + readerCount + " readers, with logs in " + logDirectory);
      cluster.services.setLauncher(readerLauncher);
      if (scale != Scale.SMOKE) {
        cluster.services.enableReaderWarmUp();
      }
      var zones = new Zones(settings.zoneCount());
      List<ManagedProcess> readers = new ArrayList<>();
      for (int index = 0; index < readerCount; index++) {
        // Earlier builds ignore the variable, and would refuse the option.
        cluster.services.setEnvironment("ROOST_ZONE", zones.getName(index % zones.count()));
        readers.add(cluster.services.launchReader(LocalCluster.ANY_PORT, readerOptions));
      }
      readers.forEach(ManagedProcess::waitUntilReady);
      return driveReaders(readers, location);
    }
  }

  private RunResult driveReaders(List<ManagedProcess> readers, StoreLocation store) {
    List<HostPort> addresses =
        readers.stream().map(ManagedProcess::getAddress).map(HostPort::parse).toList();
    Instant discovered = Instant.now().plus(DISCOVERY_TIME);
    List<StubServer> echoServers =
        readers.stream().map(_ -> EchoHandler.startServer(StubServer.ANY_LOOPBACK_PORT)).toList();
    var fleet =
        new Fleet(
            store,
            addresses,
            echoServers.stream().map(StubServer::getAddress).toList(),
            null,
            null);
    try (var driver =
        new LoadDriver(settings, fleet, EnumSet.allOf(Task.class), 0, scenarios, progress)) {
      return driver.runTasks(
          Collections.max(List.of(discovered, driver.getEarliestStart())), readers);
    } finally {
      echoServers.forEach(StubServer::close);
    }
  }

  private StoreSettings getStoreSettings() {
    return scale == Scale.FULL
        ? StoreSettings.DEFAULT
            .withRateLimits(FULL_SCALE_READS_PER_SECOND, 0)
            .withPrefixRateLimits(S3_READS_PER_SECOND, S3_WRITES_PER_SECOND)
        : StoreSettings.DEFAULT.withRateLimits(S3_READS_PER_SECOND, S3_WRITES_PER_SECOND);
  }

  private static void configureStore(ManagedProcess store, StoreSettings storeSettings) {
    try (var control = new StoreControlClient(store.getUri())) {
      control.setSettings(storeSettings);
    }
  }
}
