package io.roost.faults.run;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.faults.load.ForbiddenRequests;
import io.roost.faults.load.PublishLoad;
import io.roost.faults.load.Publishers;
import io.roost.faults.load.QueryGenerator;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.TimedLoad;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.update.EventTimeLoad;
import io.roost.faults.update.PythonClient;
import io.roost.faults.update.RetryingBalancer;
import io.roost.faults.update.UpdateClients;
import io.roost.faults.update.UpdateLoad;
import io.roost.storage.publish.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;

/** Runs one scenario on a new local cluster and writes its trace. */
public final class FaultRun {
  /**
   * A run this long reaches garbage collection in real time. A shorter one speeds up the clocks of
   * the store and the collectors.
   */
  private static final Duration REAL_TIME_DURATION = Duration.ofMinutes(20);

  private static final Duration MAX_PAGE_PAUSE = Duration.ofMinutes(14);
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(20);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(5);

  /** Misses are normal up to this share above their level before the first fault. */
  private static final double MISS_SHARE_MARGIN = 0.001;

  private static final List<String> OUTAGE_KINDS =
      List.of("connections closed", "requests lost", "store paused");

  /** Which faults a run injects. */
  public enum Scenario {
    /** Every fault, several at once, under every kind of query and publish. */
    MIXED,
    /** The update rules, policies and backups alone, under faults of the store and the writers. */
    WRITES,
    /** Total store outages under checks that the caches hold. */
    OUTAGE,
    /** 5% of store responses lost, then 5% throttled, under checks and publishes. */
    LOSSY,
    /** Faults of the planner and the fleet, one at a time, under checks that the caches hold. */
    FLEET,
    /** Overload with requests at their limits, which {@link StressRun} checks without a trace. */
    STRESS
  }

  /**
   * A run's parameters.
   *
   * @param seed fixes the data, the queries and the order of faults, but not their interleaving
   * @param duration the minimum; a run also lasts until it has injected each of its faults once
   * @param usesTls whether every connection to the store, a reader or a writer uses TLS
   * @param python the interpreter that runs the Python client for the update rules
   */
  public record Settings(
      Scenario scenario,
      long seed,
      Duration duration,
      int checksPerSecond,
      boolean usesTls,
      String python) {}

  private final Settings settings;
  private final Testbed testbed;
  private final Observer observer;
  private final PublishLoad publishes;
  private final QueryLoad queries;
  private final SplittableRandom random;
  private final StoreFaults storeFaults;

  private FaultRun(Settings settings, Testbed testbed, Publishers publishers) {
    this.settings = settings;
    this.testbed = testbed;
    random = new SplittableRandom(settings.seed());
    observer = new Observer(testbed);
    publishes = new PublishLoad(publishers, random.nextLong());
    queries =
        new QueryLoad(
            testbed.readers, testbed.trace, publishes.getPublishedVersions(), random.nextLong());
    storeFaults = new StoreFaults(testbed, queries, random.split());
  }

  /** Leaves the trace and the services' logs in the trace's directory, and deletes the bucket. */
  public static void recordTrace(Settings settings, Trace trace)
      throws IOException, InterruptedException {
    if (settings.scenario() == Scenario.MIXED || settings.scenario() == Scenario.WRITES) {
      PythonClient.checkInterpreter(settings.python());
    }
    try (var writer = new TraceWriter(trace);
        var temporary =
            new TemporaryCluster("cluster-", trace.directory(), trace.directory().resolve("logs"));
        var testbed = new Testbed(temporary, writer, settings);
        var library = new Publisher(testbed.bucket)) {
      var publishers = new Publishers(testbed.commands, testbed.writers, library, writer);
      new FaultRun(settings, testbed, publishers).runScenario();
    }
  }

