package io.roost.faults.run;

import io.roost.devstore.StoreControlClient;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.Commands;
import io.roost.faults.load.ForbiddenRequests;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes under test, and the means to observe and disturb them. */
final class Testbed implements AutoCloseable {
  static final int MEMORY_LIMIT_MIB = 512;

  /** The shortest retention, and a grace period that a paused publisher exceeds. */
  static final List<String> COLLECTOR_OPTIONS = List.of("--retention=10m", "--grace-period=3s");

  /** A deletion takes one collection that marks or fences, and a later one. */
  static final Duration TWO_COLLECTIONS_DURATION = Duration.ofSeconds(12);

  /** The clock of {@code roost gc}. */
  static final String COLLECTOR_CLOCK = "collector";

  private static final String JVM_OPTIONS = "-XX:ActiveProcessorCount=4";

  /** Commands end too soon to gain from the optimizing compiler. */
  static final String COMMAND_JVM_OPTIONS = JVM_OPTIONS + " -XX:TieredStopAtLevel=1";

  private static final String PUBLISH_TOKEN_VARIABLE = "ROOST_PUBLISH_TOKEN";
  private static final int WRITER_COUNT = 2;

  final TraceWriter trace;
  final LocalCluster cluster;
  final WallClocks clocks;
  final @Nullable Path certificateFile;
  final ManagedProcess store;
  final StoreControlClient storeControl;
  final ObjectStore bucket;
  final BackupClient backups;
  final Commands commands;
  final ReaderNetwork network;
  final List<ManagedProcess> readers = new ArrayList<>();
  final List<ManagedProcess> writers = new ArrayList<>();

  /** The processes that the harness has killed or stopped. Any other exit is a crash. */
  private final Set<Long> terminatedPids = ConcurrentHashMap.newKeySet();

  private long storeOffsetSeconds;

  Testbed(TemporaryCluster temporary, TraceWriter trace, FaultRun.Settings settings)
      throws IOException, InterruptedException {
    this.trace = trace;
    cluster = temporary.services;
    clocks = new WallClocks(temporary.directory);
    commands = new Commands(cluster, temporary.directory);
    configureEnvironment(cluster);
    certificateFile =
        settings.usesTls()
            ? TlsIdentity.enableTls(cluster, temporary.directory).certificateFile()
            : null;
    clocks.selectClock(cluster, "store");
    store =
        cluster.startStore(
            temporary.directory.resolve("data"), LocalCluster.ANY_PORT, List.of("--short-pages"));
    storeControl = new StoreControlClient(store.getUri());
    bucket =
        StoreLocation.parse(LocalCluster.STORE_URL, store.getUri().toString())
            .withCredentials("harness", LocalCluster.SECRET_KEY)
            .open();
    backups = new BackupClient(store.getUri());
    storeControl.addFault(BackupClient.EXEMPTION);
    // Only an even fleet has halves.
    int readerCount = settings.scenario() == FaultRun.Scenario.FLEET ? 4 : 3;
    network = new ReaderNetwork(readerCount);
    for (int index = 0; index < readerCount; index++) {
      Path hostsFile = ReaderNetwork.writeHostsFile(temporary.directory, index);
      cluster.setEnvironment("JAVA_TOOL_OPTIONS", "\"-Djdk.net.hosts.file=" + hostsFile + "\"");
      launchReader(index, settings.scenario() == FaultRun.Scenario.MIXED);
    }
    cluster.setEnvironment("JAVA_TOOL_OPTIONS", "");
    List<String> writerOptions = new ArrayList<>(COLLECTOR_OPTIONS);
    writerOptions.add("--gc-interval=5s");
    for (int index = 0; index < WRITER_COUNT; index++) {
      clocks.selectClock(cluster, "writer-" + index);
      writers.add(cluster.startWriter(LocalCluster.ANY_PORT, writerOptions));
    }
    clocks.setOffset(COLLECTOR_CLOCK, 0);
    clocks.selectClock(cluster, "command");
    cluster.setEnvironment("ROOST_JAVA_OPTS", COMMAND_JVM_OPTIONS);
    cluster.setEnvironment("ROOST_READER", String.join(",", cluster.getReaderAddresses()));
    readers.forEach(ManagedProcess::waitUntilReady);
  }

  static void configureEnvironment(LocalCluster cluster) {
    cluster.setEnvironment("ROOST_JAVA_OPTS", JVM_OPTIONS);
    cluster.setEnvironment("ROOST_TOKEN", ClusterAccess.READ_TOKEN);
    cluster.setEnvironment(PUBLISH_TOKEN_VARIABLE, ClusterAccess.PUBLISH_TOKEN);
  }

