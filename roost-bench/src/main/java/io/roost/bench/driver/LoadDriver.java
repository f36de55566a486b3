package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Interval;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.Workload;
import io.roost.client.RoostClient;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One process's share of a run against a fleet that holds the dataset. */
public final class LoadDriver implements AutoCloseable {
  private static final int PROGRESS_SECONDS = 10;
  private static final int COLD_START_SECONDS = 60;

  private final RunSettings settings;
  private final Traffic traffic;
  private final Fleet fleet;
  private final List<Scenario> scenarios;
  private final Consumer<String> progress;
  private final ObjectStore store;
  private final Publisher publisher;
  private final StoreMonitor storeMonitor;
  private final ColdCounts coldCounts;
  private final Set<Task> tasks;
  private final int shardIndex;
  private final RoostClient countClient;
  private final ZoneClients checkClients;
  private final EchoClient echoClient;
  private final ReaderHttpClient http;

  /** Publishes the segments that {@code scenarios} need, opens the clients and warms this JVM. */
  public LoadDriver(
      RunSettings settings,
      Fleet fleet,
      Set<Task> tasks,
      int shardIndex,
      List<Scenario> scenarios,
      Consumer<String> progress) {
    this.settings = settings;
    this.tasks = tasks;
    this.shardIndex = shardIndex;
    this.fleet = fleet;
    this.scenarios = scenarios;
    this.progress = progress;
    traffic = settings.createTraffic();
    store = fleet.store().open();
    publisher = new Publisher(store);
    storeMonitor = new StoreMonitor(fleet);
    coldCounts = new ColdCounts(traffic.getDataset(), storeMonitor);
    if (scenarios.stream().anyMatch(scenario -> scenario.kind().needsColdSegments())) {
      coldCounts.publishSegments(publisher);
    }
    if (tasks.contains(Task.CHECKS)) {
      progress.accept(
          "Warmed the driver with "
              + JvmWarmUp.sendChecks(settings, traffic, fleet)
              + " checks on a stub reader");
    }
    countClient = fleet.createClientBuilder().setThreadCount(1).connect();
    checkClients =
        new ZoneClients(
            settings, fleet.withAdvertisedAddresses(countClient.getReaders()), shardIndex);
    echoClient = new EchoClient(fleet.echoServers(), checkClients.getClientCount());
    http = new ReaderHttpClient(fleet.token());
  }

  /** Returns a start time that leaves time for the echo. */
  public Instant getEarliestStart() {
    return Instant.now().plusSeconds(1L + getEchoLeadSeconds());
  }

  private int getEchoLeadSeconds() {
    return fleet.echoServers().isEmpty() ? 0 : EchoDriver.getLeadSeconds(settings);
  }

  /**
   * Runs the echo until {@code start}, then the tasks and scenarios to the end of the measured
   * period.
   *
   * @param readerProcesses the readers if this process started them, or else an empty list
   */
  public RunResult runTasks(Instant start, List<ManagedProcess> readerProcesses) {
    Instant deadline = start.minusSeconds(getEchoLeadSeconds());
    if (Instant.now().isAfter(deadline)) {
      throw Arguments.createError(
          "the start time %s needs this driver at %s, but it was ready at %s"
              .formatted(start, deadline, Instant.now()));
    }
    var run = new RunContext(settings, start);
    var publishes = new PublishDriver(run, publisher, fleet.readers(), http, storeMonitor);
    var counts = new CountDriver(run, countClient);
    var faults = new ReaderFaults(run, readerProcesses);
    for (Task task : tasks) {
      run.startTask(
          Formats.formatName(task),
          switch (task) {
            case CHECKS -> () -> sendChecks(run);
            case PUBLISHES -> () -> publishes.startPublishes(traffic.getPublishes(run.endNanos));
            case COUNTS -> () -> counts.startCounts(traffic.getCounts(run.endNanos));
            case MONITOR -> () -> startMonitor(run);
          });
    }
    for (Scenario scenario : scenarios) {
      run.startTask(
          "scenario",
          () -> {
            run.sleepUntilSecond(scenario.startSecond());
            switch (scenario.kind()) {
              case REPUBLISH -> publishes.publishSegment(traffic.getDataset().getHighValue());
              case KILL, PAUSE, STALL, RESTART, ROLLING_RESTART -> faults.runScenario(scenario);
              case SIDE_TRAFFIC ->
                  progress.accept(
                      SideTrafficDriver.sendRequests(run, countClient, traffic, scenario));
              case COLD_COUNT, COLD_COUNTS -> coldCounts.runScenario(run, counts, scenario);
            }
          });
    }
    RunResult result =
        run.recorder.getResult(
            start, tasks.contains(Task.CHECKS) ? List.of(shardIndex) : List.of());
    if (tasks.contains(Task.CHECKS)) {
      reportProgress(run, result);
    }
    run.waitForTasks();
    for (ManagedProcess reader : readerProcesses) {
      if (!reader.isAlive()) {
        run.recorder.recordProblem(
            Outcome.FAILED_TASK, run.endNanos, "a reader has exited: see " + reader.getLogFile());
      }
    }
    run.verifier.finishCounts();
    return result;
  }

  private void sendChecks(RunContext run) {
    if (!fleet.echoServers().isEmpty()) {
      run.startTask("echo", new EchoDriver(run, echoClient)::sendEchoes);
    }
    new Sampler(run).startSampling(checkClients::readTotals);
    new CheckDriver(run, checkClients)
        .sendChecks(traffic.createCheckStream(shardIndex, settings.shardCount()));
  }

  private void startMonitor(RunContext run) {
    new FleetMonitor(run, http).startSampling(fleet.readers(), storeMonitor);
    var idleSampler = new Sampler(run, -settings.echoSeconds(), 0);
    IntStream.range(0, echoClient.getServerCount())
        .forEach(index -> idleSampler.startSampling(() -> echoClient.readTotals(index)));
    run.recorder.recordWindow(
        new Window(
            "a minute after the start", COLD_START_SECONDS, COLD_START_SECONDS + PROGRESS_SECONDS));
    if (settings.traffic().workload() == Workload.BURST) {
      int start = settings.traffic().burstStartSeconds();
      run.recorder.recordWindow(
          new Window("burst", start, start + (int) Traffic.BURST_DURATION.toSeconds()));
    }
  }

  /** Reports each period a second after its end, when nearly all its checks have been answered. */
  private void reportProgress(RunContext run, RunResult result) {
    for (int end = PROGRESS_SECONDS; end < settings.countSeconds(); end += PROGRESS_SECONDS) {
      run.sleepUntilSecond(end + 1);
      Interval period = result.sumSeconds(end - PROGRESS_SECONDS, end);
      progress.accept(
          end + " of " + settings.countSeconds() + " s: " + Formats.formatInterval(period));
    }
  }

  @Override
  public void close() {
    http.close();
    echoClient.close();
    checkClients.close();
    countClient.close();
    publisher.close();
    storeMonitor.close();
    store.close();
  }
}
