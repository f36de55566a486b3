package io.roost.bench.local;

import io.roost.bench.driver.DatasetLoader;
import io.roost.bench.driver.Fleet;
import io.roost.bench.driver.LibrarySegmentWriter;
import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.driver.SegmentWriter;
import io.roost.bench.driver.Shard;
import io.roost.bench.driver.Zones;
import io.roost.bench.report.Formats;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreImporter;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.HostPort;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A test store that holds a dataset, and the readers and writers on it, as local processes. */
public final class LocalFleet implements AutoCloseable {
  private final ServerSettings settings;
  private final Consumer<String> progress;
  private final @Nullable Path dataDirectory;
  private final TemporaryCluster cluster;
  private final Path storeDirectory;

  /**
   * Creates a fleet in which nothing runs yet.
   *
   * @param dataDirectory keeps the dataset between runs, or null to load it for this fleet alone
   */
  public LocalFleet(
      ServerSettings settings,
      @Nullable Path dataDirectory,
      Path logDirectory,
      Consumer<String> progress)
      throws IOException {
    this.settings = settings;
    this.progress = progress;
    this.dataDirectory = dataDirectory;
    // Hard links need both directories on one file system.
    Path parent =
        dataDirectory == null
            ? null
            : Files.createDirectories(dataDirectory).toRealPath().getParent();
    cluster = new TemporaryCluster("roost-bench-data-", parent, logDirectory);
    storeDirectory = cluster.directory.resolve("store");
  }

  /** Starts the store with {@code dataset} in it. */
  public void startStore(Dataset dataset) throws IOException {
    if (dataDirectory == null) {
      startStore(dataset.getSegments());
      return;
    }
    var saved = new DatasetDirectory(dataDirectory, dataset.getSettings());
    if (saved.isLoaded()) {
      saved.restoreTo(storeDirectory);
    } else {
      loadSegments(dataset.getSegments());
      saved.saveFrom(storeDirectory);
    }
    launchStore(settings.store());
  }

  /** Starts the store with {@code segments} in it. */
  public void startStore(List<SyntheticSegment> segments) throws IOException {
    loadSegments(segments);
    launchStore(settings.store());
  }

  /** The store is part of the benchmark, so it is always of this build. */
  private ManagedProcess launchStore(StoreSettings storeSettings) {
    cluster.services.setLauncher(LocalCluster.findLauncher());
    ManagedProcess store =
        cluster.services.startStore(storeDirectory, LocalCluster.ANY_PORT, List.of());
    cluster.services.setLauncher(settings.launcher());
    try (var control = new StoreControlClient(store.getUri())) {
      control.setSettings(storeSettings.withoutSync());
    }
    return store;
  }

  /** Fills the store's directory, and leaves no process running. */
  private void loadSegments(List<SyntheticSegment> segments) throws IOException {
    long startNanos = System.nanoTime();
    if (ServerSettings.isAnotherBuild(settings.launcher())) {
      ManagedProcess store = launchStore(StoreSettings.UNLIMITED);
      ManagedProcess service = startWriter(List.of("--max-loads=" + DatasetLoader.MAX_PARALLELISM));
      try (SegmentWriter writer =
          SegmentWriter.open(getLocation(), List.of(service.getUri()), null)) {
        DatasetLoader.loadShard(segments, Shard.WHOLE, writer, progress);
      }
      service.stop();
      store.kill();
    } else {
      var store = new ImportingObjectStore(new StoreImporter(storeDirectory));
      try (var writer = new LibrarySegmentWriter(store)) {
        DatasetLoader.loadShard(segments, Shard.WHOLE, writer, progress);
      }
      store.importMetadata();
    }
    // Otherwise the kernel would write the data to the disk during the measurement.
    new ProcessBuilder("sync", "-f", storeDirectory.toString()).start().onExit().join();
    try (Stream<Path> paths = Files.walk(storeDirectory)) {
      long byteCount = paths.parallel().mapToLong(path -> path.toFile().length()).sum();
      progress.accept("Stored " + (byteCount >> 20) + " MiB in " + formatSeconds(startNanos));
    }
  }

  private static String formatSeconds(long startNanos) {
    return Formats.formatDecimal((System.nanoTime() - startNanos) / 1e9, 1) + " s";
  }

  /** Starts the writers and cold readers, and waits until all are ready. */
  public LocalProcesses startServers(Zones zones) throws IOException {
    if (settings.warmsReaders()) {
      cluster.services.enableReaderWarmUp();
    }
    List<ManagedProcess> writers =
        Stream.generate(() -> startWriter(List.of())).limit(settings.writerCount()).toList();
    long startNanos = System.nanoTime();
    List<ManagedProcess> readers = new ArrayList<>();
    for (int index = 0; index < settings.readerCount(); index++) {
      // Earlier builds ignore the variable, and would refuse the option.
      cluster.services.setEnvironment("ROOST_ZONE", zones.getName(index % zones.count()));
      readers.add(cluster.services.launchReader(LocalCluster.ANY_PORT, settings.readerOptions()));
    }
    readers.forEach(ManagedProcess::waitUntilReady);
    progress.accept(readers.size() + " readers were ready after " + formatSeconds(startNanos));
    return new LocalProcesses(readers, writers, List.of(cluster.services.getStore()));
  }

  private ManagedProcess startWriter(List<String> options) {
    return cluster.services.startWriter(LocalCluster.ANY_PORT, options);
  }

  /** Returns the addresses of {@code processes}, which {@link #startServers} returned. */
  public Fleet getAddresses(LocalProcesses processes, List<HostPort> echoServers) {
    List<HostPort> readers =
        processes.readers().stream().map(ManagedProcess::getAddress).map(HostPort::parse).toList();
    return new Fleet(
        getLocation(), readers, echoServers, getUris(processes.writers()), Fleet.Tokens.NONE);
  }

  public int findFreePort() {
    return cluster.services.findFreePort();
  }

  private StoreLocation getLocation() {
    return StoreLocation.parse(
            LocalCluster.STORE_URL, cluster.services.getStore().getUri().toString())
        .withCredentials("bench", LocalCluster.SECRET_KEY);
  }

  private static List<URI> getUris(List<ManagedProcess> processes) {
    return processes.stream().map(ManagedProcess::getUri).toList();
  }

  /** Kills the servers, and deletes the working copy of the data. */
  @Override
  public void close() {
    cluster.close();
  }
}
