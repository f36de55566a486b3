package io.roost.faults.update;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.DELETE;
import static io.roost.faults.trace.Event.LoadKind.QUERY;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;
import static io.roost.faults.trace.Event.LoadKind.ROLLBACK;

import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Update;
import io.roost.faults.update.PythonClient.CallFault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The sequences of calls on one segment. Each provokes a case of the update rules. None expects a
 * result, because faults can change any of them; the checker judges what happened.
 */
final class UpdateSequences {
  private static final List<Long> SHARED_IDS = List.of(0L, 1L, 1L << 31, (1L << 32) - 1);

  /** Each addition and replacement also has an id of its own, which shows where it was applied. */
  private static final long FIRST_UNIQUE_ID = 1000;

  private static final List<LoadKind> RANDOM_KINDS =
      List.of(ADD, ADD, ADD, REMOVE, REMOVE, REMOVE, REPLACE, QUERY, ROLLBACK);
  private static final int RANDOM_CALL_COUNT = 8;

  /** Shorter than most pauses of a writer. */
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(4);

  /** Shorter than most publishes. */
  private static final int MAX_ABANDON_DELAY_MILLIS = 500;

  private static final Duration ORDERED_REQUEST_INTERVAL = Duration.ofMillis(30);

  private final SegmentRecorder recorder;
  private final UpdateClients clients;
  private final Random random;
  private final AtomicLong loadCount = new AtomicLong();
  private final Map<String, Long> startVersionByLoadId = new ConcurrentHashMap<>();
  private final List<TaskGroup.Task> pendingSequences = new ArrayList<>();

  UpdateSequences(SegmentRecorder recorder, UpdateClients clients, long seed) {
    this.recorder = recorder;
    this.clients = clients;
    random = new Random(seed);
  }

  /** Runs the next of all sequences, which are shuffled in rounds. One thread calls it. */
  void runNextSequence() throws IOException, InterruptedException {
    if (recorder.getAcknowledgedVersion() == 0) {
      callPython(createUpdate(REPLACE), CallFault.NONE);
      return;
    }
    if (pendingSequences.isEmpty()) {
      pendingSequences.addAll(listDirectedSequences());
      Collections.addAll(
          pendingSequences, this::raceRandomCalls, this::raceRandomCalls, this::raceRandomCalls);
      Collections.shuffle(pendingSequences, random);
    }
    pendingSequences.removeLast().run();
  }

  /** Returns the sequences that reach their cases whenever no other fault interferes. */
  List<TaskGroup.Task> listDirectedSequences() {
    return List.of(
        this::publishStaleExport,
        () -> addDuringCall(createUpdate(REMOVE), CallFault.LATE_REQUEST),
        () -> addDuringCall(createUpdate(REPLACE).withAllowRemovals(), CallFault.LATE_REQUEST),
        () ->
            addDuringCall(createUpdate(chooseItem(List.of(REMOVE, REPLACE))), CallFault.SLOW_INPUT),
        this::sendOrderedRequests,
        this::repeatAfterRollback,
        this::repeatOldAdditions,
        this::deleteAndRecreate);
  }

  /** Abandons a request at a writer that does not respond, and adds its ids through the other. */
  void abandonRequest(LoadKind kind, HttpUpdateConnection connection, int otherWriterIndex)
      throws IOException, InterruptedException {
    if (recorder.getAcknowledgedVersion() > 0) {
      Update update = createUpdate(kind);
      recorder.recordCall(
          connection.sendUpdate(addStartVersion(update)).finishCall(chooseAbandonDelay()));
      callHttp(createUpdate(ADD, update.ids()), otherWriterIndex, HTTP_TIMEOUT);
    }
  }

