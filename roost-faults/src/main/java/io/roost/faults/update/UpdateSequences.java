package io.roost.faults.update;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.DELETE;
import static io.roost.faults.trace.Event.LoadKind.QUERY;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;
import static io.roost.faults.trace.Event.LoadKind.ROLLBACK;
import static io.roost.faults.update.UpdateCaller.HTTP_TIMEOUT;
import static io.roost.faults.update.UpdateCaller.SHARED_IDS;

import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Update;
import io.roost.faults.update.PythonClient.CallFault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The sequences of calls on one segment. Each provokes a case of the update rules. None expects a
 * result, because faults can change any of them; the checker judges what happened.
 */
final class UpdateSequences {
  private static final List<LoadKind> RANDOM_KINDS =
      List.of(ADD, ADD, ADD, REMOVE, REMOVE, REMOVE, REPLACE, QUERY, ROLLBACK);
  private static final int RANDOM_CALL_COUNT = 8;
  private static final int SHORT_HISTORY_LENGTH = 8;
  private static final int COMBINABLE_PAIR_COUNT = 8;

  private static final Duration ORDERED_REQUEST_INTERVAL = Duration.ofMillis(30);

  private final UpdateCaller caller;
  private final SegmentRecorder recorder;
  private final Random random;

  UpdateSequences(UpdateCaller caller) {
    this.caller = caller;
    recorder = caller.recorder;
    random = caller.random;
  }

  /** Each sequence only creates the segment while it has no version. */
  List<TaskGroup.Task> listSequences() {
    List<TaskGroup.Task> sequences = new ArrayList<>(listDirectedSequences());
    Collections.addAll(
        sequences, this::raceRandomCalls, this::raceRandomCalls, this::raceRandomCalls);
    sequences.replaceAll(sequence ->
        () -> {
          if (recorder.getAcknowledgedVersion() == 0) {
            caller.callPython(caller.createUpdate(REPLACE), CallFault.NONE);
          } else {
            sequence.run();
          }
        });
    return sequences;
  }

  /** Returns the sequences that reach their cases whenever no other fault interferes. */
  List<TaskGroup.Task> listDirectedSequences() {
    return List.of(
        this::publishStaleExport,
        () -> addDuringCall(caller.createUpdate(REMOVE), CallFault.LATE_REQUEST),
        () ->
            addDuringCall(caller.createUpdate(REPLACE).withAllowRemovals(), CallFault.LATE_REQUEST),
        () ->
            addDuringCall(
                caller.createUpdate(caller.chooseItem(List.of(REMOVE, REPLACE))),
                CallFault.SLOW_INPUT),
        this::sendOrderedRequests,
        this::repeatAfterRollback,
        this::repeatOldAdditions,
        this::deleteAndRecreate,
        this::repeatAfterLateRollback,
        this::omitStartVersions);
  }

  /** Abandons a request at a writer that does not respond, and adds its ids through the other. */
  void abandonRequest(LoadKind kind, HttpUpdateConnection connection, int otherWriterIndex)
      throws IOException, InterruptedException {
    if (recorder.getAcknowledgedVersion() > 0) {
      Update update = caller.createUpdate(kind);
      caller.beginCall(update, connection).finishCall(caller.chooseAbandonDelay());
      caller.callWriter(caller.createUpdate(ADD, update.ids()), otherWriterIndex, HTTP_TIMEOUT);
    }
  }

  private void raceRandomCalls() throws InterruptedException {
    try (var calls = new TaskGroup()) {
      for (int index = 0; index < RANDOM_CALL_COUNT; index++) {
        Update update = random.nextInt(4) == 0 ? chooseRecentUpdate() : createRandomUpdate();
        calls.startTask(update.loadId(), () -> callRandomly(update));
        Thread.sleep(random.nextInt(500));
        if (random.nextInt(8) == 0) {
          calls.startTask(update.loadId(), () -> caller.cancelLoad(update));
        }
      }
    }
    caller.clients.balancer().releaseCopies(recorder.segment);
  }

