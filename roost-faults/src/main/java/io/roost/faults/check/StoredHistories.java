package io.roost.faults.check;

import static java.util.Objects.requireNonNull;

import io.roost.faults.model.Content;
import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.SeededContent;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives each version's expected content from the load that the final history names, and reports
 * versions that this load cannot have produced.
 */
final class StoredHistories {
  private static final String REPAIR_LOAD_ID_PREFIX = "repair-";

  private final Report report;
  private final FaultTimeline faults;
  private final List<Event.Attempt> attempts;
  private final Map<String, List<Event.Attempt>> attemptsByLoadId;
  private final List<SegmentHistory> histories = new ArrayList<>();
  private final List<Queue<Event.StoredVersion>> pendingVersions = new ArrayList<>();
  private final Map<String, List<Long>> versionsByLoadId = new HashMap<>();

  StoredHistories(
      List<Event.StoredVersion> versions,
      List<Event.Attempt> attempts,
      FaultTimeline faults,
      Report report) {
    this.faults = faults;
    this.report = report;
    this.attempts = attempts;
    attemptsByLoadId =
        attempts.stream()
            .sorted(Comparator.comparingLong(Event.Attempt::startMicros))
            .collect(Collectors.groupingBy(attempt -> attempt.load().loadId()));
    for (var _ : Segment.ALL) {
      histories.add(new SegmentHistory());
      pendingVersions.add(
          new PriorityQueue<>(Comparator.comparingLong(Event.StoredVersion::version)));
    }
    versions.forEach(stored -> pendingVersions.get(stored.segmentIndex()).add(stored));
    Segment.ALL.forEach(segment -> appendVersions(segment, Long.MAX_VALUE));
  }

  /** Returns the histories by segment index. */
  List<SegmentHistory> getHistories() {
    return histories;
  }

  /** Returns the versions that {@code load} won, in ascending order. */
  List<Long> findVersions(Event.Load load) {
    return versionsByLoadId.getOrDefault(load.loadId(), List.of());
  }

  private void appendVersions(Segment segment, long lastVersion) {
    Queue<Event.StoredVersion> pending = pendingVersions.get(segment.index());
    while (!pending.isEmpty() && pending.element().version() <= lastVersion) {
      appendVersion(pending.remove());
    }
  }

  private void appendVersion(Event.StoredVersion stored) {
    SegmentHistory history = histories.get(stored.segmentIndex());
    List<List<Event.Attempt>> loads =
        stored.loadIds().stream()
            .map(SegmentHistory::parseLoadId)
            .map(loadId -> attemptsByLoadId.getOrDefault(loadId, List.of()))
            .toList();
    boolean isSuccessor = stored.version() == history.getLatestVersion() + 1L;
    if (isSuccessor && appendRepairVersion(stored)) {
      return;
    }
    if (loads.stream().anyMatch(List::isEmpty) || !isSuccessor) {
      report.addViolation(Promise.P2, "history has a gap or an unknown load", stored);
      return;
    }
    Content content = history.getContent(stored.version() - 1);
    long startMicros = 0;
    for (List<Event.Attempt> loadAttempts : loads) {
      content = deriveContent(stored, loadAttempts.getFirst(), content);
      startMicros = Math.max(startMicros, loadAttempts.getFirst().startMicros());
      checkWinner(stored, loadAttempts);
    }
    history.appendVersion(content, startMicros);
    Event.Load load = loads.getFirst().getFirst().load();
    if (load.kind() == Event.LoadKind.ROLLBACK) {
      history.markRollback(load.argument(), stored.version() - 1);
    }
  }