  private void raceRandomCalls() throws InterruptedException {
    try (var calls = new TaskGroup()) {
      for (int index = 0; index < RANDOM_CALL_COUNT; index++) {
        Update update = random.nextInt(4) == 0 ? chooseRecentUpdate() : createRandomUpdate();
        calls.startTask(
            update.loadId(),
            () -> {
              if (random.nextBoolean()) {
                callPython(update, chooseItem(List.of(CallFault.values())));
              } else {
                callHttp(
                    update,
                    chooseWriterIndex(),
                    random.nextInt(3) == 0 ? chooseAbandonDelay() : HTTP_TIMEOUT);
              }
            });
        Thread.sleep(random.nextInt(500));
      }
    }
  }

  /** Neither a named base nor a replacement that drops nothing may reset the guard. */
  private void publishStaleExport() throws IOException, InterruptedException {
    callAnyPublisher(createUpdate(ADD));
    callAnyClient(
        random.nextBoolean()
            ? createUpdate(REPLACE).withBaseVersion(recorder.getAcknowledgedVersion())
            : createUpdate(QUERY));
    callAnyPublisher(createUpdate(REPLACE));
    callAnyPublisher(createUpdate(REPLACE).withAllowRemovals());
    callAnyClient(createUpdate(REPLACE));
  }

  private void addDuringCall(Update update, CallFault fault)
      throws IOException, InterruptedException {
    try (var call = new TaskGroup()) {
      call.startTask(update.loadId(), () -> callPython(update, fault));
      Thread.sleep(300);
      callHttp(
          update.kind() == REMOVE ? createUpdate(ADD, update.ids()) : createUpdate(ADD),
          chooseWriterIndex(),
          HTTP_TIMEOUT);
    }
  }

  /** Sends additions and removals to one writer without waiting for their responses. */
  private void sendOrderedRequests() throws IOException, InterruptedException {
    List<Update> updates = new ArrayList<>(List.of(createUpdate(ADD, Set.of())));
    for (long id : SHARED_IDS.subList(0, 2)) {
      updates.add(createUpdate(REMOVE, Set.of(id)));
      updates.add(createUpdate(ADD, Set.of(id)));
    }
    updates.add(createUpdate(chooseItem(List.of(REMOVE, ROLLBACK))));
    updates.add(createUpdate(ADD));
    int writerIndex = chooseWriterIndex();
    List<HttpUpdateConnection> connections = new ArrayList<>();
    while (connections.size() < updates.size()) {
      connections.add(clients.openConnection(writerIndex));
    }
    try (var calls = new TaskGroup()) {
      for (Update update : updates) {
        Thread.sleep(ORDERED_REQUEST_INTERVAL);
        var pending = connections.removeFirst().sendUpdate(addStartVersion(update));
        calls.startTask(
            update.loadId(),
            () -> recorder.recordCall(pending.finishCall(HTTP_TIMEOUT.multipliedBy(3))));
      }
    }
  }

  private void repeatAfterRollback() throws IOException, InterruptedException {
    long startVersion = recorder.getAcknowledgedVersion();
    Update rollback = createUpdate(ROLLBACK).withStartVersion(startVersion);
    Update addition = createUpdate(ADD, Set.of());
    Update removal = createUpdate(REMOVE).withStartVersion(startVersion);
    for (Update update : List.of(addition, removal, rollback, addition, removal, addition)) {
      callAnyClient(update);
    }
  }

  /** Only the index of load ids has the additions that left the pointer's short history. */
  private void repeatOldAdditions() {
    List<Update> additions =
        new ArrayList<>(
            recorder.getSentUpdates().filter(update -> update.kind() == ADD).distinct().toList());
    Collections.shuffle(additions, random);
    try (var calls = new TaskGroup()) {
      additions.stream()
          .limit(RANDOM_CALL_COUNT)
          .forEach(update -> calls.startTask(update.loadId(), () -> callAnyClient(update)));
    }
  }

