package io.roost.faults.check;

import static java.util.Objects.requireNonNull;

import io.roost.faults.check.Coverage.Case;
import io.roost.faults.check.Coverage.Delivery;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Checks P11 to P13, the rules of loads, on one segment.
 *
 * <p>The history only proposes which load ids each version applied. Their kinds, ids, options and
 * start versions come from the clients' calls, and the proposal must explain every response and
 * every reader's answer. Where a client cannot know a time, the rules accept any that its call
 * allows.
 */
final class UpdateChecker {
  /** A client's default start version may include loads that were called this long after it. */
  private static final long START_RESOLUTION_MICROS = 30_000;

  /** A load is found without the index of load ids in this many latest versions. */
  private static final int SHORT_HISTORY_LENGTH = 8;

  /** The errors that a repeat of a load in effect must not get. */
  private static final Set<Outcome> REJECTIONS =
      Set.of(Outcome.GUARD_REFUSED, Outcome.SEGMENT_NOT_FOUND, Outcome.VERSION_EXPIRED);

  private final UpdateHistory history = new UpdateHistory();
  private final SegmentHistory timeline = history.timeline;
  private final Map<String, LoadRecord> loadByStoredId;
  private final UpdateRecord record;
  private final PolicyChecker policies;
  private final FaultTimeline faults;
  private final Coverage coverage;
  private final Report report;

  private UpdateChecker(
      UpdateRecord record, FaultTimeline faults, Coverage coverage, Report report) {
    this.record = record;
    this.faults = faults;
    this.coverage = coverage;
    this.report = report;
    loadByStoredId = new HashMap<>(record.loadById());
    policies = new PolicyChecker(record, faults, coverage, report);
  }

  /** Returns the history of each segment of the update rules, by name. */
  static Map<String, UpdateHistory> checkUpdates(
      Trace trace, FaultTimeline faults, Coverage coverage, Report report) throws IOException {
    Map<String, UpdateHistory> historyBySegment = new HashMap<>();
    UpdateRecord.readRecords(trace)
        .forEach((segment, record) -> {
          var checker = new UpdateChecker(record, faults, coverage, report);
          checker.policies.checkPolicies();
          checker.checkSegment();
          historyBySegment.put(segment, checker.history);
        });
    return historyBySegment;
  }

  static void reportMeasurements(Trace trace, Report report) throws IOException {
    List<UpdateCall> calls = trace.readEvents(UpdateCall.class);
    report.addMeasurement("Update versions", trace.readEvents(Event.UpdateVersion.class).size());
    report.addMeasurement(
        "Update calls by kind", TraceChecker.countByKey(calls, call -> call.update().kind()));
    report.addMeasurement(
        "Update calls by server", TraceChecker.countByKey(calls, call -> call.exchange().server()));
    report.addMeasurement(
        "Update calls by outcome",
        TraceChecker.countByKey(calls, call -> call.exchange().getOutcome()));
    report.addMeasurement(
        "Cancellations",
        TraceChecker.countByKey(
            trace.readEvents(Event.Cancellation.class), call -> call.exchange().getOutcome()));
    report.addMeasurement(
        "Policy changes",
        TraceChecker.countByKey(
            trace.readEvents(Event.PolicyCall.class), call -> call.exchange().getOutcome()));
  }

  private void checkSegment() {
    for (Event.UpdateVersion version : record.versions()) {
      if (!appendVersion(version)) {
        report.addViolation(Promise.P11, "history has a gap or an unknown load", version);
        return;
      }
    }
    for (LoadRecord load : record.loadById().values()) {
      for (Exchange exchange : load.getAttemptsAndCancellations().toList()) {
        if (exchange.getOutcome() == Outcome.SUCCESS) {
          if (exchange.response().value() > timeline.getLatestVersion()) {
            report.addViolation(Promise.P11, "acknowledged version is not in the history", load);
            return;
          }
          timeline.addAcknowledgement(exchange.response().value(), exchange.endMicros());
        }
      }
    }
    record.reads().forEach(this::checkRead);
    new StartRefusalChecker(history, faults, coverage, report).checkUpdates(record);
    for (long version = 1; version <= timeline.getLatestVersion(); version++) {
      for (Update update : history.getUpdates(version)) {
        checkCommit(requireNonNull(record.loadById().get(update.loadId())), version);
      }
    }
    for (LoadRecord load : record.loadById().values()) {
      load.getAttempts().forEach(attempt -> checkResponse(load, attempt));
      load.cancellations().forEach(cancellation -> checkCancellation(load, cancellation));
      load.calls().stream().filter(UpdateCall::usesPython).forEach(this::checkStartVersion);
      countDeliveries(load);
    }
  }