  private void callRandomly(Update update) throws IOException, InterruptedException {
    switch (random.nextInt(3)) {
      case 0 -> caller.callPython(update, caller.chooseItem(List.of(CallFault.values())));
      case 1 ->
          caller.callBalancer(update, caller.chooseItem(List.of(RetryingBalancer.Fault.values())));
      default ->
          caller.callWriter(
              update,
              caller.chooseWriterIndex(),
              random.nextInt(3) == 0 ? caller.chooseAbandonDelay() : HTTP_TIMEOUT);
    }
  }

  /** Neither a named base nor a replacement that drops nothing may reset the guard. */
  private void publishStaleExport() throws IOException, InterruptedException {
    caller.callAnyPublisher(caller.createUpdate(ADD));
    caller.callAnyClient(
        random.nextBoolean()
            ? caller.createUpdate(REPLACE).withBaseVersion(recorder.getAcknowledgedVersion())
            : caller.createUpdate(QUERY));
    caller.callAnyPublisher(caller.createUpdate(REPLACE));
    caller.callAnyPublisher(caller.createUpdate(REPLACE).withAllowRemovals());
    caller.callAnyClient(caller.createUpdate(REPLACE));
  }

  /** After an addition, these need a start version if they have a load id, and else none. */
  private void omitStartVersions() throws IOException, InterruptedException {
    caller.callAnyClient(caller.createUpdate(REPLACE)); // The segment may be deleted.
    caller.callAnyClient(caller.createUpdate(ADD));
    for (LoadKind kind : List.of(REMOVE, ROLLBACK)) {
      caller.callPython(caller.createUpdate(kind), CallFault.NONE);
      caller.callPython(caller.createUpdate(kind).withoutLoadId(), CallFault.NONE);
    }
    caller.callPublishAll(caller.createUpdate(REPLACE).withAllowRemovals());
    caller.callPublishAll(caller.createUpdate(REPLACE).withAllowRemovals().withoutLoadId());
  }

  /** The default start is under test, which a load that removes ids has only without a load id. */
  private void addDuringCall(Update update, CallFault fault)
      throws IOException, InterruptedException {
    Update sent = update.needsStartVersion() ? update.withoutLoadId() : update;
    try (var call = new TaskGroup()) {
      call.startTask(update.loadId(), () -> caller.callPython(sent, fault));
      Thread.sleep(300);
      caller.callWriter(
          update.kind() == REMOVE
              ? caller.createUpdate(ADD, update.ids())
              : caller.createUpdate(ADD),
          caller.chooseWriterIndex(),
          HTTP_TIMEOUT);
    }
  }

  /** Sends additions and removals to one writer without waiting for their responses. */
  private void sendOrderedRequests() throws IOException, InterruptedException {
    List<Update> updates = new ArrayList<>(List.of(caller.createUpdate(ADD, Set.of())));
    for (long id : SHARED_IDS.subList(0, 2)) {
      updates.add(caller.createUpdate(REMOVE, Set.of(id)));
      updates.add(caller.createUpdate(ADD, Set.of(id)));
    }
    updates.add(caller.createUpdate(caller.chooseItem(List.of(REMOVE, ROLLBACK))));
    updates.add(caller.createUpdate(ADD));
    sendWithoutWaiting(updates);
  }

  /** No addition names the removed id, so a version can combine both kinds without a conflict. */
  void sendCombinableRequests() throws IOException, InterruptedException {
    List<Update> updates = new ArrayList<>();
    for (int index = 0; index < COMBINABLE_PAIR_COUNT; index++) {
      updates.add(caller.createUpdate(ADD, Set.of()));
      updates.add(caller.createUpdate(REMOVE, Set.of(SHARED_IDS.getFirst())));
    }
    sendWithoutWaiting(updates);
  }

  /** Repeats combined additions once they have left the short history and lost their index. */
  void repeatAfterIndexDamage(TaskGroup.Task indexDamage) throws IOException, InterruptedException {
    int earlierCount = caller.getRepeatableUpdates().size();
    sendCombinableRequests();
    List<Update> additions =
        caller.getRepeatableUpdates().stream()
            .skip(earlierCount)
            .filter(update -> update.kind() == ADD)
            .toList();
    for (int count = 0; count < SHORT_HISTORY_LENGTH; count++) {
      caller.callAnyClient(caller.createUpdate(ADD));
    }
    indexDamage.run();
    sendWithoutWaiting(additions);
  }

