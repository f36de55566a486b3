package io.roost.faults.check;

import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks P1 to P3 by comparing what publishers were told with what the store holds. */
final class PublishChecker {
  private record VersionKey(int segmentIndex, long version) {}

  private final Report report;
  private final List<SegmentHistory> histories =
      Segment.ALL.stream().map(_ -> new SegmentHistory()).toList();
  private final Map<String, Long> storedVersionByLoadId = new HashMap<>();
  private final Map<VersionKey, String> winnerByBase = new HashMap<>();

  PublishChecker(Report report) {
    this.report = report;
  }

  /** Reports violations and returns each segment's history, by segment index. */
  List<SegmentHistory> checkPublishes(Trace trace) throws IOException {
    List<Event.Attempt> attempts = trace.readEvents(Event.Attempt.class);
    Map<String, List<Event.Attempt>> attemptsByLoadId =
        attempts.stream().collect(Collectors.groupingBy(attempt -> attempt.load().loadId()));
    trace.readEvents(Event.StoredVersion.class).stream()
        .sorted(Comparator.comparingLong(Event.StoredVersion::version))
        .forEach(stored ->
            checkStoredVersion(stored, attemptsByLoadId.getOrDefault(stored.loadId(), List.of())));
    attempts.forEach(this::checkAttempt);
    checkPointerReads(trace.readEvents(Event.PointerRead.class));

    List<Event.Load> loads = attempts.stream().map(Event.Attempt::load).distinct().toList();
    Map<VersionKey, Long> loadCountByBase =
        loads.stream()
            .collect(Collectors.groupingBy(PublishChecker::getBase, Collectors.counting()));
    report.addMeasurement("Acknowledged publishes", winnerByBase.size());
    report.addMeasurement(
        "Base versions with racing loads",
        loadCountByBase.values().stream().filter(count -> count > 1).count());
    report.addMeasurement("Loads", TraceChecker.countByKey(loads, Event.Load::kind));
    report.addMeasurement(
        "Publish attempts",
        TraceChecker.countByKey(attempts, attempt -> attempt.response().outcome()));
    return histories;
  }

  private static VersionKey getBase(Event.Load load) {
    return new VersionKey(load.segmentIndex(), load.baseVersion());
  }

  private void checkStoredVersion(Event.StoredVersion stored, List<Event.Attempt> attempts) {
    SegmentHistory history = histories.get(stored.segmentIndex());
    if (attempts.isEmpty() || stored.version() != history.getLatestVersion() + 1L) {
      report.addViolation(Promise.P2, "history has a gap or an unknown load", stored);
      return;
    }
    Event.Load load = attempts.getFirst().load();
    history.appendVersion(load, attempts.getFirst().startMicros());
    storedVersionByLoadId.put(load.loadId(), stored.version());
    if (stored.version() != load.baseVersion() + 1) {
      report.addViolation(
          Promise.P3, "load won on another base than its own", List.of(stored, load));
    }
    if (attempts.stream()
        .map(attempt -> attempt.response().outcome())
        .noneMatch(outcome -> outcome == Outcome.SUCCESS || outcome.isUnknown())) {
      report.addViolation(Promise.P1, "load was saved although every attempt failed", attempts);
    }
  }

  private void checkAttempt(Event.Attempt attempt) {
    Event.Load load = attempt.load();
    SegmentHistory history = histories.get(load.segmentIndex());
    Long storedVersion = storedVersionByLoadId.get(load.loadId());
    switch (attempt.response().outcome()) {
      case SUCCESS -> {
        long version = attempt.response().value();
        history.addAcknowledgement(version, attempt.endMicros());
        if (storedVersion == null || storedVersion != version) {
          report.addViolation(Promise.P1, "acknowledged load is not in the history", attempt);
        }
        if (!winnerByBase
            .computeIfAbsent(getBase(load), _ -> load.loadId())
            .equals(load.loadId())) {
          report.addViolation(Promise.P3, "two loads won on one base", attempt);
        }
      }
      case CONFLICT -> {
        if (storedVersion != null
            || history.getStartMicros(load.baseVersion() + 1) > attempt.endMicros()) {
          report.addViolation(Promise.P3, "conflict although no other load had won", attempt);
        }
      }
      case INTERNAL, MALFORMED, UNAUTHENTICATED, GUARD_REFUSED ->
          report.addViolation(Promise.ERROR_CODES, "unexpected publish error", attempt);
      case INVALID_ARGUMENT, SEGMENT_NOT_FOUND, VERSION_NOT_FOUND, VERSION_EXPIRED -> {
        // The base, or the version to copy, may be a tombstone or have been collected.
        boolean isInvalid = attempt.response().outcome() == Outcome.INVALID_ARGUMENT;
        if (load.kind() == Event.LoadKind.REPLACE
            || (isInvalid && load.kind() != Event.LoadKind.ROLLBACK)) {
          report.addViolation(Promise.ERROR_CODES, "valid load was rejected", attempt);
        }
      }
      default -> {}
    }
  }

  private void checkPointerReads(List<Event.PointerRead> reads) {
    long[] previousVersions = new long[histories.size()];
    for (Event.PointerRead read : reads) {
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
