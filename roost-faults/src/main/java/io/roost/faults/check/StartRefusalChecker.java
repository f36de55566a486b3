package io.roost.faults.check;

import io.roost.faults.check.Coverage.Case;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks on one segment that a client refuses a load for lack of a start version exactly if it can
 * drop added ids, has a new load id of its caller, and the segment exists and has had an addition.
 */
record StartRefusalChecker(
    UpdateHistory history, FaultTimeline faults, Coverage coverage, Report report) {
  /** The outcomes that only a load with a start version can have. */
  static final Set<Outcome> STARTED_OUTCOMES =
      Set.of(Outcome.SUCCESS, Outcome.CONFLICT, Outcome.GUARD_REFUSED);

  void checkUpdates(UpdateRecord record) {
    record
        .startRefusals()
        .forEach(
            refusal -> checkRefusal(refusal, record.loadById().get(refusal.update().loadId())));
    record.loadById().values().forEach(this::checkFirstCall);
  }

  private void checkRefusal(Event.StartRefusal refusal, @Nullable LoadRecord load) {
    Exchange exchange = refusal.exchange();
    boolean usesPython = exchange.server().equals(Exchange.PYTHON);
    coverage.countCase(usesPython ? Case.PYTHON_START_REFUSAL : Case.COMMAND_START_REFUSAL, true);
    // A record that cannot be read counts as an addition.
    boolean canHaveAddition =
        hasAddition(history.timeline.findStartedVersion(exchange.endMicros()))
            || faults.overlapsInjection(
                Event.Effect.CORRUPTION,
                Trace.ANY_READER,
                exchange.startMicros(),
                exchange.endMicros());
    boolean hasRecordedStart =
        load != null
            && load.calls().stream()
                .filter(call -> call.exchange().endMicros() <= exchange.startMicros())
                .anyMatch(call ->
                    call.exchange().getOutcome() == Outcome.SUCCESS || hasDefaultStart(call));
    if (!refusal.update().needsStartVersion() || !canHaveAddition || hasRecordedStart) {
      report.addViolation(Promise.P13, "precondition_required without its cause", refusal);
    }
  }

  private void checkFirstCall(LoadRecord load) {
    UpdateCall call = load.getFirstCall();
    Exchange exchange = call.exchange();
    SegmentHistory timeline = history.timeline;
    if (!hasDefaultStart(call)
        || !hasAddition(timeline.findAcknowledgedVersion(exchange.startMicros()))) {
      return;
    }
    if (!call.update().needsStartVersion()) {
      coverage.countCase(
          call.usesPython()
              ? Case.PYTHON_DEFAULT_START_REMOVAL
              : Case.COMMAND_DEFAULT_START_REMOVAL,
          exchange.getOutcome() == Outcome.SUCCESS);
      return;
    }
    boolean isOnlyCall =
        load.getAttemptsAndCancellations()
            .allMatch(
                other -> other.equals(exchange) || other.startMicros() > exchange.endMicros());
    if (isOnlyCall
        && timeline
            .findCurrentVersions(exchange.startMicros(), exchange.endMicros())
            .noneMatch(history::isAbsent)) {
      report.addViolation(Promise.P11, "a load that needs a start version was not refused", call);
    }
  }

  /** Returns whether {@code call} can drop added ids, and its client has selected its start. */
  private static boolean hasDefaultStart(UpdateCall call) {
    return call.update().removesFromDefaultStart()
        && (call.findStartVersion().isPresent()
            || (call.usesCommand() && STARTED_OUTCOMES.contains(call.exchange().getOutcome())));
  }

  private boolean hasAddition(long lastVersion) {
    return LongStream.rangeClosed(1, lastVersion).anyMatch(history::hasAddition);
  }
}
