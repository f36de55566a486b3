package io.roost.faults.run;

import io.roost.devstore.StoreControlClient;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The processes under test, and the means to observe and disturb them. */
final class Testbed implements AutoCloseable {
  static final int MEMORY_LIMIT_MIB = 512;

  /** The shortest retention, and a grace period that a paused publisher exceeds. */
  static final List<String> COLLECTOR_OPTIONS = List.of("--retention=10m", "--grace-period=3s");

  private static final int READER_COUNT = 3;
  private static final int WRITER_COUNT = 2;

  final TraceWriter trace;
  final LocalCluster cluster;
  final WallClocks clocks;
  final ManagedProcess store;
  final StoreControlClient storeControl;
  final ObjectStore bucket;
  final List<ManagedProcess> readers = new ArrayList<>();
  final List<TcpProxy> proxies = new ArrayList<>();
  final List<ManagedProcess> writers = new ArrayList<>();

  /** The processes that the harness has killed or stopped. Any other exit is a crash. */
  private final Set<Long> terminatedPids = ConcurrentHashMap.newKeySet();

  private long storeOffsetSeconds;

  Testbed(TemporaryCluster temporary, TraceWriter trace) throws IOException {
    this.trace = trace;
    cluster = temporary.services;
    clocks = new WallClocks(temporary.directory);
    cluster.setEnvironment("ROOST_JAVA_OPTS", "-XX:ActiveProcessorCount=4");
    clocks.selectClock(cluster, "store");
    store =
        cluster.startStore(temporary.directory.resolve("data"), LocalCluster.ANY_PORT, List.of());
    storeControl = new StoreControlClient(store.getUri());
    bucket =
        StoreLocation.parse(LocalCluster.STORE_URL, store.getUri().toString())
            .withCredentials("harness", LocalCluster.SECRET_KEY)
            .open();
    for (int index = 0; index < READER_COUNT; index++) {
      launchReader(index);
    }
    List<String> writerOptions = new ArrayList<>(COLLECTOR_OPTIONS);
    writerOptions.add("--gc-interval=5s");
    for (int index = 0; index < WRITER_COUNT; index++) {
      clocks.selectClock(cluster, "writer-" + index);
      writers.add(cluster.startWriter(LocalCluster.ANY_PORT, writerOptions));
    }
    clocks.selectClock(cluster, "command");
    readers.forEach(ManagedProcess::waitUntilReady);
  }

  private void launchReader(int index) throws IOException {
    int port = cluster.findFreePort();
    var proxy = new TcpProxy(port);
    proxies.add(proxy);
    List<String> options =
        new ArrayList<>(
            List.of(
                "--memory-limit=" + MEMORY_LIMIT_MIB + "MiB", "--advertise=" + proxy.getAddress()));
    // Reader 0 may use all its memory, and the others evict constantly.
    if (index > 0) {
      options.add("--cache-limit=16MiB");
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

  synchronized void shiftStoreClock(long seconds) throws IOException {
    storeOffsetSeconds += seconds;
    trace.writeEvent(new Event.StoreClock(trace.getTimeMicros(), storeOffsetSeconds));
    clocks.setOffset("store", storeOffsetSeconds);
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
    return duration ->
        recordFault(name, Event.Effect.NONE, Trace.ANY_READER, () -> action.injectFault(duration));
  }

  @Override
  public void close() throws IOException {
    bucket.close();
    storeControl.close();
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }
}