  private void checkWinner(Event.StoredVersion stored, List<Event.Attempt> loadAttempts) {
    Event.Load load = loadAttempts.getFirst().load();
    if (stored.loadIds().size() > 1 && !load.canRebase()) {
      report.addViolation(Promise.P3, "a combined load has a base or does not only add", stored);
    }
    SegmentHistory history = histories.get(stored.segmentIndex());
    List<Long> wonVersions =
        versionsByLoadId.computeIfAbsent(load.loadId(), _ -> new ArrayList<>());
    if (!wonVersions.stream()
        .allMatch(version ->
            load.canRebase()
                && version < stored.version()
                && history.isUndone(version, stored.version() - 1))) {
      report.addViolation(Promise.P3, "one load id won two versions", stored);
    }
    wonVersions.add(stored.version());
    if (load.baseVersion() != Event.Load.UNNAMED_BASE
        && stored.version() != load.baseVersion() + 1) {
      report.addViolation(
          Promise.P3, "load won on another base than its own", List.of(stored, load));
    }
    if (loadAttempts.stream()
        .map(attempt -> attempt.response().outcome())
        .noneMatch(outcome -> outcome == Outcome.SUCCESS || outcome.isUnknown())) {
      report.addViolation(Promise.P1, "load was saved although every attempt failed", loadAttempts);
    }
  }

  /**
   * A repair may skip numbers, which get an empty load id, and publish the latest content again.
   * Returns false if {@code stored} is no such version.
   */
  private boolean appendRepairVersion(Event.StoredVersion stored) {
    SegmentHistory history = histories.get(stored.segmentIndex());
    long previousVersion = history.getLatestVersion();
    long startMicros =
        faults.findPointerDamageStart(
            stored.segmentIndex(), history.getStartMicros(previousVersion));
    if (startMicros == SegmentHistory.NEVER) {
      return false;
    }
    if (stored.loadIds().getFirst().isEmpty()) {
      history.skipVersion(startMicros);
    } else if (stored.loadIds().getFirst().startsWith(REPAIR_LOAD_ID_PREFIX)) {
      while (history.isSkipped(previousVersion)) {
        previousVersion--;
      }
      history.appendVersion(history.getContent(previousVersion), startMicros);
    }
    return history.getLatestVersion() == stored.version();
  }

  private @Nullable Content deriveContent(
      Event.StoredVersion stored, Event.Attempt firstAttempt, @Nullable Content base) {
    Event.Load load = firstAttempt.load();
    SegmentHistory history = histories.get(stored.segmentIndex());
    Content input = new SeededContent(load.findSegment(), load.argument());
    // Without a base, the union is the input and the difference is empty.
    List<Content> operands = List.of(base == null ? input : base, input);
    return switch (load.kind()) {
      case REPLACE -> input;
      case ADD -> new Content.Combined(Formula.UNION, operands);
      case REMOVE -> new Content.Combined(Formula.DIFFERENCE, operands);
      case ROLLBACK -> history.getContent(load.argument());
      case DELETE -> null;
      case QUERY ->
          deriveQueryResult(stored, requireNonNull(load.query()), firstAttempt.startMicros());
    };
  }

  private @Nullable Content deriveQueryResult(
      Event.StoredVersion stored, Query query, long startMicros) {
    List<Content> sources = new ArrayList<>();
    for (Operand operand : query.operands()) {
      long version = stored.sourceVersions().getOrDefault(operand.segment().name(), 0L);
      appendVersions(operand.segment(), version);
      Content source = histories.get(operand.segment().index()).getContent(version);
      if (source == null) {
        report.addViolation(
            Promise.P2, "query load read an unpublished or deleted version", stored);
        return null;
      }
      if (operand.constraint() == Operand.Constraint.PINNED) {
        if (version != operand.version()) {
          report.addViolation(
              Promise.P4, "query load read another version than the pinned one", stored);
        }
      } else if (isReplacedBefore(operand.segment(), version, startMicros)) {
        report.addViolation(
            Promise.P7, "query load read a version replaced before its start", stored);
      }
      sources.add(source);
    }
    return new Content.Combined(query.formula(), sources);
  }

  private boolean isReplacedBefore(Segment segment, long version, long timeMicros) {
    return attempts.stream()
        .anyMatch(attempt ->
            attempt.load().segmentIndex() == segment.index()
                && attempt.response().outcome() == Outcome.SUCCESS
                && attempt.response().value() > version
                && attempt.endMicros() < timeMicros);
  }
}