  private void runScenario() throws IOException, InterruptedException {
    publishes.createSegments();
    try (var sampling = new TaskGroup()) {
      observer.startSampling(sampling);
      try (var load = new TaskGroup()) {
        switch (settings.scenario()) {
          case MIXED -> runMixedFaults(load);
          case WRITES -> runUpdates(this::injectWriteFaults);
          case OUTAGE -> runOutages(load);
          case LOSSY -> runLossyStore(load);
          case FLEET -> runFleetFaults(load);
          case STRESS -> throw new IllegalArgumentException("scenario STRESS records no trace");
        }
      } catch (CompletionException failure) {
        // A crashed service fails the task that uses it. The trace up to here is still evidence.
        testbed.trace.writeEvent(
            new Event.Crash("harness", testbed.trace.getTimeMicros(), failure.toString()));
      }
      if (settings.scenario() == Scenario.MIXED) {
        // The load has ended, and the readers' clocks keep their offsets.
        new FleetObserver(testbed).recordRecovery("all faults", 1, () -> {});
      }
      // What was acknowledged must survive the loss of every process.
      testbed.getServices().forEach(testbed::killService);
      testbed.restartAllReaders(() -> testbed.startService(testbed.store));
      queries.readAllSegments();
    }
    observer.recordFinalState();
  }

  private void runMixedFaults(TaskGroup load) throws IOException, InterruptedException {
    var forbiddenRequests = new ForbiddenRequests(testbed.commands, testbed.trace);
    testbed.probeWriterWithoutPublishToken(forbiddenRequests);
    forbiddenRequests.startUnauthenticatedRequests(load, testbed.writers);
    load.startTask("query-load-to-another-store", forbiddenRequests::publishToAnotherStore);
    // A generator of its own keeps the other faults' order for a given seed.
    var pointerRandom = new SplittableRandom(~settings.seed());
    TaskGroup.Task firstPointerFault =
        new PointerFaults(testbed, publishes, queries, pointerRandom.split()).deleteFirstPointer();
    long clockSpeed =
        Math.ceilDiv(REAL_TIME_DURATION.toSeconds(), Math.max(60, settings.duration().toSeconds()));
    if (clockSpeed > 1) {
      load.startLoop(
          "retention-clocks",
          Duration.ofSeconds(5),
          () -> testbed.advanceRetentionClocks(5 * (clockSpeed - 1)));
      load.startLoop(
          "retention-marks",
          Duration.ofSeconds(1),
          new MarkBackdater(testbed.backups)::backdateNewMarks);
    }
    publishes.startPublishing(load, true);
    queries.startChecks(load, settings.checksPerSecond(), new QueryGenerator.Mix(0.01, 0.03));
    queries.startScans(load, MAX_PAGE_PAUSE.dividedBy(clockSpeed));
    queries.startRepeatedSegments(load);
    queries.startSplitAndMergedChecks(load);
    publishes.startOverlappingRepeats(load, queries);
    runUpdates(() -> injectMixedFaults(load, firstPointerFault, pointerRandom));
  }

  /**
   * Runs the workload of the update rules, and backups, during and after {@code faultInjection}.
   */
  private void runUpdates(TaskGroup.Task faultInjection) throws IOException, InterruptedException {
    var updateRandom = new SplittableRandom(settings.seed() + 3);
    var backups = new BackupRun(testbed, new SplittableRandom(settings.seed() + 4));
    try (var network = new WriterNetwork(testbed, new SplittableRandom(settings.seed() + 5));
        var balancer = new RetryingBalancer(network.getUris(), testbed.trace);
        var python =
            new PythonClient(
                settings.python(),
                testbed.writers,
                balancer.getUri(),
                testbed.certificateFile,
                testbed.trace)) {
      var clients =
          new UpdateClients(python, testbed.writers, balancer, testbed.commands, testbed.trace);
      var updates = new UpdateLoad(clients, updateRandom);
      var indexFaults = new LoadIndexFaults(testbed, updateRandom);
      var events = new EventTimeLoad(clients, TimedLoad.SEGMENT, settings.seed() + 6);
      var adoptedEvents =
          new EventTimeLoad(clients, TimedLoad.ADOPTED_SEGMENT, settings.seed() + 106);
      try (events;
          adoptedEvents;
          var eventTasks = new TaskGroup()) {
        events.startLoads(eventTasks, 3);
        adoptedEvents.startLoads(eventTasks, 1);
        try (var updateTasks = new TaskGroup()) {
          updates.startUpdates(updateTasks);
          indexFaults.startDamaging(updateTasks);
          network.startCuttingOff(updateTasks);
          backups.startBackups(updateTasks);
          faultInjection.run();
        }
        try (var finalTasks = new TaskGroup()) {
          finalTasks.startTask("last-backup", backups::runLastBackup);
          finalTasks.startTask("last-events", events::sendDirectedLoads);
          finalTasks.startTask("last-adopted-events", adoptedEvents::sendDirectedLoads);
          updates.finishUpdates(indexFaults::deleteFirstIndex);
        }
      } finally {
        // Without the histories, a crash would make every acknowledgement look lost.
        updates.recordFinalState();
        // A stalled freeze may still commit, so its operand's history is read last.
        adoptedEvents.recordHistory();
        events.recordHistory();
      }
    }
  }

