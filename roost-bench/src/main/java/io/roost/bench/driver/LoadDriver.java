package io.roost.bench.driver;

import static java.util.Objects.requireNonNull;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Interval;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.Window;
import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.Publish;
import io.roost.bench.workload.TrafficModel;
import io.roost.client.RoostClient;
import io.roost.protocol.Arguments;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One process's share of a run against a fleet that holds the dataset. */
public final class LoadDriver implements AutoCloseable {
  private static final int PROGRESS_SECONDS = 10;
  private static final int COLD_START_SECONDS = 60;

  private final RunSettings settings;
  private final TrafficModel traffic;
  private final Fleet fleet;
  private final List<Scenario> scenarios;
  private final Consumer<String> progress;
  private final SegmentWriter writer;
  private final StoreMonitor storeMonitor;
  private final ColdCounts coldCounts;
  private final Map<Scenario, ColdCampaigns> coldCampaigns = new HashMap<>();
  private final Map<Scenario, ReplacedCampaigns> replacedCampaigns = new HashMap<>();
  private final Set<Task> tasks;
  private final int shardIndex;
  private final Shard publishShard;
  private final RoostClient countClient;
  private final List<DriverClients> drivers = new ArrayList<>();
  private final ReaderHttpClient http;

  /** The connections of one driver, whose {@code index} counts through all shards. */
  private record DriverClients(int index, ZoneClients checks, EchoClient echoes) {}

