package io.roost.faults.update;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;

import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Update;
import io.roost.faults.update.RetryingBalancer.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Sequences that resend, stall or cancel a load of one kind, or leave out its preconditions. One
 * runs at a time on a segment. None expects a result; the checker judges what happened.
 */
final class RetrySequences {
  /** A sequence that starts with a new load, which would change the segment. */
  private interface Sequence {
    void run(Update update) throws IOException, InterruptedException;
  }

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_ATTEMPT_COUNT = 200;

  private final UpdateCaller caller;
  private final PolicySequences policies;
  private final LoadKind kind;

  RetrySequences(UpdateCaller caller, LoadKind kind) {
    this.caller = caller;
    this.kind = kind;
    policies = new PolicySequences(caller);
  }

  List<TaskGroup.Task> listSequences() {
    return List.<Sequence>of(
            this::resendLoad,
            this::resendWithoutLoadId,
            this::overtakeStalledRequest,
            this::cancelStalledRequest,
            this::refuseBeforeStalledCopy,
            this::cancelRunningLoad,
            this::closeAndCancel)
        .stream()
        .<TaskGroup.Task>map(sequence -> () -> runSequence(sequence))
        .toList();
  }

  /** Sends the load without its preconditions first, which must leave it possible. */
  private void runSequence(Sequence sequence) throws IOException, InterruptedException {
    Update replacement =
        caller
            .createUpdate(REPLACE)
            .withAllowRemovals()
            .withStartVersion(caller.recorder.readCurrentVersion());
    Outcome outcome = caller.callBalancer(replacement, Fault.NONE).getOutcome();
    if (outcome == Outcome.GUARD_REFUSED) {
      policies.changePolicy(false);
    }
    if (outcome != Outcome.SUCCESS) {
      return;
    }
    long targetVersion = caller.recorder.getAcknowledgedVersion();
    Update addition = caller.createUpdate(ADD);
    caller.callBalancer(addition, Fault.NONE);
    Update bare = createLoad(addition, targetVersion);
    caller.sendUnchanged(
        kind == ADD || caller.random.nextBoolean() ? bare.withoutLoadId() : bare,
        caller.chooseItem(List.of(Fault.NONE, Fault.HEDGED)));
    sequence.run(
        createLoad(addition, targetVersion).withStartVersion(caller.recorder.readCurrentVersion()));
    caller.clients.balancer().releaseCopies(caller.recorder.segment);
  }

  /** Returns a load that, unless it adds, drops an id of {@code addition}. */
  private Update createLoad(Update addition, long targetVersion) {
    Set<Long> ids = kind == REMOVE ? addition.ids() : caller.chooseIds(kind);
    Update update = caller.createUpdate(kind, ids, targetVersion);
    return update.replacesContent() ? update.withAllowRemovals() : update;
  }

  private void resendLoad(Update update) throws IOException {
    Fault fault = caller.chooseItem(List.of(Fault.LOST_RESPONSE, Fault.HEDGED));
    if (caller.callBalancer(update, fault).getOutcome() == Outcome.SUCCESS) {
      caller.cancelLoad(update);
      caller.callBalancer(
          update.withStartVersion(caller.recorder.getAcknowledgedVersion()), Fault.NONE);
    }
  }

  /**
   * The last copy follows a load with the opposite effect. The checker can identify a load without
   * an id only if it has a definite result before the next one starts.
   */
  private void resendWithoutLoadId(Update update) throws IOException, InterruptedException {
    Update anonymous = update.withoutLoadId();
    for (int attemptCount = 1;
        !caller.callBalancer(anonymous, Fault.STALLED_COPY).isDefinite();
        attemptCount++) {
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        throw new IOException(anonymous + " has no result after " + attemptCount + " attempts");
      }
      Thread.sleep(RETRY_INTERVAL);
    }
    sendOppositeUpdate(update);
  }

  private void overtakeStalledRequest(Update update) throws IOException {
    caller.callBalancer(update, Fault.STALLED_REQUEST);
    sendOppositeUpdate(update);
  }

  private void sendOppositeUpdate(Update update) throws IOException {
    caller.callBalancer(caller.createUpdate(kind == ADD ? REMOVE : ADD, update.ids()), Fault.NONE);
  }

  private void cancelStalledRequest(Update update) throws IOException {
    caller.callBalancer(update, Fault.STALLED_REQUEST);
    caller.cancelLoad(update);
  }

  /** The copy arrives when the policy that refused the load has gone. */
  private void refuseBeforeStalledCopy(Update update) throws IOException, InterruptedException {
    policies.changePolicy(true);
    caller.callBalancer(update, Fault.STALLED_COPY);
    policies.changePolicy(false);
  }

  private void cancelRunningLoad(Update update) throws IOException, InterruptedException {
    try (var call = new TaskGroup()) {
      call.startTask(update.loadId(), () -> caller.callBalancer(update, Fault.HEDGED));
      Thread.sleep(caller.chooseAbandonDelay());
      caller.cancelLoad(update);
    }
    caller.cancelLoad(update);
  }

  private void closeAndCancel(Update update) throws IOException, InterruptedException {
    // A publish takes several round trips to the store, and so longer than this timeout.
    caller.callWriter(
        update, caller.chooseWriterIndex(), caller.chooseAbandonDelay().dividedBy(5).plusMillis(1));
    Thread.sleep(caller.chooseAbandonDelay());
    caller.cancelLoad(update);
  }
}