  private boolean appendVersion(Event.UpdateVersion stored) {
    List<String> loadIds = new ArrayList<>(stored.combinedLoadIds());
    // A version that only combines updates has a generated load id.
    if (loadIds.isEmpty()
        || (record.loadById().containsKey(stored.loadId()) && !loadIds.contains(stored.loadId()))) {
      loadIds.addFirst(stored.loadId());
    }
    List<LoadRecord> loads =
        loadIds.stream().flatMap(loadId -> findLoad(loadId, stored.version()).stream()).toList();
    if (stored.version() != timeline.getLatestVersion() + 1L || loads.size() < loadIds.size()) {
      return false;
    }
    history.appendVersion(
        loads.stream().map(LoadRecord::getUpdate).toList(),
        loads.getFirst().findStartVersion().orElse(stored.version() - 1),
        loads.stream().mapToLong(LoadRecord::getStartMicros).max().orElseThrow());
    return true;
  }

  /**
   * An id that no caller sent belongs to the last load without one that can have preceded {@code
   * version}, because such loads run one at a time, each from the current version.
   */
  private Optional<LoadRecord> findLoad(String storedLoadId, long version) {
    return Optional.ofNullable(
        loadByStoredId.computeIfAbsent(
            SegmentHistory.parseLoadId(storedLoadId),
            _ ->
                record.loadById().values().stream()
                    .filter(load ->
                        !load.getUpdate().sendsLoadId()
                            && load.findStartVersion().orElse(version) < version)
                    .reduce((_, later) -> later)
                    .orElse(null)));
  }

  private void checkRead(Event.UpdateRead read) {
    if (read.outcome() == Outcome.VERSION_EXPIRED && read.version() < timeline.getLatestVersion()) {
      return;
    }
    coverage.countCase(Case.VERSION_READ, true);
    if (!history.matchesRead(read)) {
      report.addViolation(
          Promise.P11,
          "a version's ids differ from the result of its loads",
          read + ", expected " + history.getIds(read.version()));
    }
  }

  private void checkCommit(LoadRecord load, long version) {
    Update update = load.getUpdate();
    long baseVersion = version - 1;
    String evidence = "version " + version + " by " + load;
    boolean isUndone = history.isUndone(update, baseVersion);
    coverage.countCase(Case.UNDONE_ADDITION_REPEAT, isUndone);
    if (history.isInEffect(update, baseVersion)
        || (isUndone && update.kind() != LoadKind.ADD)
        || history.getUpdates(version).stream().filter(update::equals).count() > 1) {
      report.addViolation(Promise.P13, "a repeated load was applied again", evidence);
      return;
    }
    if (history.dropsGuardedIds(update, baseVersion)) {
      coverage.countCase(Case.GUARD_WAIVER, update.waivesGuard());
      if (!update.waivesGuard()) {
        report.addViolation(Promise.P11, "a replacement dropped ids after an addition", evidence);
      }
    }
    List<Exchange> candidates =
        load.calls().stream()
            .map(UpdateCall::exchange)
            .filter(call -> canHaveCommitted(call, version))
            .toList();
    long startVersion = getMaxStartVersion(load, version);
    if (load.getFirstCall().lacksPreconditions()) {
      report.addViolation(Promise.P12, "a load without preconditions committed", evidence);
    } else if (candidates.isEmpty()
        || load.getAttemptsAndCancellations()
            .anyMatch(exchange -> excludesCommit(load, exchange, version))) {
      report.addViolation(
          Promise.P13, "a load committed although it was reported as failed", evidence);
    } else if (candidates.stream().allMatch(call -> isAbandonedInPause(update, call))) {
      report.addViolation(
          Promise.P13, "a load committed although its caller had disconnected", evidence);
    } else if (!history.canCommit(update, startVersion, version)) {
      report.addViolation(
          Promise.P11, update.kind() + " overwrote a version after its start", evidence);
    } else {
      boolean isRebased = startVersion < baseVersion;
      coverage.countCase(Case.REBASED_REMOVAL, isRebased && update.kind() == LoadKind.REMOVE);
      coverage.countCase(Case.REBASED_ROLLBACK, isRebased && update.kind() == LoadKind.ROLLBACK);
      coverage.countCase(
          Case.COMBINED_ADDITION_AND_REMOVAL,
          update.kind() == LoadKind.REMOVE && history.hasAddition(version));
      coverage.countCase(
          Case.COMMIT_WITH_UNKNOWN_OUTCOME,
          candidates.stream().allMatch(call -> call.getOutcome().isUnknown()));
    }
  }

