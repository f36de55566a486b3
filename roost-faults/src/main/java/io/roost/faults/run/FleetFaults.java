package io.roost.faults.run;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Faults of the planner, of its objects in the store, and of the whole fleet, by name. */
final class FleetFaults {
  private static final String LEASE_KEY = "members/planner";
  private static final List<String> KEYS = List.of(LEASE_KEY, "members/assignment");
  private static final Duration DAMAGE_INTERVAL = Duration.ofMillis(100);
  private static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  /** After this time, a planner removes half of its members if they are silent. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(30);

  private final Testbed testbed;
  private final QueryLoad queries;
  private final SplittableRandom random;
  private final FleetObserver observer;
  private final Map<String, byte[]> staleObjects;

  FleetFaults(Testbed testbed, QueryLoad queries, SplittableRandom random) {
    this.testbed = testbed;
    this.queries = queries;
    this.random = random;
    observer = new FleetObserver(testbed);
    staleObjects = testbed.backups.copyObjects(KEYS);
  }

  /** Returns the faults that may overlap those of the store and of the readers' processes. */
  Map<String, FaultAction> listConcurrentFaults() {
    Map<String, FaultAction> faults = new LinkedHashMap<>();
    faults.put("split-stalled", duration -> splitReaders(TcpProxy.Mode.STALL, duration));
    faults.put("split-disconnected", duration -> splitReaders(TcpProxy.Mode.DISCONNECT, duration));
    faults.put("two-planners", this::duplicatePlanner);
    listDamages()
        .forEach((name, damage) ->
            faults.put(name, duration -> repeatDamage(damage, () -> Thread.sleep(duration))));
    return faults;
  }

  /** Returns the faults of the planner's process, which no other fault may signal meanwhile. */
  Map<String, FaultAction> listProcessFaults() {
    Map<String, FaultAction> faults = new LinkedHashMap<>();
    faults.put("planner-kill", duration -> restartReader(findPlanner(), duration));
    faults.put(
        "planner-pause", testbed.nameFault("reader-pause", Event.Effect.PAUSE, this::pausePlanner));
    return faults;
  }

  /** Returns the faults that must run alone. */
  Map<String, FaultAction> listExclusiveFaults() {
    Map<String, FaultAction> faults = new LinkedHashMap<>();
    faults.put(
        "overload", testbed.nameFault("fleet-flood", Event.Effect.FLOOD, this::floodReaders));
    faults.put("start-with-clock-skew", this::restartWithClockSkew);
    faults.put(
        "split-past-removal",
        duration -> splitReaders(TcpProxy.Mode.STALL, duration.plus(REMOVAL_TIMEOUT)));
    listDamages()
        .forEach((name, damage) ->
            faults.put("fleet-restart-" + name, _ -> testbed.restartAllReaders(damage)));
    return faults;
  }

  private Map<String, TaskGroup.Task> listDamages() {
    BackupClient backups = testbed.backups;
    Map<String, TaskGroup.Task> damages = new LinkedHashMap<>();
    for (String key : KEYS) {
      String name = key.replace('/', '-');
      damages.put(name + "-corrupt", () -> backups.corruptObject(key, random));
      damages.put(name + "-deleted", () -> backups.deleteObject(key));
      damages.put(
          name + "-stale",
          () -> {
            // A new fleet may not have saved its assignment when the first copy was made.
            backups.copyObjects(List.of(key)).forEach(staleObjects::putIfAbsent);
            backups.restoreObjects(List.of(key), staleObjects);
          });
    }
    return damages;
  }

  /** Repeats {@code damage} while {@code task} runs, because the planner rewrites its objects. */
  private static void repeatDamage(TaskGroup.Task damage, TaskGroup.Task task)
      throws IOException, InterruptedException {
    try (var repetition = new TaskGroup()) {
      repetition.startLoop("planner-object-damage", DAMAGE_INTERVAL, damage);
      task.run();
    }
  }

  private int findPlanner() throws InterruptedException {
    return observer.findPlanner(random.nextInt(testbed.readers.size()));
  }

  private void splitReaders(TcpProxy.Mode mode, Duration duration)
      throws IOException, InterruptedException {
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, testbed.readers.size()).boxed().toList());
    Collections.shuffle(indexes, random);
    isolateReaders(indexes.subList(0, indexes.size() / 2), mode, duration);
  }

  /** Cuts the readers at {@code indexes} from the others. All still reach clients and the store. */
  private void isolateReaders(List<Integer> indexes, TcpProxy.Mode mode, Duration duration)
      throws IOException, InterruptedException {
    testbed.network.applyRule(
        (sourceIndex, destinationIndex) ->
            sourceIndex == ReaderNetwork.CLIENTS
                    || indexes.contains(sourceIndex) == indexes.contains(destinationIndex)
                ? TcpProxy.Mode.FORWARD
                : mode,
        () -> Thread.sleep(duration));
  }

  /** Makes the others lose the planner, and deletes the lease before planners read each other's. */
  private void duplicatePlanner(Duration duration) throws IOException, InterruptedException {
    int plannerIndex = findPlanner();
    repeatDamage(
        () -> testbed.backups.deleteObject(LEASE_KEY),
        () -> {
          isolateReaders(List.of(plannerIndex), TcpProxy.Mode.DISCONNECT, Duration.ofSeconds(2));
          Thread.sleep(duration);
        });
  }

  private void restartReader(int readerIndex, Duration downtime)
      throws IOException, InterruptedException {
    new ProcessFaults(testbed, "reader", testbed.readers, random)
        .restartService(readerIndex, "kill", Event.Effect.RESTART, testbed::killService, downtime);
  }

  private void pausePlanner(Duration duration) throws InterruptedException {
    ManagedProcess planner = testbed.readers.get(findPlanner());
    planner.pause();
    Thread.sleep(duration.plus(LEASE_DURATION));
    planner.resume();
  }

  /** Starts a reader by whose clock the planner's lease has expired. */
  private void restartWithClockSkew(Duration duration) throws IOException, InterruptedException {
    int readerIndex = (findPlanner() + 1) % testbed.readers.size();
    String name = testbed.readers.get(readerIndex).getName();
    testbed.clocks.setOffset(name, Duration.ofDays(30).toSeconds());
    restartReader(readerIndex, Duration.ZERO);
    Thread.sleep(duration);
    testbed.clocks.setOffset(name, 0);
  }

  private void floodReaders(Duration duration) throws InterruptedException {
    try (var flood = new TaskGroup()) {
      for (int index = 0; index < testbed.readers.size(); index++) {
        queries.startFlood(flood, index);
      }
      queries.startBatchFlood(flood, findPlanner());
      Thread.sleep(duration);
    }
  }
}