  /**
   * Starts a writer whose environment has only the read token. It must fail to start or refuse
   * every publish. No other process may be created meanwhile.
   */
  void probeWriterWithoutPublishToken(ForbiddenRequests requests) {
    cluster.setEnvironment(PUBLISH_TOKEN_VARIABLE, "");
    try {
      ManagedProcess writer = cluster.startWriter(LocalCluster.ANY_PORT, List.of());
      requests.sendPublishes(writer);
      writer.kill();
    } catch (IllegalStateException failure) {
      if (!String.valueOf(failure.getMessage()).contains(PUBLISH_TOKEN_VARIABLE)) {
        throw failure;
      }
    } finally {
      cluster.setEnvironment(PUBLISH_TOKEN_VARIABLE, ClusterAccess.PUBLISH_TOKEN);
    }
  }

  private void launchReader(int index, boolean usesDisks) throws IOException {
    int port = cluster.findFreePort();
    List<String> options =
        new ArrayList<>(
            List.of(
                "--memory-limit=" + MEMORY_LIMIT_MIB + "MiB",
                "--advertise=" + network.addReader(index, port),
                "--zone=" + ClusterAccess.getZone(index)));
    // Reader 0 may use all its memory, and the others evict constantly.
    if (index > 0) {
      options.add("--cache-limit=16MiB");
    }
    if (usesDisks && index < DiskFaults.LIMITS_MIB.size()) {
      options.add("--disk-limit=" + DiskFaults.LIMITS_MIB.get(index) + "MiB");
    }
    clocks.selectClock(cluster, "reader-" + index);
    readers.add(cluster.launchReader(port, options));
  }

  List<ManagedProcess> getServices() {
    return Stream.of(List.of(store), readers, writers).flatMap(List::stream).toList();
  }

  void killService(ManagedProcess service) {
    markTerminated(service);
    service.kill();
  }

  void stopService(ManagedProcess service) {
    markTerminated(service);
    service.stop();
  }

  void startService(ManagedProcess service) {
    service.start();
    service.waitUntilReady();
    if (service.equals(store)) {
      storeControl.addFault(BackupClient.EXEMPTION);
    }
  }

  /** Kills every reader, runs {@code task}, and waits until all readers are ready again. */
  void restartAllReaders(TaskGroup.Task task) throws IOException, InterruptedException {
    recordFault(
        "cluster-kill",
        Event.Effect.RESTART,
        Trace.ANY_READER,
        () -> {
          readers.forEach(this::killService);
          task.run();
          readers.forEach(ManagedProcess::start);
        });
    recordFault(
        "cluster-start",
        Event.Effect.STARTUP,
        Trace.ANY_READER,
        () -> readers.forEach(ManagedProcess::waitUntilReady));
  }

  private void markTerminated(ManagedProcess service) {
    detectCrash(service);
    terminatedPids.add(service.getPid());
  }

  void detectCrash(ManagedProcess service) {
    long pid = service.getPid();
    if (!service.isAlive() && terminatedPids.add(pid)) {
      trace.writeEvent(
          new Event.Crash(service.getName(), trace.getTimeMicros(), "exited by itself"));
    }
  }

  /** Simulates the passing of time for the retention rule. */
  void advanceRetentionClocks(long seconds) throws IOException {
    recordStoreClockShift(seconds);
    for (String name : List.of("store", COLLECTOR_CLOCK)) {
      clocks.advanceClock(name, seconds);
    }
    for (ManagedProcess writer : writers) {
      clocks.advanceClock(writer.getName(), seconds);
    }
  }

  void shiftStoreClock(long seconds) throws IOException {
    recordStoreClockShift(seconds);
    clocks.advanceClock("store", seconds);
  }

  /** From now on, the checker counts {@code seconds} toward the age of replaced versions. */
  synchronized void recordStoreClockShift(long seconds) {
    storeOffsetSeconds += seconds;
    trace.writeEvent(new Event.StoreClock(trace.getTimeMicros(), storeOffsetSeconds));
  }

  /** Runs {@code task} and writes its interval to the trace. */
  void recordFault(String name, Event.Effect effect, int readerIndex, TaskGroup.Task task)
      throws IOException, InterruptedException {
    long startMicros = trace.getTimeMicros();
    try {
      task.run();
    } finally {
      trace.writeEvent(
          new Event.Injection(name, effect, readerIndex, startMicros, trace.getTimeMicros()));
    }
  }

  /** Returns an action that records {@code action} as a fault that excuses nothing. */
  FaultAction nameFault(String name, FaultAction action) {
    return nameFault(name, Event.Effect.NONE, action);
  }

  FaultAction nameFault(String name, Event.Effect effect, FaultAction action) {
    return duration ->
        recordFault(name, effect, Trace.ANY_READER, () -> action.injectFault(duration));
  }

  @Override
  public void close() throws IOException {
    bucket.close();
    backups.close();
    storeControl.close();
    network.close();
  }
}