  /** An error can follow a commit that a rollback has undone. */
  private boolean canHaveCommitted(Exchange call, long version) {
    return call.startMicros() <= timeline.getAcknowledgementMicros(version)
        && (call.canHaveWritten() || call.isDefinite());
  }

  /**
   * A definite error holds for every attempt of its load, unless a rollback had undone {@code
   * version}. Two say nothing about the load: damaged data, and the absence of the segment for an
   * addition, whose repeat must succeed once the segment exists.
   */
  private boolean excludesCommit(LoadRecord load, Exchange exchange, long version) {
    Outcome outcome = exchange.getOutcome();
    boolean holdsForOneAttempt =
        outcome == Outcome.CORRUPT_DATA
            || (outcome == Outcome.SEGMENT_NOT_FOUND
                && load.getKind() == LoadKind.ADD
                && load.getUpdate().findStartVersion().isEmpty());
    if (holdsForOneAttempt) {
      return load.getAttempts().noneMatch(Exchange::canHaveWritten);
    }
    return exchange.isDefinite()
        && outcome != Outcome.SUCCESS
        && !holdsDuringCall(
            exchange, current -> current > version && timeline.isUndone(version, current));
  }

  /**
   * Returns whether the writer must drop the request, whose connection closed before it was read.
   */
  private boolean isAbandonedInPause(Update update, Exchange call) {
    return update.kind() != LoadKind.ADD
        && !update.replacesContent()
        && faults
            .findPauses(call.server())
            .anyMatch(pause ->
                pause.startMicros() <= call.startMicros() && call.endMicros() <= pause.endMicros());
  }

  private void checkResponse(LoadRecord load, Exchange attempt) {
    Update update = load.getUpdate();
    Outcome outcome = attempt.getOutcome();
    coverage.countCase(Case.ABANDONED_AT_PAUSED_WRITER, isAbandonedInPause(update, attempt));
    if (!attempt.isDefinite()) {
      return;
    }
    if (load.getFirstCall().lacksPreconditions()) {
      if (outcome != Outcome.PRECONDITION_REQUIRED && !faults.explainsCorruption(attempt)) {
        report.addViolation(Promise.P12, "a load without preconditions got no 428", load);
      }
      return;
    }
    coverage.countCase(Case.GUARD_REFUSAL, outcome == Outcome.GUARD_REFUSED);
    coverage.countCase(Case.REFUSAL_AFTER_DELETION, outcome == Outcome.SEGMENT_NOT_FOUND);
    boolean copiesTombstone = update.copiesVersion() && history.isAbsent(update.targetVersion());
    boolean hasCause =
        switch (outcome) {
          case SUCCESS -> checkAcknowledgement(load, attempt);
          case CONFLICT ->
              checkConflict(load, attempt) || load.wasCancellationSentBy(attempt.endMicros());
          case GUARD_REFUSED -> canBeRefusedByGuard(load, attempt);
          case SEGMENT_NOT_FOUND ->
              copiesTombstone || findBaseVersions(load, attempt).anyMatch(history::isAbsent);
          case INVALID_ARGUMENT -> copiesTombstone;
          case VERSION_EXPIRED ->
              update.copiesVersion()
                  && holdsDuringCall(attempt, current -> current > update.targetVersion());
          default -> faults.explainsCorruption(attempt);
        };
    if (!hasCause) {
      report.addViolation(
          Promise.P13,
          outcome == Outcome.SUCCESS
              ? "an acknowledged load is not in effect"
              : outcome + " without its cause",
          List.of(attempt, load));
    } else if (REJECTIONS.contains(outcome)
        && !holdsDuringCall(attempt, current -> !history.isInEffect(update, current))) {
      report.addViolation(
          Promise.P13, "a repeat did not return its original version", List.of(attempt, load));
    }
  }