  private void sendWithoutWaiting(List<Update> updates) throws IOException, InterruptedException {
    int writerIndex = caller.chooseWriterIndex();
    List<HttpUpdateConnection> connections = new ArrayList<>();
    while (connections.size() < updates.size()) {
      connections.add(caller.clients.openConnection(writerIndex));
    }
    try (var calls = new TaskGroup()) {
      for (Update update : updates) {
        Thread.sleep(ORDERED_REQUEST_INTERVAL);
        var call = caller.beginCall(update, connections.removeFirst());
        calls.startTask(update.loadId(), () -> call.finishCall(HTTP_TIMEOUT.multipliedBy(3)));
      }
    }
  }

  private void repeatAfterRollback() throws IOException, InterruptedException {
    long startVersion = recorder.getAcknowledgedVersion();
    // It starts when it is called, and so undoes the two updates.
    Update rollback = caller.createUpdate(ROLLBACK);
    Update addition = caller.createUpdate(ADD, Set.of());
    Update removal = caller.createUpdate(REMOVE).withStartVersion(startVersion);
    for (Update update : List.of(addition, removal, rollback, addition, removal, addition)) {
      caller.callAnyClient(update);
    }
  }

  /** The rollback applies the two updates again, so their repeats must change nothing. */
  private void repeatAfterLateRollback() throws IOException, InterruptedException {
    long startVersion = recorder.getAcknowledgedVersion();
    Update rollback =
        caller
            .createUpdate(ROLLBACK, Set.of(), Math.max(1, startVersion - 1))
            .withStartVersion(startVersion);
    Update addition = caller.createUpdate(ADD);
    Update removal = caller.createUpdate(REMOVE, Set.of(caller.chooseItem(SHARED_IDS)));
    caller.callAnyClient(addition);
    removal = removal.withStartVersion(recorder.getAcknowledgedVersion());
    for (Update update : List.of(removal, rollback, addition, removal)) {
      caller.callAnyClient(update);
    }
  }

  /** Only the index of load ids has the additions that left the pointer's short history. */
  private void repeatOldAdditions() {
    List<Update> additions =
        new ArrayList<>(
            caller.getRepeatableUpdates().stream()
                .filter(update -> update.kind() == ADD)
                .distinct()
                .toList());
    Collections.shuffle(additions, random);
    try (var calls = new TaskGroup()) {
      additions.stream()
          .limit(RANDOM_CALL_COUNT)
          .forEach(update -> calls.startTask(update.loadId(), () -> caller.callAnyClient(update)));
    }
  }

  private void deleteAndRecreate() throws IOException, InterruptedException {
    Update stale =
        caller
            .createUpdate(caller.chooseItem(List.of(ADD, REMOVE)))
            .withStartVersion(recorder.getAcknowledgedVersion());
    for (Update update :
        List.of(caller.createUpdate(DELETE), caller.createUpdate(REPLACE), stale)) {
      caller.callAnyClient(update);
    }
  }

  private Update createRandomUpdate() {
    LoadKind kind = caller.chooseItem(RANDOM_KINDS);
    long recentVersion = Math.max(1, recorder.getAcknowledgedVersion() - random.nextInt(4));
    Set<Long> ids =
        kind == REPLACE && random.nextBoolean()
            ? recorder.getLastReadIds()
            : caller.chooseIds(kind);
    Update update = caller.createUpdate(kind, ids, recentVersion);
    if (update.replacesContent() && random.nextInt(3) == 0) {
      update = update.withAllowRemovals();
    }
    return random.nextInt(4) == 0 ? update.withStartVersion(recentVersion) : update;
  }

  private Update chooseRecentUpdate() {
    List<Update> updates =
        caller.getRepeatableUpdates().stream().filter(update -> update.kind() != DELETE).toList();
    return updates.get(Math.max(0, updates.size() - 1 - random.nextInt(2 * RANDOM_CALL_COUNT)));
  }
}
