package io.roost.faults.check;

import static java.util.Objects.requireNonNull;

import io.roost.faults.check.Coverage.Case;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.TimedLoad;
import io.roost.faults.trace.TimedLoad.Change;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a segment with event time. The history says which loads a version holds, and only their
 * times decide its ids.
 */
final class EventTimeChecker {
  private static final Comparator<Change> PRECEDENCE =
      Comparator.comparingLong(Change::epochSecond).thenComparing(Change::isAddition);

  private final String segment;
  private final Set<Long> undatedIds;

  /** The checker of the segment that this one's freezes read, or null for that segment. */
  private final @Nullable EventTimeChecker operand;

  private final RetentionChecker retention;
  private final Coverage coverage;
  private final Report report;
  private final Map<Long, Set<Long>> idsByVersion = new HashMap<>();
  private final SegmentHistory timeline = new SegmentHistory();
  private final Map<String, Long> firstCallMicrosByName = new HashMap<>();
  private final Map<Long, Long> operandVersions = new HashMap<>();
  private final Map<Long, List<String>> loadNamesByVersion = new TreeMap<>();
  private final Set<Event.IdEntry> expectedEntries = new HashSet<>();

  private EventTimeChecker(
      String segment,
      Set<Long> undatedIds,
      @Nullable EventTimeChecker operand,
      RetentionChecker retention,
      Coverage coverage,
      Report report) {
    this.segment = segment;
    this.undatedIds = undatedIds;
    this.operand = operand;
    this.retention = retention;
    idsByVersion.put(1L, undatedIds);
    timeline.appendVersion(null, 0);
    timeline.addAcknowledgement(1, -1); // It precedes all calls.
    this.coverage = coverage;
    this.report = report;
  }

  static void checkSegments(
      Trace trace,
      FaultTimeline faults,
      RetentionChecker retention,
      Coverage coverage,
      Report report)
      throws IOException {
    var operand =
        new EventTimeChecker(TimedLoad.SEGMENT, Set.of(), null, retention, coverage, report);
    operand.checkSegment(trace, faults);
    new EventTimeChecker(
            TimedLoad.ADOPTED_SEGMENT, TimedLoad.UNDATED_IDS, operand, retention, coverage, report)
        .checkSegment(trace, faults);
  }

  private void checkSegment(Trace trace, FaultTimeline faults) throws IOException {
    List<Event.TimedCall> calls =
        trace.readEvents(Event.TimedCall.class).stream()
            .filter(call -> call.load().segment().equals(segment))
            .toList();
    if (calls.isEmpty()) {
      return;
    }
    trace.readEvents(Event.TimedVersion.class).stream()
        .filter(version -> version.segment().equals(segment) && version.version() > 1)
        .forEach(version -> {
          loadNamesByVersion.put(version.version(), version.loadNames());
          operandVersions.put(version.version(), version.operandVersion());
        });
    calls.forEach(call ->
        firstCallMicrosByName.merge(call.load().name(), call.exchange().startMicros(), Math::min));
    computeVersions(calls);
    calls.stream()
        .map(Event.TimedCall::exchange)
        .filter(exchange -> exchange.getOutcome() == Outcome.SUCCESS)
        .forEach(exchange ->
            timeline.addAcknowledgement(exchange.response().value(), exchange.endMicros()));
    calls.forEach(call -> checkCall(call, faults));
    Set<String> acknowledgedNames = new HashSet<>();
    calls.stream()
        .filter(call ->
            call.load().kind() == TimedLoad.Kind.FREEZE
                && call.exchange().getOutcome() == Outcome.SUCCESS)
        .forEach(call ->
            coverage.countCase(
                Case.DATED_FREEZE_REPEAT, !acknowledgedNames.add(call.load().name())));
    trace.readEvents(Event.UpdateRead.class).stream()
        .filter(read -> read.segment().equals(segment))
        .filter(
            read -> read.outcome() != Outcome.VERSION_EXPIRED || !hasVersion(read.version() + 1))
        .forEach(this::checkRead);
    checkIdHistory(trace.readEvents(Event.IdEntry.class));
    List<Event.LatestCheck> checks =
        trace.readEvents(Event.LatestCheck.class).stream()
            .filter(check -> check.read().segment().equals(segment))
            .toList();
    checks.forEach(check -> checkLatest(check, calls));
    report.addMeasurement("Versions of " + segment, idsByVersion.size());
    report.addMeasurement(
        "Calls to " + segment,
        TraceChecker.countByKey(
            calls, call -> call.load().kind() + " " + call.exchange().getOutcome()));
    report.addMeasurement(
        "Checks of " + segment + "@latest",
        TraceChecker.countByKey(checks, check -> check.read().outcome()));
  }

  private boolean hasVersion(long version) {
    return idsByVersion.containsKey(version);
  }

  /** The adopted segment has cases of its own, and cannot stand in for the plain one. */
  private void countPlainCase(Case reached, boolean condition) {
    coverage.countCase(reached, condition && segment.equals(TimedLoad.SEGMENT));
  }

