package io.roost.faults.check;

import io.roost.faults.model.Query;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks P1 to P3 by comparing what publishers were told with what the store holds. */
final class PublishChecker {
  private record VersionKey(int segmentIndex, long version) {}

  private final Report report;
  private final Map<Event.Load, Long> firstAttemptMicros = new HashMap<>();
  private final StoredHistories stored;
  private final List<SegmentHistory> histories;
  private final FaultTimeline faults;
  private final Map<VersionKey, String> winnerByBase = new HashMap<>();

  PublishChecker(StoredHistories stored, FaultTimeline faults, Report report) {
    this.report = report;
    this.stored = stored;
    this.faults = faults;
    histories = stored.getHistories();
  }

  /** Reports violations, and adds the acknowledgements to the histories. */
  void checkAttempts(List<Event.Attempt> attempts) {
    attempts.stream()
        .filter(attempt -> attempt.response().outcome() == Outcome.SUCCESS)
        .forEach(attempt ->
            histories
                .get(attempt.load().segmentIndex())
                .addAcknowledgement(attempt.response().value(), attempt.endMicros()));
    attempts.forEach(
        attempt -> firstAttemptMicros.merge(attempt.load(), attempt.startMicros(), Math::min));
    attempts.forEach(this::checkAttempt);
    attempts.stream()
        .filter(Event.Attempt::needsStartVersion)
        .forEach(attempt -> checkStartRefusal(attempt, attempts));

    List<Event.Load> loads = attempts.stream().map(Event.Attempt::load).distinct().toList();
    Map<VersionKey, Long> loadCountByBase =
        loads.stream()
            .filter(load -> load.baseVersion() != Event.Load.UNNAMED_BASE)
            .collect(Collectors.groupingBy(PublishChecker::getBase, Collectors.counting()));
    report.addMeasurement("Acknowledged publishes", winnerByBase.size());
    report.addMeasurement(
        "Base versions with racing loads",
        loadCountByBase.values().stream().filter(count -> count > 1).count());
    report.addMeasurement("Loads", TraceChecker.countByKey(loads, Event.Load::kind));
    report.addMeasurement(
        "Saved loads",
        TraceChecker.countByKey(
            loads.stream().filter(load -> !stored.findVersions(load).isEmpty()).toList(),
            Event.Load::kind));
    report.addMeasurement(
        "Publish attempts",
        TraceChecker.countByKey(attempts, attempt -> attempt.response().outcome()));
  }

  private static VersionKey getBase(Event.Load load) {
    return new VersionKey(load.segmentIndex(), load.baseVersion());
  }

  private void checkAttempt(Event.Attempt attempt) {
    Event.Load load = attempt.load();
    Outcome outcome = attempt.response().outcome();
    Query query = load.query();
    if (outcome == Outcome.PRECONDITION_REQUIRED && attempt.needsStartVersion()) {
      return; // checkStartRefusal checks it.
    }
    if (query != null
        && query.hasMixedPins()
        && !outcome.isRefusal()
        && outcome != Outcome.DISCONNECTED) {
      if (outcome != Outcome.INVALID_ARGUMENT) {
        report.addViolation(Promise.P4, "query load with mixed pins was not refused", attempt);
      }
      return;
    }
    switch (outcome) {
      case SUCCESS -> checkAcknowledgement(attempt);
      case CONFLICT -> {
        if (!canConflict(attempt)) {
          report.addViolation(Promise.P3, "conflict although no other load had won", attempt);
        }
      }
      case CORRUPT_DATA -> {
        if (!faults.overlapsPointerDamage(
                load.segmentIndex(), attempt.startMicros(), attempt.endMicros())
            && !canReadDamagedSource(attempt)) {
          report.addViolation(
              Promise.ERROR_CODES, "publish reported damage to a healthy segment", attempt);
        }
      }
      case INTERNAL, MALFORMED, UNAUTHENTICATED, GUARD_REFUSED, PRECONDITION_REQUIRED ->
          report.addViolation(Promise.ERROR_CODES, "unexpected publish error", attempt);
      case INVALID_ARGUMENT, SEGMENT_NOT_FOUND, VERSION_NOT_FOUND, VERSION_EXPIRED -> {
        // The base, an operand or the version to copy may be a tombstone or have been collected.
        boolean isInvalid = outcome == Outcome.INVALID_ARGUMENT;
        if (load.kind() == Event.LoadKind.REPLACE
            || (isInvalid && load.kind() != Event.LoadKind.ROLLBACK)) {
          report.addViolation(Promise.ERROR_CODES, "valid load was rejected", attempt);
        }
      }
      default -> {}
    }
  }