  /** {@link #checkCommit} finds a cancelled load that committed. */
  private void checkCancellation(LoadRecord load, Exchange cancellation) {
    Outcome outcome = cancellation.getOutcome();
    coverage.countCase(Case.CANCELLATION_AFTER_COMMIT, outcome == Outcome.SUCCESS);
    boolean hasCause =
        switch (outcome) {
          case CANCELLED -> true;
          case SUCCESS -> isAcknowledgedInEffect(load, cancellation);
          case CONFLICT ->
              holdsDuringCall(cancellation, current -> history.isUndone(load.getUpdate(), current));
          default -> !cancellation.isDefinite() || faults.explainsCorruption(cancellation);
        };
    if (!hasCause) {
      report.addViolation(
          Promise.P13, "a cancellation got a wrong result", List.of(cancellation, load));
    }
  }

  private boolean canBeRefusedByGuard(LoadRecord load, Exchange attempt) {
    Update update = load.getUpdate();
    boolean canBeGrowOnly = policies.canBeGrowOnly(load.getStartMicros(), attempt.endMicros());
    return findBaseVersions(load, attempt)
        .anyMatch(version ->
            (canBeGrowOnly && history.dropsIds(update, getMinStartVersion(load, attempt), version))
                || (!update.waivesGuard() && history.dropsGuardedIds(update, version)));
  }

  private boolean checkAcknowledgement(LoadRecord load, Exchange attempt) {
    long version = attempt.response().value();
    long acknowledgedVersion = timeline.findAcknowledgedVersion(attempt.startMicros());
    coverage.countCase(Case.REPEAT, acknowledgedVersion >= version);
    coverage.countCase(
        Case.REPEAT_WITH_LATER_START,
        load.calls().stream()
            .anyMatch(call ->
                call.exchange().equals(attempt) && call.update().startVersion() >= version));
    coverage.countCase(
        Case.REPEAT_OF_REAPPLIED_UPDATE, timeline.isReapplied(version, acknowledgedVersion));
    coverage.countCase(
        Case.REPEAT_AFTER_INDEX_DAMAGE,
        load.getKind() == LoadKind.ADD
            && acknowledgedVersion - version >= SHORT_HISTORY_LENGTH
            && faults.overlapsInjection(
                Event.Effect.LOAD_INDEX_DAMAGE,
                Trace.ANY_READER,
                timeline.getAcknowledgementMicros(version),
                attempt.startMicros()));
    return isAcknowledgedInEffect(load, attempt);
  }

  /**
   * Returns whether the acknowledged version applied the load, and was not undone before the call.
   */
  private boolean isAcknowledgedInEffect(LoadRecord load, Exchange exchange) {
    long version = exchange.response().value();
    return history.findVersions(load.getUpdate(), version).anyMatch(applied -> applied == version)
        && holdsDuringCall(
            exchange, current -> current >= version && !timeline.isUndone(version, current));
  }

  /** Returns whether the rules allow the conflict of a load that nobody has cancelled. */
  private boolean checkConflict(LoadRecord load, Exchange attempt) {
    Update update = load.getUpdate();
    if (update.kind() == LoadKind.ADD) {
      return false;
    }
    long startVersion = getMinStartVersion(load, attempt);
    boolean isUndone = holdsDuringCall(attempt, current -> history.isUndone(update, current));
    boolean isStale =
        holdsDuringCall(
            attempt,
            current ->
                !history.isInEffect(update, current)
                    && !history.canRebase(update, startVersion, current));
    coverage.countCase(Case.UNDONE_LOAD_CONFLICT, isUndone);
    if (isStale && !isUndone) {
      coverage.countCase(Case.REPLACEMENT_CONFLICT, update.replacesContent());
      coverage.countCase(Case.REMOVAL_CONFLICT, update.kind() == LoadKind.REMOVE);
      coverage.countCase(Case.DELETION_CONFLICT, update.kind() == LoadKind.DELETE);
    }
    return isUndone || isStale;
  }