  /** Publishes the segments that {@code scenarios} need, opens the clients and warms this JVM. */
  public LoadDriver(
      RunSettings settings,
      TrafficModel traffic,
      Fleet fleet,
      Set<Task> tasks,
      int shardIndex,
      Shard publishShard,
      List<Scenario> scenarios,
      Consumer<String> progress) {
    this.settings = settings;
    this.traffic = traffic;
    this.tasks = tasks;
    this.shardIndex = shardIndex;
    this.publishShard = publishShard;
    this.fleet = fleet;
    this.scenarios = scenarios;
    this.progress = progress;
    writer = SegmentWriter.open(fleet.store(), fleet.writers(), fleet.tokens().publish());
    storeMonitor = new StoreMonitor(fleet);
    coldCounts = new ColdCounts(traffic.getDataset(), storeMonitor);
    if (scenarios.stream().anyMatch(scenario -> scenario.kind().needsColdSegments())) {
      coldCounts.publishSegments(writer);
    }
    for (Scenario scenario : scenarios) {
      if (scenario.kind().startsCampaigns()) {
        var campaigns = new ColdCampaigns(traffic.getDataset(), coldCampaigns.size());
        campaigns.publishAudiences(writer);
        coldCampaigns.put(scenario, campaigns);
      } else if (scenario.kind() == Scenario.Kind.REPLACED_CAMPAIGNS) {
        replacedCampaigns.put(
            scenario,
            new ReplacedCampaigns(
                traffic.getDataset(), settings.traffic(), replacedCampaigns.size()));
      }
    }
    if (tasks.contains(Task.CHECKS)) {
      progress.accept(
          "Warmed the driver with "
              + JvmWarmUp.sendChecks(settings, traffic, fleet)
              + " checks on a stub reader");
    }
    countClient = fleet.createClientBuilder().setThreadCount(1).connect();
    Fleet advertised = fleet.withAdvertisedAddresses(countClient.getReaders());
    for (int offset = 0; offset < settings.driversPerShard(); offset++) {
      int index = shardIndex * settings.driversPerShard() + offset;
      var checks = new ZoneClients(settings, advertised, index);
      drivers.add(
          new DriverClients(
              index, checks, new EchoClient(fleet.echoServers(), checks.getClientCount())));
    }
    http = new ReaderHttpClient(fleet.tokens().read());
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
   */
  public RunResult runTasks(Instant start, LocalProcesses processes) {
    Instant deadline = start.minusSeconds(getEchoLeadSeconds());
    if (Instant.now().isAfter(deadline)) {
      throw Arguments.createError(
          "the start time %s needs this driver at %s, but it was ready at %s"
              .formatted(start, deadline, Instant.now()));
    }
    var run = new RunContext(settings, start);
    var publishes = new PublishDriver(run, writer, fleet.readers(), http, storeMonitor);
    var counts = new CountDriver(run, countClient);
    var faults = new ReaderFaults(run, processes.readers(), traffic.getDataset(), storeMonitor);
    new Sampler(run).startSampling(processes::readCpuTotals);
    for (Task task : tasks) {
      run.startTask(
          Formats.formatName(task),
          switch (task) {
            case CHECKS -> () -> drivers.forEach(driver -> startDriver(run, driver));
            case PUBLISHES -> () -> publishes.startPublishes(listPublishes(run));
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
              case REPUBLISH ->
                  publishes.publishSegment(
                      traffic.getDataset().getHighValue(), Publish.Kind.REPLACEMENT);
              case KILL, PAUSE, STALL, RESTART, ROLLING_RESTART -> faults.runScenario(scenario);
              case SIDE_TRAFFIC ->
                  progress.accept(
                      SideTrafficDriver.sendRequests(
                          run,
                          CheckClient.wrapClient(countClient),
                          traffic.getDataset(),
                          scenario));
              case COLD_CAMPAIGNS, WARMED_CAMPAIGNS ->
                  progress.accept(
                      requireNonNull(coldCampaigns.get(scenario))
                          .runScenario(run, countClient, scenario));
              case REPLACED_CAMPAIGNS ->
                  requireNonNull(replacedCampaigns.get(scenario))
                      .runScenario(
                          run,
                          publishes,
                          drivers.stream().<CheckClient>map(DriverClients::checks).toList(),
                          scenario);
              case OVERLOAD ->
                  new OverloadDriver(
                          run, scenario.getOverloadKind(), traffic.getDataset(), coldCounts)
                      .runSteps(fleet, scenario);
              case SCANS ->
                  new ScanDriver(run, countClient, fleet, coldCounts, storeMonitor)
                      .runScans(traffic.getDataset());
              case UPDATES -> publishes.startUpdates(traffic.getDataset().getOptedOut(), scenario);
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
    processes
        .findExitedProcesses()
        .forEach(process ->
            run.recorder.recordProblem(
                Outcome.FAILED_TASK,
                run.endNanos,
                process.getName() + " has exited: see " + process.getLogFile()));
    run.verifier.finishCounts();
    return result;
  }

  /** Each segment has one publisher, because a version's content depends on its number. */
  private List<Publish> listPublishes(RunContext run) {
    return traffic.getPublishes(run.endNanos).stream()
        .filter(each -> each.segment().getIndex() % publishShard.count() == publishShard.index())
        .toList();
  }

  private void startDriver(RunContext run, DriverClients driver) {
    if (!fleet.echoServers().isEmpty()) {
      run.startTask("echo", new EchoDriver(run, driver.echoes)::sendEchoes);
    }
    new Sampler(run).startSampling(driver.checks::readTotals);
    Supplier<CheckRequest> requests =
        traffic.createRequestStream(driver.index, settings.countDrivers());
    run.startTask("checks", () -> new CheckDriver(run, driver.checks).sendChecks(requests));
  }

  private void startMonitor(RunContext run) {
    new FleetMonitor(run, http).startSampling(fleet.readers(), storeMonitor);
    var idleSampler = new Sampler(run, -settings.echoSeconds(), 0);
    EchoClient echoClient = drivers.getFirst().echoes;
    IntStream.range(0, echoClient.getServerCount())
        .forEach(index -> idleSampler.startSampling(() -> echoClient.readTotals(index)));
    run.recorder.recordWindow(
        new Window(
            "a minute after the start", COLD_START_SECONDS, COLD_START_SECONDS + PROGRESS_SECONDS));
    traffic.getPhases().forEach(phase -> run.recorder.recordWindow(Window.createPhase(phase)));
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
    for (DriverClients driver : drivers) {
      driver.echoes.close();
      driver.checks.close();
    }
    countClient.close();
    writer.close();
    storeMonitor.close();
  }
}