  private void deleteAndRecreate() throws IOException, InterruptedException {
    Update stale =
        createUpdate(chooseItem(List.of(ADD, REMOVE)))
            .withStartVersion(recorder.getAcknowledgedVersion());
    for (Update update : List.of(createUpdate(DELETE), createUpdate(REPLACE), stale)) {
      callAnyClient(update);
    }
  }

  private Update createRandomUpdate() {
    LoadKind kind = chooseItem(RANDOM_KINDS);
    long recentVersion = Math.max(1, recorder.getAcknowledgedVersion() - random.nextInt(4));
    Set<Long> ids =
        kind == REPLACE && random.nextBoolean() ? recorder.getLastReadIds() : chooseIds(kind);
    Update update = createUpdate(kind, ids, recentVersion);
    if (update.replacesContent() && random.nextInt(3) == 0) {
      update = update.withAllowRemovals();
    }
    return random.nextInt(4) == 0 ? update.withStartVersion(recentVersion) : update;
  }

  private Update createUpdate(LoadKind kind) {
    return createUpdate(kind, chooseIds(kind));
  }

  private Update createUpdate(LoadKind kind, Set<Long> ids) {
    return createUpdate(kind, ids, recorder.getAcknowledgedVersion());
  }

  private Update createUpdate(LoadKind kind, Set<Long> ids, long targetVersion) {
    long uniqueId = FIRST_UNIQUE_ID + loadCount.getAndIncrement();
    Set<Long> input = new HashSet<>(ids);
    if (kind == ADD || kind == REPLACE) {
      input.add(uniqueId);
    }
    return Update.create(recorder.segment, "update-" + uniqueId, kind, input, targetVersion);
  }

  /** A plain request names the last acknowledged version, and a repeat names the same one. */
  private Update addStartVersion(Update update) {
    if (update.kind() == ADD
        || update.baseVersion() != Update.NO_VERSION
        || update.startVersion() != Update.NO_VERSION) {
      return update;
    }
    return update.withStartVersion(
        startVersionByLoadId.computeIfAbsent(
            update.loadId(), _ -> recorder.getAcknowledgedVersion()));
  }

  private Set<Long> chooseIds(LoadKind kind) {
    return kind == ADD || kind == REMOVE || kind == REPLACE
        ? Set.copyOf(List.of(chooseItem(SHARED_IDS), chooseItem(SHARED_IDS)))
        : Set.of();
  }

  private Update chooseRecentUpdate() {
    List<Update> updates =
        recorder.getSentUpdates().filter(update -> update.kind() != DELETE).toList();
    return updates.get(Math.max(0, updates.size() - 1 - random.nextInt(2 * RANDOM_CALL_COUNT)));
  }

  private Duration chooseAbandonDelay() {
    return Duration.ofMillis(random.nextInt(1, MAX_ABANDON_DELAY_MILLIS));
  }

  private int chooseWriterIndex() {
    return random.nextInt(clients.writers().size());
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private void callAnyPublisher(Update update) throws IOException, InterruptedException {
    if (random.nextInt(3) == 0) {
      recorder.recordCall(clients.runPublishAll(update));
    } else {
      callAnyClient(update);
    }
  }

  /** Uses either client. Python repeats a plain request that has no definite result. */
  private void callAnyClient(Update update) throws IOException, InterruptedException {
    if (random.nextBoolean() || !callHttp(update, chooseWriterIndex(), HTTP_TIMEOUT)) {
      callPython(update, CallFault.NONE);
    }
  }

  private void callPython(Update update, CallFault fault) throws IOException, InterruptedException {
    recorder.recordCall(clients.python().sendUpdate(update, fault));
  }

  /** Returns whether the result is definite. */
  private boolean callHttp(Update update, int writerIndex, Duration timeout)
      throws IOException, InterruptedException {
    var call = clients.openConnection(writerIndex).executeUpdate(addStartVersion(update), timeout);
    recorder.recordCall(call);
    return !call.response().outcome().isUnknown() && !call.response().outcome().isRefusal();
  }
}