  private void injectMixedFaults(
      TaskGroup load, TaskGroup.Task firstPointerFault, SplittableRandom pointerRandom)
      throws InterruptedException {
    Path commandLog = testbed.store.getLogFile().resolveSibling("commands.log");
    try (var faults = new TaskGroup()) {
      startFaults(faults, "store-faults", () -> {}, storeFaults.listFaults());
      var fleetRandom = new SplittableRandom(settings.seed() + 2);
      List<FaultAction> readerFaults =
          new ArrayList<>(new ReaderFaults(testbed, queries, random.split()).listFaults());
      // These faults determine the length of a short run, in which some hit the planner anyway.
      if (settings.duration().toSeconds() >= 60) {
        readerFaults.addAll(
            nameFaults(new FleetFaults(testbed, queries, fleetRandom.split()).listProcessFaults()));
      }
      startFaults(faults, "reader-faults", () -> {}, readerFaults);
      startFaults(faults, "writer-faults", storeFaults::jumpPastRetention, listWriterFaults());
      startFaults(
          faults,
          "catalog-faults",
          () -> {},
          new CatalogFaults(testbed, commandLog, random.split()).listFaults());
      var diskFaults = new DiskFaults(testbed, new SplittableRandom(settings.seed() + 1));
      diskFaults.startSampling(load);
      faults.startTask("first-pointer-fault", firstPointerFault);
      startFaults(
          faults,
          "pointer-restores",
          () -> {},
          new PointerFaults(testbed, publishes, queries, pointerRandom.split()).listRestores());
      startFaults(
          faults,
          "pointer-losses",
          () -> {},
          new PointerFaults(testbed, publishes, queries, pointerRandom).listLosses());
      startFaults(faults, "disk-faults", () -> {}, diskFaults.listFaults());
      startFaults(
          faults,
          "fleet-faults",
          () -> {},
          nameFaults(new FleetFaults(testbed, queries, fleetRandom).listConcurrentFaults()));
      faults.awaitStop(settings.duration());
    }
  }

  private void injectWriteFaults() throws InterruptedException {
    try (var faults = new TaskGroup()) {
      startFaults(faults, "store-faults", () -> {}, storeFaults.listFaults());
      startFaults(faults, "writer-faults", () -> {}, listWriterFaults());
      faults.awaitStop(settings.duration());
    }
  }

  private List<FaultAction> listWriterFaults() {
    return new ProcessFaults(testbed, "writer", testbed.writers, random.split())
        .listFaults(Event.Effect.NONE);
  }

  private List<FaultAction> nameFaults(Map<String, FaultAction> faultByName) {
    return faultByName.entrySet().stream()
        .map(fault -> testbed.nameFault(fault.getKey(), fault.getValue()))
        .toList();
  }

  /**
   * Runs {@code firstFault}, injects each of {@code faults} once briefly, and then in shuffled
   * rounds with random durations and gaps.
   */
  private void startFaults(
      TaskGroup tasks, String name, TaskGroup.Task firstFault, List<FaultAction> faults) {
    SplittableRandom scheduleRandom = random.split();
    List<FaultAction> order = new ArrayList<>(faults);
    tasks.startTask(
        name,
        () -> {
          firstFault.run();
          Collections.shuffle(order, scheduleRandom);
          for (FaultAction fault : order) {
            Thread.sleep(1000);
            fault.injectFault(Duration.ofSeconds(1));
          }
          for (int index = 0;
              !tasks.awaitStop(Duration.ofMillis(scheduleRandom.nextInt(500, 8000)));
              index = (index + 1) % order.size()) {
            if (index == 0) {
              Collections.shuffle(order, scheduleRandom);
            }
            order.get(index).injectFault(Duration.ofMillis(scheduleRandom.nextInt(200, 5000)));
          }
        });
  }

