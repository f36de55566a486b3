package io.roost.faults.check;

import io.roost.faults.check.Coverage.Case;
import io.roost.faults.check.Coverage.Delivery;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.PolicyCall;
import io.roost.faults.trace.Event.PolicyRead;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks P14 on one segment: revision R + 1 has the values of one change that named R. The first
 * read precedes every change, and shows the initial revision.
 */
final class PolicyChecker {
  private final UpdateRecord record;
  private final FaultTimeline faults;
  private final Coverage coverage;
  private final Report report;

  /** The reads and the acknowledged changes. */
  private final List<PolicyRead> observations;

  PolicyChecker(UpdateRecord record, FaultTimeline faults, Coverage coverage, Report report) {
    this.record = record;
    this.faults = faults;
    this.coverage = coverage;
    this.report = report;
    observations = new ArrayList<>(record.policyReads());
    for (PolicyCall call : record.policyCalls()) {
      getAttempts(call)
          .filter(attempt -> attempt.getOutcome() == Outcome.SUCCESS)
          .forEach(attempt ->
              observations.add(
                  new PolicyRead(
                      call.change().segment(),
                      call.exchange().startMicros(),
                      attempt.endMicros(),
                      attempt.response().value(),
                      call.change().policy())));
    }
  }

  void checkPolicies() {
    observations.forEach(this::checkObservation);
    for (PolicyRead read : record.policyReads()) {
      if (findObservedRevision(read.startMicros()) > read.revision()) {
        addViolation("a policy's revision moved backward", read);
      }
    }
    for (PolicyCall call : record.policyCalls()) {
      countDeliveries(call);
      getAttempts(call).forEach(attempt -> checkResponse(call, attempt));
    }
  }

  /** Returns whether a grow-only policy can have been in effect within the interval. */
  boolean canBeGrowOnly(long startMicros, long endMicros) {
    long revision = findObservedRevision(startMicros);
    return record.policyCalls().stream()
        .anyMatch(call ->
            call.change().policy().isGrowOnly()
                && call.change().revision() + 1 >= revision
                && call.exchange().startMicros() <= endMicros);
  }

  private long findObservedRevision(long timeMicros) {
    return observations.stream()
        .filter(observation -> observation.endMicros() < timeMicros)
        .mapToLong(PolicyRead::revision)
        .max()
        .orElse(0);
  }

  private Stream<Event.ForwardedCopy> getCopies(PolicyCall call) {
    return record.copiesByRequestId().getOrDefault(call.change().id(), List.of()).stream();
  }

  private Stream<Exchange> getAttempts(PolicyCall call) {
    return Stream.concat(
        Stream.of(call.exchange()), getCopies(call).map(Event.ForwardedCopy::exchange));
  }

  private void checkObservation(PolicyRead observation) {
    if (observations.stream()
        .anyMatch(other ->
            other.revision() == observation.revision()
                && !other.policy().equals(observation.policy()))) {
      addViolation("one revision has two policies", observation);
    } else if (observation.revision() != record.policyReads().getFirst().revision()
        && record.policyCalls().stream().noneMatch(call -> canHaveWritten(call, observation))) {
      addViolation("no change named the revision that a policy replaced", observation);
    }
  }

  /** A resent change conflicts with its own first copy, so one writer's error excludes nothing. */
  private boolean canHaveWritten(PolicyCall call, PolicyRead observation) {
    PolicyChange change = call.change();
    return change.revision() + 1 == observation.revision()
        && change.policy().equals(observation.policy())
        && call.exchange().startMicros() <= observation.endMicros()
        && getAttempts(call).anyMatch(Exchange::canHaveWritten);
  }

  private void checkResponse(PolicyCall call, Exchange attempt) {
    PolicyChange change = call.change();
    if (!attempt.isDefinite()) {
      return;
    }
    if (change.revision() == Update.NO_VERSION) {
      if (attempt.getOutcome() != Outcome.PRECONDITION_REQUIRED) {
        report.addViolation(Promise.P12, "a policy change without a revision got no 428", call);
      }
      return;
    }
    coverage.countCase(Case.POLICY_CONFLICT, attempt.getOutcome() == Outcome.CONFLICT);
    coverage.countCase(
        Case.POLICY_CHANGE_TO_SAME_VALUES,
        attempt.getOutcome() == Outcome.SUCCESS
            && observations.stream()
                .anyMatch(other ->
                    other.revision() == change.revision()
                        && other.policy().equals(change.policy())));
    boolean hasCause =
        switch (attempt.getOutcome()) {
          case SUCCESS -> attempt.response().value() == change.revision() + 1;
          case CONFLICT -> hasCompetitor(change, attempt);
          case CORRUPT_DATA ->
              faults.overlapsInjection(
                  Event.Effect.CORRUPTION,
                  Trace.ANY_READER,
                  attempt.startMicros(),
                  attempt.endMicros());
          default -> false;
        };
    if (!hasCause) {
      addViolation(
          attempt.getOutcome() == Outcome.SUCCESS
              ? "an acknowledged change did not write the next revision"
              : attempt.getOutcome() + " without its cause",
          List.of(change, attempt));
    }
  }

  /** Returns whether another change or copy can have replaced the revision of {@code change}. */
  private boolean hasCompetitor(PolicyChange change, Exchange attempt) {
    return record.policyCalls().stream()
        .filter(other -> other.change().revision() == change.revision())
        .flatMap(this::getAttempts)
        .anyMatch(other -> other.canHaveWritten() && other.startMicros() <= attempt.endMicros());
  }

  private void countDeliveries(PolicyCall call) {
    Exchange exchange = call.exchange();
    coverage.countDelivery(
        Delivery.WITHOUT_PRECONDITIONS,
        Coverage.POLICY_KIND,
        exchange.getOutcome() == Outcome.PRECONDITION_REQUIRED);
    coverage.countDelivery(
        Delivery.CONNECTION_CLOSED, Coverage.POLICY_KIND, exchange.isClosedAtWriter());
    getCopies(call)
        .filter(copy -> copy.exchange().isDefinite())
        .forEach(copy -> {
          coverage.countDelivery(
              Delivery.RESENT, Coverage.POLICY_KIND, copy.kind() == Event.CopyKind.RESENT);
          coverage.countDelivery(
              Delivery.STALLED, Coverage.POLICY_KIND, copy.kind() == Event.CopyKind.STALLED);
        });
  }

  private void addViolation(String rule, Object evidence) {
    report.addViolation(Promise.P14, rule, evidence);
  }
}