  /** Applies the rule of {@link StartRefusalChecker} to a query load with a default start. */
  private void checkStartRefusal(Event.Attempt attempt, List<Event.Attempt> attempts) {
    Event.Load load = attempt.load();
    List<Event.Attempt> earlier =
        attempts.stream()
            .filter(other ->
                other.load().segmentIndex() == load.segmentIndex()
                    && other.startMicros() <= attempt.endMicros())
            .toList();
    Outcome outcome = attempt.response().outcome();
    long firstMicros = firstAttemptMicros.getOrDefault(load, attempt.startMicros());
    if (outcome == Outcome.PRECONDITION_REQUIRED) {
      // A record that was lost or cannot be read counts as an addition.
      boolean canHaveAddition =
          earlier.stream()
                  .map(Event.Attempt::load)
                  .anyMatch(other ->
                      other.kind() == Event.LoadKind.ADD && !stored.findVersions(other).isEmpty())
              || faults.overlapsPointerDamage(load.segmentIndex(), 0, attempt.endMicros())
              || faults.overlapsInjection(
                  Event.Effect.CORRUPTION,
                  Trace.ANY_READER,
                  attempt.startMicros(),
                  attempt.endMicros());
      if (!canHaveAddition
          || earlier.stream()
              .anyMatch(other ->
                  other.load().equals(load) && isAcknowledgedBy(other, attempt.startMicros()))) {
        report.addViolation(
            Promise.ERROR_CODES, "precondition_required without its cause", attempt);
      }
      return;
    }
    SegmentHistory history = histories.get(load.segmentIndex());
    if (StartRefusalChecker.STARTED_OUTCOMES.contains(outcome)
        && earlier.stream()
            .anyMatch(other -> other.load().canRebase() && isAcknowledgedBy(other, firstMicros))
        && earlier.stream()
            .allMatch(other -> !other.load().equals(load) || other.needsStartVersion())
        && history
            .findCurrentVersions(firstMicros, attempt.endMicros())
            .allMatch(version -> history.getContent(version) != null)) {
      report.addViolation(
          Promise.P11, "a load that needs a start version was not refused", attempt);
    }
  }

  private static boolean isAcknowledgedBy(Event.Attempt attempt, long timeMicros) {
    return attempt.response().outcome() == Outcome.SUCCESS && attempt.endMicros() <= timeMicros;
  }

  private void checkAcknowledgement(Event.Attempt attempt) {
    Event.Load load = attempt.load();
    long version = attempt.response().value();
    if (!stored.findVersions(load).contains(version)) {
      report.addViolation(Promise.P1, "acknowledged load is not in the history", attempt);
    }
    VersionKey base =
        load.baseVersion() == Event.Load.UNNAMED_BASE
            ? new VersionKey(load.segmentIndex(), version - 1)
            : getBase(load);
    // Additions may share a version with each other, and the history has confirmed this one.
    String winner = load.canRebase() ? "additions" : load.loadId();
    if (!winnerByBase.computeIfAbsent(base, _ -> winner).equals(winner)) {
      report.addViolation(Promise.P3, "two loads won on one base", attempt);
    }
  }

  private boolean canConflict(Event.Attempt attempt) {
    Event.Load load = attempt.load();
    if (load.canRebase()) {
      return false;
    }
    SegmentHistory history = histories.get(load.segmentIndex());
    Long storedVersion = stored.findVersions(load).stream().findFirst().orElse(null);
    if (storedVersion != null
        && history
            .findCurrentVersions(attempt.startMicros(), attempt.endMicros())
            .anyMatch(
                current -> current > storedVersion && history.isUndone(storedVersion, current))) {
      return true;
    }
    if (load.baseVersion() != Event.Load.UNNAMED_BASE) {
      return storedVersion == null
          && history.getStartMicros(load.baseVersion() + 1) <= attempt.endMicros();
    }
    // A repeat starts with the first attempt.
    long oldestLostVersion =
        history.findAcknowledgedVersion(
                firstAttemptMicros.getOrDefault(load, attempt.startMicros()))
            + 1;
    return storedVersion == null
        && history.getStartMicros(oldestLostVersion) <= attempt.endMicros();
  }

  private boolean canReadDamagedSource(Event.Attempt attempt) {
    Query query = attempt.load().query();
    long startMicros =
        attempt.startMicros() - (query == null ? 0 : QueryChecker.SHARED_FETCH_MICROS);
    return faults.overlapsInjection(
            Event.Effect.CORRUPTION, Trace.ANY_READER, startMicros, attempt.endMicros())
        || (query != null
            && query.operands().stream()
                .anyMatch(operand ->
                    faults.overlapsPointerDamage(
                        operand.segment().index(), startMicros, attempt.endMicros())));
  }

  void checkPointerReads(List<Event.PointerRead> reads) {
    long[] previousVersions = new long[histories.size()];
    for (Event.PointerRead read : reads) {
      if (faults.overlapsPointerDamage(read.segmentIndex(), read.startMicros(), read.endMicros())) {
        continue; // The harness itself moved the pointer backward.
      }
      SegmentHistory history = histories.get(read.segmentIndex());
      if (read.version() < previousVersions[read.segmentIndex()]
          || read.version() > history.getLatestVersion()) {
        report.addViolation(Promise.P2, "pointer moved backward", read);
      }
      if (history.getAcknowledgementMicros(read.version() + 1) < read.startMicros()) {
        report.addViolation(Promise.P1, "pointer is older than an acknowledged version", read);
      }
      previousVersions[read.segmentIndex()] = read.version();
    }
    report.addMeasurement("Pointer reads", reads.size());
  }
}
