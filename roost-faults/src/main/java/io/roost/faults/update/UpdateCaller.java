package io.roost.faults.update;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Update;
import io.roost.faults.update.PythonClient.CallFault;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates the loads of one segment, sends them through each client and records the calls. Every
 * call of a load has the start version of its first call until the load is acknowledged.
 * Thread-safe.
 */
final class UpdateCaller {
  /** A call whose request has been sent. */
  interface PendingCall {
    /** Waits for the response, and records the call. */
    Exchange finishCall(Duration timeout);
  }

  /** A client that selects a default start version. */
  private interface Client {
    Event.UpdateCall sendUpdate(Update update) throws IOException, InterruptedException;
  }

  static final List<Long> SHARED_IDS = List.of(0L, 1L, 1L << 31, (1L << 32) - 1);

  /** Shorter than most pauses of a writer. */
  static final Duration HTTP_TIMEOUT = Duration.ofSeconds(4);

  /** Each addition and replacement also has an id of its own, which shows where it was applied. */
  private static final long FIRST_UNIQUE_ID = 1000;

  /** Shorter than most publishes. */
  private static final int MAX_ABANDON_DELAY_MILLIS = 500;

  final SegmentRecorder recorder;
  final UpdateClients clients;
  final Random random;

  private final AtomicLong loadCount = new AtomicLong();
  private final Map<String, Long> startVersionByLoadId = new ConcurrentHashMap<>();
  private final Queue<Update> repeatableUpdates = new ConcurrentLinkedQueue<>();

  UpdateCaller(SegmentRecorder recorder, UpdateClients clients, long seed) {
    this.recorder = recorder;
    this.clients = clients;
    random = new Random(seed);
  }

  Update createUpdate(LoadKind kind) {
    return createUpdate(kind, chooseIds(kind));
  }

  Update createUpdate(LoadKind kind, Set<Long> ids) {
    return createUpdate(kind, ids, recorder.getAcknowledgedVersion());
  }

  Update createUpdate(LoadKind kind, Set<Long> ids, long targetVersion) {
    long uniqueId = FIRST_UNIQUE_ID + loadCount.getAndIncrement();
    Set<Long> input = new HashSet<>(ids);
    if (kind == ADD || kind == REPLACE) {
      input.add(uniqueId);
    }
    return Update.create(recorder.segment, "update-" + uniqueId, kind, input, targetVersion);
  }

  Set<Long> chooseIds(LoadKind kind) {
    return kind == ADD || kind == REMOVE || kind == REPLACE
        ? Set.copyOf(List.of(chooseItem(SHARED_IDS), chooseItem(SHARED_IDS)))
        : Set.of();
  }

  /** Returns a repeat of each finished call that a careful caller could repeat, oldest first. */
  List<Update> getRepeatableUpdates() {
    return List.copyOf(repeatableUpdates);
  }

  Duration chooseAbandonDelay() {
    return Duration.ofMillis(random.nextInt(1, MAX_ABANDON_DELAY_MILLIS));
  }

  int chooseWriterIndex() {
    return random.nextInt(clients.writers().size());
  }

  <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  void callAnyPublisher(Update update) throws IOException, InterruptedException {
    if (random.nextInt(3) == 0) {
      callPublishAll(update);
    } else {
      callAnyClient(update);
    }
  }

  void callPublishAll(Update update) throws IOException, InterruptedException {
    callClient(update, clients::runPublishAll);
  }

  /** Uses either client. Python repeats a plain request that has no definite result. */
  void callAnyClient(Update update) throws IOException, InterruptedException {
    if (random.nextBoolean()) {
      callPython(update, CallFault.NONE);
    } else if (!callWriter(update, chooseWriterIndex(), HTTP_TIMEOUT).isDefinite()) {
      callPython(addStartVersion(update), CallFault.NONE);
    }
  }

  void callPython(Update update, CallFault fault) throws IOException, InterruptedException {
    callClient(update, sent -> clients.python().sendUpdate(sent, fault));
  }

  /** After a refusal, takes either way that its message offers: a start version or no load id. */
  private void callClient(Update update, Client client) throws IOException, InterruptedException {
    Event.UpdateCall call = client.sendUpdate(update);
    if (call.exchange().getOutcome() != Outcome.PRECONDITION_REQUIRED
        || !call.startVersions().isEmpty()) {
      recordCall(call);
      return;
    }
    clients.trace().writeEvent(new Event.StartRefusal(update, call.exchange()));
    if (random.nextBoolean()) {
      recordCall(client.sendUpdate(update.withoutLoadId()));
      return;
    }
    Event.UpdateCall repeat = client.sendUpdate(addStartVersion(update));
    recordCall(repeat);
    if (repeat.exchange().getOutcome() == Outcome.SUCCESS) {
      repeatableUpdates.add(update); // The store has its start version now.
    }
  }

  Exchange callWriter(Update update, int writerIndex, Duration timeout)
      throws IOException, InterruptedException {
    return beginCall(update, clients.openConnection(writerIndex)).finishCall(timeout);
  }

  PendingCall beginCall(Update update, HttpUpdateConnection connection) {
    Update complete = addStartVersion(update);
    var pending = connection.sendRequest(WriteRequest.ofUpdate(complete));
    return timeout -> recordPlainCall(complete, pending.readResponse(timeout));
  }

  Exchange callBalancer(Update update, RetryingBalancer.Fault fault) throws IOException {
    return sendUnchanged(addStartVersion(update), fault);
  }

  /** Sends {@code update} to the balancer, even if it lacks its preconditions. */
  Exchange sendUnchanged(Update update, RetryingBalancer.Fault fault) throws IOException {
    return recordPlainCall(
        update, clients.callBalancer(WriteRequest.ofUpdate(update).withFault(fault)));
  }

  void cancelLoad(Update update) throws IOException {
    Exchange exchange = clients.callBalancer(WriteRequest.ofCancellation(update));
    clients.trace().writeEvent(new Event.Cancellation(update.segment(), update.loadId(), exchange));
    recorder.addAcknowledgement(exchange);
  }

  private Update addStartVersion(Update update) {
    return update.kind() == ADD || update.findStartVersion().isPresent()
        ? update
        : update.withStartVersion(
            startVersionByLoadId.computeIfAbsent(
                update.loadId(), _ -> recorder.getAcknowledgedVersion()));
  }

  private Exchange recordPlainCall(Update update, Exchange exchange) {
    recordCall(new Event.UpdateCall(update, List.of(), exchange.startMicros(), exchange));
    return exchange;
  }

  private void recordCall(Event.UpdateCall call) {
    clients.trace().writeEvent(call);
    recorder.addAcknowledgement(call.exchange());
    Update update = call.update();
    call.findStartVersion()
        .ifPresent(version -> startVersionByLoadId.putIfAbsent(update.loadId(), version));
    if (!update.sendsLoadId()) {
      return; // Its repeat would be another load.
    }
    if (update.kind() == ADD) {
      repeatableUpdates.add(update);
    } else if (call.exchange().getOutcome() == Outcome.SUCCESS
        && update.baseVersion() == Update.NO_VERSION
        && (call.findStartVersion().isEmpty() || random.nextBoolean())) {
      // Only the load id keeps this repeat from committing again.
      repeatableUpdates.add(update.withStartVersion(recorder.getAcknowledgedVersion()));
    } else if (call.findStartVersion().isPresent()) {
      repeatableUpdates.add(update);
    }
  }
}
