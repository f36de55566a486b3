package io.roost.faults.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.UnixOperatingSystemMXBean;
import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.faults.check.Promise;
import io.roost.faults.check.Report;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.StressChecker;
import io.roost.faults.load.StressData;
import io.roost.faults.load.StressQueries;
import io.roost.faults.load.StressRequests;
import io.roost.faults.load.TaskGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Overloads two readers with a full catalog, and a writer, while the store fails. The rules are in
 * journal/decisions/stress-test.md.
 */
public final class StressRun {
  /** With the callers' connections, these are near the limits of 16,311 and 1,631. */
  private static final int IDLE_CONNECTION_COUNT = 15_000;

  private static final int IDLE_TLS_CONNECTION_COUNT = 1000;

  /** This process's descriptors for the callers and the proxy. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 5000;

  private final FaultRun.Settings settings;
  private final Report report = new Report();
  private final StressChecker checker = new StressChecker(report);
  private final List<ManagedProcess> services = new ArrayList<>();
  private final SplittableRandom random;
  private final long startNanos = System.nanoTime();

  public StressRun(FaultRun.Settings settings) {
    this.settings = settings;
    random = new SplittableRandom(settings.seed());
  }

  /** Leaves the services' logs in {@code directory}, and deletes the bucket. */
  public Report runScenario(Path directory) throws IOException, InterruptedException {
    try (var temporary = new TemporaryCluster("cluster-", directory, directory.resolve("logs"))) {
      try {
        runCluster(temporary);
      } catch (IOException | RuntimeException failure) {
        // A crashed service fails the task that uses it.
        report.addViolation(Promise.AVAILABILITY, "run failed", failure);
      }
      services.stream()
          .filter(service -> !service.isAlive())
          .forEach(service ->
              report.addViolation(Promise.AVAILABILITY, "process exited", service.getName()));
    }
    checker.reportCounts();
    return report;
  }

  private void runCluster(TemporaryCluster temporary) throws IOException, InterruptedException {
    LocalCluster cluster = temporary.services;
    Testbed.configureEnvironment(cluster);
    if (settings.usesTls()) {
      TlsIdentity.enableTls(cluster, temporary.directory);
    }
    var data = new StressData(settings.seed());
    Path storeDirectory = temporary.directory.resolve("data");
    data.importCatalog(storeDirectory);
    ManagedProcess store = cluster.startStore(storeDirectory, LocalCluster.ANY_PORT, List.of());
    // A collection would find catalog entries without pointers.
    ManagedProcess writer =
        cluster.startWriter(LocalCluster.ANY_PORT, List.of("--gc-interval=24h"));
    // The first reader becomes the planner, whose heap is the fullest.
    List<String> readerOptions = List.of("--memory-limit=" + Testbed.MEMORY_LIMIT_MIB + "MiB");
    cluster.startReaders(1, readerOptions);
    cluster.launchReader(LocalCluster.ANY_PORT, readerOptions);
    List<ManagedProcess> readers = cluster.getReaders();
    services.addAll(List.of(store, writer));
    services.addAll(readers);
    List<URI> readerUris = readers.stream().map(ManagedProcess::getUri).toList();
    var requests = new StressRequests(data, checker, readerUris, writer.getUri());
    requests.createSegments();
    readers.forEach(ManagedProcess::waitUntilReady);
    // Only after this time must every reader know the new segments.
    Thread.sleep(FaultAction.FRESHNESS_LIMIT);
    List<Socket> idleConnections = openIdleConnections(readerUris.getFirst());
    recordPhase("Set-up");

    try (var queries = new StressQueries(data, checker, readerUris, false);
        var control = new StoreControlClient(store.getUri())) {
      runLoad(control, readerUris.getFirst(), data, queries, requests);
      recordPhase("Load");
      var observer = new StressObserver(readers, writer, report);
      observer.checkIdleBudgets();
      observer.checkLatency(control);
      queries.requireAnswers(random);
      requests.requireAnswers(random);
      observer.checkPeakMemory();
      recordPhase("Recovery");
    }
    for (Socket connection : idleConnections) {
      connection.close();
    }
  }

  private void recordPhase(String name) {
    report.addMeasurement(name + " ended at s", (System.nanoTime() - startNanos) / 1_000_000_000);
  }

  private List<Socket> openIdleConnections(URI reader) throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long count =
        Math.min(
            settings.usesTls() ? IDLE_TLS_CONNECTION_COUNT : IDLE_CONNECTION_COUNT,
            system.getMaxFileDescriptorCount() - RESERVED_DESCRIPTOR_COUNT);
    List<Socket> connections = new ArrayList<>();
    while (connections.size() < count) {
      Socket connection = ClusterAccess.openSocket(reader);
      connections.add(connection);
      connection.setTcpNoDelay(true);
      connection
          .getOutputStream()
          .write("GET /healthz HTTP/1.1\r\nHost: stress\r\n\r\n".getBytes(US_ASCII));
      // Waiting for the reply keeps the reader's accept queue short.
      var _ = connection.getInputStream().read();
    }
    report.addMeasurement("Idle connections", count);
    return connections;
  }

  private void runLoad(
      StoreControlClient control,
      URI planner,
      StressData data,
      StressQueries queries,
      StressRequests requests)
      throws IOException, InterruptedException {
    var mode = new AtomicReference<>(TcpProxy.Mode.FORWARD);
    try (var proxy = new TcpProxy(TcpProxy.HOST, 0, planner.getPort(), mode::get);
        var proxied =
            new StressQueries(
                data,
                checker,
                List.of(URI.create(planner.getScheme() + "://127.0.0.1:" + proxy.getPort())),
                true);
        var load = new TaskGroup()) {
      queries.startCallers(load, random);
      proxied.startCallers(load, random);
      requests.startCallers(load, random);
      SplittableRandom proxyRandom = random.split();
      load.startLoop(
          "slow-and-leaving-callers",
          Duration.ofSeconds(2),
          () -> {
            for (var next : List.of(TcpProxy.Mode.THROTTLE, TcpProxy.Mode.STALL)) {
              mode.set(next);
              load.awaitStop(Duration.ofMillis(proxyRandom.nextInt(8000)));
            }
            mode.set(TcpProxy.Mode.FORWARD);
            load.awaitStop(Duration.ofMillis(proxyRandom.nextInt(1000)));
            proxy.closeConnections();
          });
      long endNanos = System.nanoTime() + settings.duration().toNanos();
      do {
        injectStoreFaults(control);
      } while (System.nanoTime() - endNanos < 0
          && services.stream().allMatch(ManagedProcess::isAlive));
    }
  }

  /** Injects each kind of fault once, in a random order. It takes about 45 s. */
  private void injectStoreFaults(StoreControlClient control)
      throws IOException, InterruptedException {
    Fault outage = random.nextBoolean() ? Fault.OUTAGE : Fault.LOST_REQUEST;
    List<TaskGroup.Task> faults =
        new ArrayList<>(
            List.of(
                () -> control.addFault(FaultRule.of(Fault.THROTTLE, 0.3)),
                () ->
                    control.setSettings(
                        StoreSettings.DEFAULT.withRateLimits(500, 50).withLatency(50, 400)),
                () -> control.addFault(FaultRule.of(outage, 1))));
    Collections.shuffle(faults, random);
    for (TaskGroup.Task fault : faults) {
      Thread.sleep(random.nextInt(6000, 10_000));
      fault.run();
      Thread.sleep(random.nextInt(4000, 10_000));
      control.clearFaults();
      control.setSettings(StoreSettings.DEFAULT);
    }
  }
}