  private void checkStartVersion(UpdateCall call) {
    List<Long> versions = call.startVersions();
    coverage.countCase(Case.PYTHON_RETRY, versions.size() > 1);
    if (versions.isEmpty() || call.update().baseVersion() != Update.NO_VERSION) {
      return;
    }
    long version = versions.getFirst();
    if (version == Update.NO_VERSION
        || version > findVersionAtCall(call)
        || versions.stream().anyMatch(other -> other != version)) {
      report.addViolation(Promise.P11, "a client did not fix its start version first", call);
    }
  }

  private void countDeliveries(LoadRecord load) {
    String kind = load.getKind().name();
    for (UpdateCall call : load.calls()) {
      coverage.countDelivery(Delivery.CONNECTION_CLOSED, kind, call.exchange().isClosedAtWriter());
      coverage.countDelivery(
          Delivery.WITHOUT_PRECONDITIONS,
          kind,
          call.exchange().getOutcome() == Outcome.PRECONDITION_REQUIRED);
    }
    for (Event.ForwardedCopy copy : load.copies()) {
      if (!copy.exchange().isDefinite() || load.getFirstCall().lacksPreconditions()) {
        continue;
      }
      coverage.countDelivery(Delivery.RESENT, kind, copy.kind() == Event.CopyKind.RESENT);
      if (copy.kind() == Event.CopyKind.STALLED) {
        List<Outcome> earlier =
            load.getAttemptsAndCancellations()
                .filter(exchange -> exchange.endMicros() < copy.exchange().startMicros())
                .map(Exchange::getOutcome)
                .toList();
        coverage.countDelivery(Delivery.STALLED, kind, true);
        coverage.countDelivery(
            Delivery.STALLED_WITHOUT_LOAD_ID,
            kind,
            !load.getUpdate().sendsLoadId() && earlier.contains(Outcome.SUCCESS));
        coverage.countDelivery(
            Delivery.STALLED_PAST_CANCELLATION, kind, earlier.contains(Outcome.CANCELLED));
        coverage.countDelivery(
            Delivery.STALLED_PAST_REFUSAL, kind, earlier.contains(Outcome.GUARD_REFUSED));
      }
    }
  }

  private boolean holdsDuringCall(Exchange call, LongPredicate currentVersionTest) {
    return timeline
        .findCurrentVersions(call.startMicros(), call.endMicros())
        .anyMatch(currentVersionTest);
  }

  private LongStream findBaseVersions(LoadRecord load, Exchange attempt) {
    return LongStream.rangeClosed(
        getMinStartVersion(load, attempt), timeline.findStartedVersion(attempt.endMicros()));
  }

  /** Each call of an addition has its own start, unless its caller names one. */
  private long getMinStartVersion(LoadRecord load, Exchange attempt) {
    if (load.getKind() != LoadKind.ADD) {
      return load.findStartVersion()
          .orElse(timeline.findAcknowledgedVersion(load.getStartMicros()));
    }
    return load.calls().stream()
        .filter(call -> call.exchange().equals(attempt))
        .findFirst()
        .flatMap(UpdateCall::findStartVersion)
        .or(load.getUpdate()::findStartVersion)
        .orElse(timeline.findAcknowledgedVersion(attempt.startMicros()));
  }

  /** A plain addition that names no start version starts when a writer applies it. */
  private long getMaxStartVersion(LoadRecord load, long version) {
    List<UpdateCall> calls =
        load.getKind() == LoadKind.ADD ? load.calls() : List.of(load.getFirstCall());
    return calls.stream()
        .mapToLong(call ->
            call.findStartVersion().orElse(call.usesCommand() ? findVersionAtCall(call) : version))
        .max()
        .orElseThrow();
  }

  /** Returns the last version whose loads were all called before {@code call} was sent. */
  private long findVersionAtCall(UpdateCall call) {
    return timeline.findStartedVersion(call.sentMicros() + START_RESOLUTION_MICROS - 1);
  }
}
