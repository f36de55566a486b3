package io.roost.bench.driver;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Interval;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.Workload;
import io.roost.client.RoostClient;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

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
  private final RoostClient client;
  private final ReaderHttpClient http;

  /** Opens the clients and publishes the segments that {@code scenarios} need. */
  public LoadDriver(
      RunSettings settings, Fleet fleet, List<Scenario> scenarios, Consumer<String> progress) {
    this.settings = settings;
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
    client = fleet.connectClient();
    http = new ReaderHttpClient(fleet.token());
  }

  /**
   * Runs {@code tasks} and the scenarios, from {@code start} to the end of the measured period.
   *
   * @param readerProcesses the readers if this process started them, or else an empty list
   */
  public RunResult runTasks(
      Set<Task> tasks, int shardIndex, Instant start, List<ManagedProcess> readerProcesses) {
    var run = new RunContext(settings, start);
    if (run.clock.getNanos() > 0) {
      throw Arguments.createError(
          "the start time " + start + " has passed: this driver was ready at " + Instant.now());
    }
    var publishes = new PublishDriver(run, publisher, fleet.readers(), http, storeMonitor);
    var counts = new CountDriver(run, client);
    var faults = new ReaderFaults(run, readerProcesses);
    for (Task task : tasks) {
      run.startTask(
          Formats.formatName(task),
          switch (task) {
            case CHECKS -> () -> sendChecks(run, shardIndex);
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
              case KILL -> faults.killReader(scenario);
              case PAUSE -> faults.pauseReader(scenario);
              case ROLLING_RESTART -> faults.restartAllReaders(scenario);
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

  private void sendChecks(RunContext run, int shardIndex) {
    List<HostPort> readers = fleet.readers();
    CheckClient checkClient =
        switch (settings.client()) {
          case JAVA ->
              (query, id) ->
                  client
                      .containsAsync(query.expression(), id)
                      .thenApply(
                          answer -> new CheckAnswer(answer.getValue(), answer.getVersions()));
          case HTTP ->
              (query, id) ->
                  http.sendCheck(
                      readers.get(ThreadLocalRandom.current().nextInt(readers.size())), query, id);
        };
    new CheckDriver(run, checkClient)
        .sendChecks(traffic.createCheckStream(shardIndex, settings.shardCount()));
  }

  private void startMonitor(RunContext run) {
    new FleetMonitor(run, http).startSampling(fleet.readers(), storeMonitor);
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
          "%s of %s s: p50 %s ms, p99 %s ms, %s within 5 ms, %s misses, %s failed"
              .formatted(
                  end,
                  settings.countSeconds(),
                  Formats.formatMillis(period.latencies(), 50),
                  Formats.formatMillis(period.latencies(), 99),
                  Formats.formatPercent(period.getFastShare()),
                  period.getMetric(Metric.CACHE_MISSES),
                  period.getMetric(Metric.FAILED_CHECKS)));
    }
  }

  @Override
  public void close() {
    http.close();
    client.close();
    publisher.close();
    storeMonitor.close();
    store.close();
  }
}