  private void runOutages(TaskGroup load) throws IOException, InterruptedException {
    runCachedChecks(WARM_UP_DURATION);
    int outageCount = 0;
    // Without checks during the outage nothing fails over, so misses afterwards mean a cold cache.
    while (outageCount < OUTAGE_KINDS.size()) {
      injectOutage(outageCount++, true);
    }
    startCachedChecks(load);
    Thread.sleep(RECOVERY_DURATION);
    long deadlineMicros = testbed.trace.getTimeMicros() + settings.duration().toMillis() * 1000;
    while (outageCount < 2 * OUTAGE_KINDS.size()
        || testbed.trace.getTimeMicros() < deadlineMicros) {
      injectOutage(outageCount++, false);
    }
  }

  private void injectOutage(int index, boolean isIdle) throws IOException, InterruptedException {
    int kindIndex = index % OUTAGE_KINDS.size();
    Duration duration = Duration.ofMillis(random.nextInt(1000, 15_000));
    String name =
        "Outage %d (%s for %d ms, %s)"
            .formatted(
                index + 1,
                OUTAGE_KINDS.get(kindIndex),
                duration.plus(FaultAction.FRESHNESS_LIMIT).toMillis(),
                isIdle ? "idle" : "under load");
    observer.recordCacheChange(
        name,
        () -> {
          switch (kindIndex) {
            case 0 -> storeFaults.cutStore(name, Fault.OUTAGE, Trace.ANY_READER, duration);
            case 1 -> storeFaults.cutStore(name, Fault.LOST_REQUEST, Trace.ANY_READER, duration);
            default -> storeFaults.pauseStore(name, duration);
          }
          if (isIdle) {
            testbed.readers.forEach(ManagedProcess::waitUntilReady);
            runCachedChecks(RECOVERY_DURATION);
          } else {
            Thread.sleep(RECOVERY_DURATION);
          }
        });
  }

  private void runCachedChecks(Duration duration) throws InterruptedException {
    try (var checks = new TaskGroup()) {
      startCachedChecks(checks);
      Thread.sleep(duration);
    }
  }

  private void startCachedChecks(TaskGroup tasks) {
    queries.startChecks(tasks, settings.checksPerSecond(), new QueryGenerator.Mix(0, 0));
  }

  /** Publishes only during a fault, so that later misses are the fault's. */
  private void runFleetFaults(TaskGroup load) throws IOException, InterruptedException {
    var fleetObserver = new FleetObserver(testbed);
    queries.allowConnectFailures();
    startCachedChecks(load);
    Thread.sleep(WARM_UP_DURATION);
    double maxMissShare = fleetObserver.measureMissShare(RECOVERY_DURATION) + MISS_SHARE_MARGIN;
    var fleetFaults = new FleetFaults(testbed, queries, random.split());
    var faults = new ArrayList<>(fleetFaults.listConcurrentFaults().entrySet());
    faults.addAll(fleetFaults.listProcessFaults().entrySet());
    faults.addAll(fleetFaults.listExclusiveFaults().entrySet());
    long deadlineMicros = testbed.trace.getTimeMicros() + settings.duration().toMillis() * 1000;
    do {
      Collections.shuffle(faults, random);
      for (var fault : faults) {
        if (load.awaitStop(Duration.ZERO)) {
          return; // Closing the group throws the failure that stopped it.
        }
        FaultAction action = testbed.nameFault(fault.getKey(), fault.getValue());
        Duration duration = Duration.ofMillis(random.nextInt(6000, 10_000));
        try (var publishing = new TaskGroup()) {
          publishes.startPublishing(publishing, false);
          fleetObserver.recordRecovery(
              fault.getKey(),
              maxMissShare,
              () -> {
                action.injectFault(duration);
                publishing.requestStop();
              });
        }
      }
    } while (testbed.trace.getTimeMicros() < deadlineMicros);
  }

  private void runLossyStore(TaskGroup load) throws IOException, InterruptedException {
    publishes.startPublishing(load, false);
    queries.startChecks(load, settings.checksPerSecond(), new QueryGenerator.Mix(0.05, 0));
    Thread.sleep(WARM_UP_DURATION);
    for (Fault fault : List.of(Fault.LOST_RESPONSE, Fault.THROTTLE)) {
      storeFaults.applyRule(
          "5% " + StoreFaults.formatName(fault),
          Event.Effect.DEGRADATION,
          FaultRule.of(fault, 0.05),
          settings.duration().dividedBy(2));
    }
  }
}
