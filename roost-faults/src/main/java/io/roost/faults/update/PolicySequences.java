package io.roost.faults.update;

import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.PolicyChange.Policy;
import io.roost.faults.trace.Update;
import io.roost.faults.update.PythonClient.CallFault;
import io.roost.faults.update.RetryingBalancer.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Sequences that resend, stall, abandon or race policy changes, or leave out their revision. */
final class PolicySequences {
  /** A sequence that starts with the current policy. */
  private interface Sequence {
    void run(Event.PolicyRead current) throws IOException, InterruptedException;
  }

  /** Shorter than the store's round trips in a change. */
  private static final Duration ABANDON_DELAY = Duration.ofMillis(30);

  private final UpdateCaller caller;
  private final AtomicLong changeCount = new AtomicLong();

  PolicySequences(UpdateCaller caller) {
    this.caller = caller;
  }

  List<TaskGroup.Task> listSequences() {
    return List.<Sequence>of(
            current -> callBalancer(createChange(current), Fault.LOST_RESPONSE),
            current -> callBalancer(createChange(current), Fault.HEDGED),
            this::overtakeStalledRequest,
            this::closeAndOvertake,
            this::replaceBeforeStalledCopy,
            this::raceChanges,
            current ->
                callBalancer(
                    createChange(Update.NO_VERSION, createChange(current).policy()), Fault.NONE))
        .stream()
        .<TaskGroup.Task>map(sequence -> () -> runSequence(sequence))
        .toList();
  }

  private void runSequence(Sequence sequence) throws IOException, InterruptedException {
    if (caller.recorder.getAcknowledgedVersion() == 0) {
      caller.callPython(caller.createUpdate(LoadKind.REPLACE), CallFault.NONE);
    }
    Optional<Event.PolicyRead> current = caller.recorder.readPolicy();
    if (current.isPresent()) {
      sequence.run(current.get());
      caller.clients.balancer().releaseCopies(caller.recorder.segment);
    }
  }

  void changePolicy(boolean isGrowOnly) throws IOException, InterruptedException {
    Optional<Event.PolicyRead> current = caller.recorder.readPolicy();
    if (current.isPresent()) {
      var policy = new Policy(isGrowOnly, changeCount.incrementAndGet());
      callBalancer(createChange(current.get().revision(), policy), Fault.NONE);
    }
  }

  private void overtakeStalledRequest(Event.PolicyRead current) throws IOException {
    callBalancer(createChange(current), Fault.STALLED_REQUEST);
    confirmPolicy(current);
  }

  private void closeAndOvertake(Event.PolicyRead current) throws IOException, InterruptedException {
    PolicyChange change = createChange(current);
    recordCall(
        change,
        caller
            .clients
            .openConnection(caller.chooseWriterIndex())
            .sendRequest(WriteRequest.ofPolicyChange(change))
            .readResponse(ABANDON_DELAY));
    confirmPolicy(current);
  }

  /** Writes the values that the policy already has, which must end every earlier change. */
  private void confirmPolicy(Event.PolicyRead current) throws IOException {
    callBalancer(createChange(current.revision(), current.policy()), Fault.NONE);
  }

  /** The copy arrives when the policy has its original values again. */
  private void replaceBeforeStalledCopy(Event.PolicyRead original)
      throws IOException, InterruptedException {
    callBalancer(createChange(original), Fault.STALLED_COPY);
    Optional<Event.PolicyRead> changed = caller.recorder.readPolicy();
    if (changed.isPresent()) {
      callBalancer(createChange(changed.get().revision(), original.policy()), Fault.NONE);
    }
  }

  private void raceChanges(Event.PolicyRead current) {
    try (var calls = new TaskGroup()) {
      for (PolicyChange change : List.of(createChange(current), createChange(current))) {
        calls.startTask(change.id(), () -> callBalancer(change, Fault.NONE));
      }
    }
  }

  private PolicyChange createChange(Event.PolicyRead current) {
    return createChange(
        current.revision(),
        new Policy(!current.policy().isGrowOnly(), changeCount.incrementAndGet()));
  }

  private PolicyChange createChange(long revision, Policy policy) {
    return new PolicyChange(
        caller.recorder.segment, "policy-" + changeCount.incrementAndGet(), revision, policy);
  }

  private void callBalancer(PolicyChange change, Fault fault) throws IOException {
    recordCall(
        change, caller.clients.callBalancer(WriteRequest.ofPolicyChange(change).withFault(fault)));
  }

  private void recordCall(PolicyChange change, Exchange exchange) {
    caller.clients.trace().writeEvent(new Event.PolicyCall(change, exchange));
  }
}