  private void computeVersions(List<Event.TimedCall> calls) {
    Map<String, TimedLoad> loadByName = new HashMap<>();
    calls.forEach(call -> loadByName.put(call.load().name(), call.load()));
    Map<Long, Change> winnerById = new HashMap<>();
    undatedIds.forEach(id -> winnerById.put(id, new Change(id, true, Long.MAX_VALUE)));
    Set<String> committedNames = new HashSet<>();
    loadNamesByVersion.forEach((version, names) -> {
      for (String name : names) {
        TimedLoad load = loadByName.get(name);
        if (load == null || !hasVersion(version - 1)) {
          report.addViolation(Promise.P16, "history has a gap or an unknown load", version);
          return;
        }
        addExpectedEntries(version, load);
        boolean isRepeat = !committedNames.add(name);
        countPlainCase(Case.TIMED_REPEAT, isRepeat);
        if (isRepeat && load.kind() == TimedLoad.Kind.FREEZE) {
          report.addViolation(Promise.P16, "a freeze was evaluated twice", load);
        }
        for (Change change : resolveChanges(load, version)) {
          coverage.countCase(
              Case.UNDATED_ID_KEPT, !change.isAddition() && undatedIds.contains(change.id()));
          Change winner =
              winnerById.merge(
                  change.id(),
                  change,
                  (old, next) -> PRECEDENCE.compare(old, next) > 0 ? old : next);
          countPlainCase(
              load.kind() == TimedLoad.Kind.EXPORT ? Case.LATE_EXPORT : Case.SUPERSEDED_EVENT,
              !isRepeat && winner.epochSecond() > change.epochSecond());
        }
      }
      timeline.appendVersion(
          null,
          names.stream()
              .mapToLong(name -> requireNonNull(firstCallMicrosByName.get(name)))
              .reduce(timeline.getStartMicros(version - 1), Math::max));
      idsByVersion.put(
          version,
          winnerById.values().stream()
              .filter(Change::isAddition)
              .map(Change::id)
              .collect(Collectors.toSet()));
    });
  }

  private List<Change> resolveChanges(TimedLoad load, long version) {
    if (load.kind() != TimedLoad.Kind.FREEZE) {
      return load.changes();
    }
    Set<Long> ids = requireNonNull(operand).idsByVersion.get(operandVersions.get(version));
    if (ids == null) {
      report.addViolation(Promise.P16, "a freeze read an unknown version", load);
      return List.of();
    }
    return load.changes().stream()
        .map(change -> new Change(change.id(), ids.contains(change.id()), change.epochSecond()))
        .toList();
  }

  /** Each event of the id is an entry, also within one request. */
  private void addExpectedEntries(long version, TimedLoad load) {
    for (Change change : load.changes()) {
      if (change.id() == TimedLoad.AUDITED_ID) {
        String action = change.isAddition() ? "add" : "remove";
        expectedEntries.add(
            new Event.IdEntry(
                segment,
                version,
                load.name(),
                load.kind().isReplacement() ? "replace" : action,
                Instant.ofEpochSecond(change.epochSecond()).toString()));
      }
    }
  }

  private void checkIdHistory(List<Event.IdEntry> entries) {
    Set<Event.IdEntry> actualEntries =
        entries.stream()
            .filter(entry -> entry.segment().equals(segment) && entry.version() > 1)
            .collect(Collectors.toSet());
    Stream.concat(actualEntries.stream(), expectedEntries.stream())
        .filter(entry -> actualEntries.contains(entry) != expectedEntries.contains(entry))
        .forEach(entry ->
            report.addViolation(Promise.P16, "history of an id differs from its loads", entry));
    report.addMeasurement("Entries in the history of an id of " + segment, actualEntries.size());
  }

  private void checkCall(Event.TimedCall call, FaultTimeline faults) {
    Exchange exchange = call.exchange();
    if (exchange.getOutcome() == Outcome.SUCCESS) {
      if (!loadNamesByVersion
          .getOrDefault(exchange.response().value(), List.of())
          .contains(call.load().name())) {
        report.addViolation(Promise.P16, "acknowledged version lacks its load", call);
      }
    } else if (call.load().kind() == TimedLoad.Kind.FREEZE
        && exchange.getOutcome() == Outcome.VERSION_EXPIRED) {
      checkOperandExpiry(call);
    } else if (exchange.isDefinite() && !faults.explainsCorruption(exchange)) {
      report.addViolation(Promise.ERROR_CODES, "load with an event time failed", call);
    }
  }

  /** A repeat may return the error of the first call, so it may have read a version that old. */
  private void checkOperandExpiry(Event.TimedCall call) {
    SegmentHistory history = requireNonNull(operand).timeline;
    long oldestVersion =
        history.findAcknowledgedVersion(
            requireNonNull(firstCallMicrosByName.get(call.load().name())));
    retention.checkMissingObject(
        "version_expired of a freeze",
        history.getStartMicros(oldestVersion + 1),
        call.exchange().endMicros(),
        call);
  }

  private void checkRead(Event.UpdateRead read) {
    if (read.outcome() != Outcome.SUCCESS || !read.ids().equals(idsByVersion.get(read.version()))) {
      report.addViolation(
          Promise.P16,
          "ids differ from those that the event times imply",
          read + ", expected " + idsByVersion.get(read.version()));
    }
  }

  private void checkLatest(Event.LatestCheck check, List<Event.TimedCall> calls) {
    Event.UpdateRead read = check.read();
    // The other queries check that these have a cause.
    if (read.outcome().isRefusal() || read.outcome() == Outcome.CORRUPT_DATA) {
      return;
    }
    checkRead(read);
    countPlainCase(Case.LATEST_CHECK, true);
    calls.stream()
        .map(Event.TimedCall::exchange)
        .filter(call ->
            read.outcome() == Outcome.SUCCESS
                && call.getOutcome() == Outcome.SUCCESS
                && call.endMicros() <= check.startMicros()
                && call.response().value() > read.version())
        .findFirst()
        .ifPresent(missed ->
            report.addViolation(
                Promise.P6, "@latest missed an acknowledged version", List.of(check, missed)));
  }
}
