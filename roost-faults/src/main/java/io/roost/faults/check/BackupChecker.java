package io.roost.faults.check;

import io.roost.faults.check.Coverage.Case;
import io.roost.faults.model.Content;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Checks P15: a restored store verifies, and each segment equals a version that was current at some
 * time since the start of the last complete backup that did not report it as damaged.
 */
record BackupChecker(
    List<SegmentHistory> histories,
    Map<String, UpdateHistory> updateHistories,
    FaultTimeline faults,
    Coverage coverage,
    Report report) {
  private static final String WRONG_SEGMENT_RULE =
      "a restored segment equals no version since the backup's start";

  void checkBackups(Trace trace) throws IOException {
    List<Event.Backup> backups = trace.readEvents(Event.Backup.class);
    List<Event.Restore> restores = trace.readEvents(Event.Restore.class);
    backups.forEach(this::checkBackup);
    restores.forEach(restore ->
        checkRestore(
            restore,
            backups.stream()
                .filter(backup -> backup.endMicros() <= restore.startMicros())
                .toList()));
    report.addMeasurement(
        "Backups", TraceChecker.countByKey(backups, backup -> backup.response().outcome()));
    report.addMeasurement(
        "Restores", TraceChecker.countByKey(restores, restore -> restore.response().outcome()));
  }

  private void checkBackup(Event.Backup backup) {
    long startMicros = backup.startMicros();
    long endMicros = backup.endMicros();
    Outcome outcome = backup.response().outcome();
    coverage.countCase(
        Case.BACKUP_DURING_LOADS,
        outcome == Outcome.SUCCESS
            && updateHistories.values().stream()
                .anyMatch(history ->
                    history.timeline.findAcknowledgedVersion(endMicros)
                        > history.timeline.findStartedVersion(startMicros)));
    if (outcome != Outcome.SUCCESS
        && outcome != Outcome.DISCONNECTED
        && outcome != Outcome.STORE_UNAVAILABLE
        && !(outcome == Outcome.CORRUPT_DATA && overlapsCorruption(backup))) {
      addViolation("a backup failed without a cause", backup);
    }
    if (!backup.damagedSegments().stream().allMatch(segment -> canFindDamage(backup, segment))) {
      addViolation("a backup reported damage to a healthy segment", backup);
    }
  }

  private boolean overlapsCorruption(Event.Backup backup) {
    return faults.overlapsInjection(
        Event.Effect.CORRUPTION, Trace.ANY_READER, backup.startMicros(), backup.endMicros());
  }

  private boolean canFindDamage(Event.Backup backup, String name) {
    return overlapsCorruption(backup)
        || Segment.ALL.stream()
            .filter(segment -> segment.name().equals(name))
            .anyMatch(segment ->
                faults.overlapsPointerDamage(
                    segment.index(), backup.startMicros(), backup.endMicros()));
  }

  private void checkRestore(Event.Restore restore, List<Event.Backup> backups) {
    Response verification = restore.verification();
    if (verification == null) {
      if (backups.stream().anyMatch(backup -> backup.response().outcome() == Outcome.SUCCESS)) {
        addViolation("a complete backup could not be restored", restore.response());
      }
      return;
    }
    coverage.countCase(Case.RESTORE, true);
    if (verification.outcome() != Outcome.SUCCESS) {
      addViolation("a restored store does not verify", verification);
    }
    for (Segment segment : Segment.ALL) {
      Response export = restore.exports().get(segment.index());
      if (findAllowedVersions(segment.name(), histories.get(segment.index()), restore, backups)
          .noneMatch(version -> matchesExport(segment, version, export))) {
        addViolation(WRONG_SEGMENT_RULE, List.of(restore.startMicros(), segment.name(), export));
      }
    }
    for (Event.UpdateRead read : restore.updateReads()) {
      UpdateHistory history = updateHistories.getOrDefault(read.segment(), new UpdateHistory());
      if (findAllowedVersions(read.segment(), history.timeline, restore, backups)
          .noneMatch(version ->
              read.outcome() == Outcome.SUCCESS
                  ? version == read.version() && history.matchesRead(read)
                  : read.outcome() == Outcome.SEGMENT_NOT_FOUND && history.isAbsent(version))) {
        addViolation(WRONG_SEGMENT_RULE, List.of(restore.startMicros(), read));
      }
    }
  }

  /** A killed backup may have written its manifest. Version 0 stands for an omitted segment. */
  private LongStream findAllowedVersions(
      String segment, SegmentHistory history, Event.Restore restore, List<Event.Backup> backups) {
    Optional<Event.Backup> lastCopy =
        backups.reversed().stream()
            .filter(backup ->
                backup.response().outcome() == Outcome.SUCCESS
                    && !backup.damagedSegments().contains(segment))
            .findFirst();
    LongStream versions =
        history.findCurrentVersions(
            lastCopy.orElse(backups.getFirst()).startMicros(), restore.startMicros());
    return lastCopy.isEmpty() && backups.stream().anyMatch(backup -> canFindDamage(backup, segment))
        ? LongStream.concat(LongStream.of(0), versions)
        : versions;
  }

  private boolean matchesExport(Segment segment, long version, Response export) {
    Content content = histories.get(segment.index()).getContent(version);
    if (content == null) {
      return export.outcome() == Outcome.SEGMENT_NOT_FOUND;
    }
    return export.versions().equals(List.of(version))
        && export.value() == Oracle.computeAnswer(Query.createExport(segment), List.of(content));
  }

  private void addViolation(String rule, Object evidence) {
    report.addViolation(Promise.P15, rule, evidence);
  }
}
