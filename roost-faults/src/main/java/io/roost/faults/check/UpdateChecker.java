package io.roost.faults.check;

import io.roost.faults.check.UpdateCoverage.Case;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks P11, the update rules, on one segment.
 *
 * <p>The history only proposes which load ids each version applied. Their kinds, ids, options and
 * start versions come from the clients' calls, and the proposal must explain every response and
 * every reader's answer. Where a client cannot know a time, the rules accept any that its call
 * allows.
 */
final class UpdateChecker {
  /** A load is found without the index of load ids in this many latest versions. */
  private static final int SHORT_HISTORY_LENGTH = 8;

  /** The errors that a repeat of a load in effect must not get. */
  private static final Set<Outcome> REJECTIONS =
      Set.of(Outcome.GUARD_REFUSED, Outcome.SEGMENT_NOT_FOUND, Outcome.VERSION_EXPIRED);

  private final UpdateHistory history = new UpdateHistory();
  private final SegmentHistory timeline = history.timeline;
  private final Map<String, List<UpdateCall>> callsByLoadId;
  private final FaultTimeline faults;
  private final UpdateCoverage coverage;
  private final Report report;

  private UpdateChecker(
      List<UpdateCall> calls, FaultTimeline faults, UpdateCoverage coverage, Report report) {
    this.faults = faults;
    this.coverage = coverage;
    this.report = report;
    callsByLoadId =
        calls.stream()
            .sorted(Comparator.comparingLong(UpdateCall::startMicros))
            .collect(Collectors.groupingBy(call -> call.update().loadId()));
  }

  static void checkUpdates(Trace trace, FaultTimeline faults, Report report) throws IOException {
    List<UpdateCall> allCalls = trace.readEvents(UpdateCall.class);
    if (allCalls.isEmpty()) {
      return; // Only the mixed scenario has this workload.
    }
    List<Event.UpdateVersion> versions = trace.readEvents(Event.UpdateVersion.class);
    List<Event.UpdateRead> reads = trace.readEvents(Event.UpdateRead.class);
    var coverage = new UpdateCoverage();
    allCalls.stream()
        .collect(Collectors.groupingBy(call -> call.update().segment()))
        .forEach((segment, calls) -> {
          new UpdateChecker(calls, faults, coverage, report)
              .checkSegment(
                  calls,
                  versions.stream()
                      .filter(version -> version.segment().equals(segment))
                      .sorted(Comparator.comparingLong(Event.UpdateVersion::version))
                      .toList(),
                  reads.stream().filter(read -> read.segment().equals(segment)).toList());
          new UpdateOrderChecker(coverage, report).checkCalls(calls);
        });
    report.addMeasurement("Update versions", versions.size());
    report.addMeasurement(
        "Update calls by kind", TraceChecker.countByKey(allCalls, call -> call.update().kind()));
    report.addMeasurement(
        "Update calls by publisher", TraceChecker.countByKey(allCalls, UpdateCall::publisher));
    report.addMeasurement(
        "Update calls by outcome",
        TraceChecker.countByKey(allCalls, call -> call.response().outcome()));
    coverage.reportResults(report);
  }

  private void checkSegment(
      List<UpdateCall> calls, List<Event.UpdateVersion> versions, List<Event.UpdateRead> reads) {
    for (Event.UpdateVersion version : versions) {
      if (!appendVersion(version)) {
        addViolation("history has a gap or an unknown load", version);
        return;
      }
    }
    for (UpdateCall call : calls) {
      if (call.response().outcome() == Outcome.SUCCESS) {
        if (call.response().value() > timeline.getLatestVersion()) {
          addViolation("acknowledged version is not in the history", call);
          return;
        }
        timeline.addAcknowledgement(call.response().value(), call.endMicros());
      }
    }
    reads.forEach(this::checkRead);
    for (long version = 1; version <= timeline.getLatestVersion(); version++) {
      for (Update update : history.getUpdates(version)) {
        checkCommit(update, version);
      }
    }
    calls.forEach(this::checkResponse);
    calls.stream().filter(UpdateCall::usesPython).forEach(this::checkStartVersion);
  }

  private boolean appendVersion(Event.UpdateVersion stored) {
    List<String> loadIds = new ArrayList<>(stored.combinedLoadIds());
    // A version that only combines additions has a generated load id.
    if (loadIds.isEmpty() || !getCalls(stored.loadId()).isEmpty()) {
      loadIds.addFirst(stored.loadId());
    }
    List<List<UpdateCall>> loads = loadIds.stream().map(this::getCalls).toList();
    if (stored.version() != timeline.getLatestVersion() + 1L
        || loads.stream().anyMatch(List::isEmpty)) {
      return false;
    }
    history.appendVersion(
        loads.stream().map(calls -> calls.getFirst().update()).toList(),
        loads.stream().mapToLong(calls -> calls.getFirst().startMicros()).max().orElseThrow());
    return true;
  }

  /** The calls of one load id differ at most in their start versions. */
  private List<UpdateCall> getCalls(String loadId) {
    return callsByLoadId.getOrDefault(SegmentHistory.parseLoadId(loadId), List.of());
  }

  private void checkRead(Event.UpdateRead read) {
    if (read.outcome() == Outcome.VERSION_EXPIRED && read.version() < timeline.getLatestVersion()) {
      return;
    }
    coverage.countCase(Case.VERSION_READ, true);
    Outcome expected =
        history.isAbsent(read.version()) ? Outcome.SEGMENT_NOT_FOUND : Outcome.SUCCESS;
    if (read.outcome() != expected || !read.ids().equals(history.getIds(read.version()))) {
      addViolation(
          "a version's ids differ from the result of its loads",
          read + ", expected " + history.getIds(read.version()));
    }
  }

  private void checkCommit(Update update, long version) {
    long baseVersion = version - 1;
    List<UpdateCall> calls = getCalls(update.loadId());
    String evidence = "version " + version + " by " + calls;
    boolean isUndone = history.isUndone(update, baseVersion);
    coverage.countCase(Case.UNDONE_ADDITION_REPEAT, isUndone);
    if (history.isInEffect(update, baseVersion) || (isUndone && update.kind() != LoadKind.ADD)) {
      addViolation("a repeated load was applied again", evidence);
    }
    if (history.dropsGuardedIds(update, baseVersion)) {
      coverage.countCase(Case.GUARD_WAIVER, update.waivesGuard());
      if (!update.waivesGuard()) {
        addViolation("a replacement dropped ids after an addition", evidence);
      }
    }
    List<UpdateCall> candidates =
        calls.stream().filter(call -> canHaveCommitted(call, version)).toList();
    if (candidates.isEmpty()) {
      addViolation("a load committed although it was reported as failed", evidence);
    } else if (candidates.stream().allMatch(this::isAbandonedInPause)) {
      addViolation("a load committed although its caller had disconnected", evidence);
    } else if (candidates.stream()
        .noneMatch(call -> history.canRebase(update, getMaxStartVersion(call), baseVersion))) {
      addViolation(update.kind() + " overwrote a version after its start", evidence);
    } else {
      boolean isRebased =
          candidates.stream().allMatch(call -> getMaxStartVersion(call) < baseVersion);
      coverage.countCase(Case.REBASED_REMOVAL, isRebased && update.kind() == LoadKind.REMOVE);
      coverage.countCase(Case.REBASED_ROLLBACK, isRebased && update.kind() == LoadKind.ROLLBACK);
      coverage.countCase(
          Case.COMMIT_WITH_UNKNOWN_OUTCOME,
          candidates.stream().allMatch(call -> call.response().outcome().isUnknown()));
    }
  }

  private boolean canHaveCommitted(UpdateCall call, long version) {
    Outcome outcome = call.response().outcome();
    return call.startMicros() <= timeline.getAcknowledgementMicros(version)
        && (outcome == Outcome.SUCCESS || outcome == Outcome.CONFLICT || outcome.isUnknown())
        && findCallsWithSameStart(call).noneMatch(other -> excludesCommit(other, version));
  }

  private Stream<UpdateCall> findCallsWithSameStart(UpdateCall call) {
    return call.findStartVersion().isEmpty()
        ? Stream.of(call)
        : getCalls(call.update().loadId()).stream()
            .filter(other -> other.findStartVersion().equals(call.findStartVersion()));
  }

  /** A conflict is permanent. It follows a commit only if a rollback has undone that commit. */
  private boolean excludesCommit(UpdateCall call, long version) {
    return call.response().outcome() == Outcome.CONFLICT
        && !holdsDuringCall(
            call, current -> current > version && timeline.isUndone(version, current));
  }

  /**
   * Returns whether the writer must drop the request, whose connection closed before it was read.
   */
  private boolean isAbandonedInPause(UpdateCall call) {
    return call.update().kind() != LoadKind.ADD
        && !call.update().replacesContent()
        && faults
            .findPauses(call.publisher())
            .anyMatch(pause ->
                pause.startMicros() <= call.startMicros() && call.endMicros() <= pause.endMicros());
  }

  private void checkResponse(UpdateCall call) {
    Update update = call.update();
    Outcome outcome = call.response().outcome();
    coverage.countCase(Case.ABANDONED_AT_PAUSED_WRITER, isAbandonedInPause(call));
    coverage.countCase(Case.GUARD_REFUSAL, outcome == Outcome.GUARD_REFUSED);
    coverage.countCase(Case.REFUSAL_AFTER_DELETION, outcome == Outcome.SEGMENT_NOT_FOUND);
    boolean copiesTombstone = update.copiesVersion() && history.isAbsent(update.targetVersion());
    boolean hasCause =
        switch (outcome) {
          case SUCCESS -> checkAcknowledgement(call);
          case CONFLICT -> checkConflict(call);
          case GUARD_REFUSED ->
              !update.waivesGuard()
                  && findBaseVersions(call)
                      .anyMatch(version -> history.dropsGuardedIds(update, version));
          case SEGMENT_NOT_FOUND ->
              copiesTombstone || findBaseVersions(call).anyMatch(history::isAbsent);
          case INVALID_ARGUMENT -> copiesTombstone;
          case VERSION_EXPIRED ->
              update.copiesVersion()
                  && holdsDuringCall(call, current -> current > update.targetVersion());
          case CORRUPT_DATA ->
              faults.overlapsInjection(
                  Event.Effect.CORRUPTION, Trace.ANY_READER, call.startMicros(), call.endMicros());
          default -> outcome.isUnknown() || outcome.isRefusal();
        };
    if (!hasCause) {
      addViolation(
          outcome == Outcome.SUCCESS
              ? "an acknowledged load is not in effect"
              : outcome + " without its cause",
          call);
    } else if (REJECTIONS.contains(outcome)
        && !holdsDuringCall(call, current -> !history.isInEffect(update, current))) {
      addViolation("a repeat did not return its original version", call);
    }
  }

  /**
   * Returns whether the acknowledged version applied the load, and was not undone before the call.
   */
  private boolean checkAcknowledgement(UpdateCall call) {
    long version = call.response().value();
    long laterVersionCount = timeline.findAcknowledgedVersion(call.startMicros()) - version;
    coverage.countCase(Case.REPEAT, laterVersionCount >= 0);
    coverage.countCase(
        Case.REPEAT_AFTER_INDEX_DAMAGE,
        call.update().kind() == LoadKind.ADD
            && laterVersionCount >= SHORT_HISTORY_LENGTH
            && faults.overlapsInjection(
                Event.Effect.LOAD_INDEX_DAMAGE,
                Trace.ANY_READER,
                timeline.getAcknowledgementMicros(version),
                call.startMicros()));
    return history.findVersions(call.update(), version).anyMatch(applied -> applied == version)
        && holdsDuringCall(
            call, current -> current >= version && !timeline.isUndone(version, current));
  }

  /** Returns whether the rules allow the conflict. */
  private boolean checkConflict(UpdateCall call) {
    Update update = call.update();
    boolean isUndone = holdsDuringCall(call, current -> history.isUndone(update, current));
    boolean isStale =
        holdsDuringCall(
            call,
            current ->
                !history.isInEffect(update, current)
                    && !history.canRebase(update, getMinStartVersion(call), current));
    coverage.countCase(Case.UNDONE_LOAD_CONFLICT, isUndone);
    coverage.countCase(Case.REPLACEMENT_CONFLICT, !isUndone && update.replacesContent());
    coverage.countCase(Case.REMOVAL_CONFLICT, !isUndone && update.kind() == LoadKind.REMOVE);
    return update.kind() != LoadKind.ADD && (isUndone || isStale);
  }

  private void checkStartVersion(UpdateCall call) {
    List<Long> versions = call.startVersions();
    coverage.countCase(Case.PYTHON_RETRY, versions.size() > 1);
    if (versions.isEmpty() || call.update().baseVersion() != Update.NO_VERSION) {
      return;
    }
    long version = versions.getFirst();
    if (version == Update.NO_VERSION
        // A concurrent call of the load id may have recorded its start first.
        || findCallsThatShareStart(call, other -> other.startMicros() <= call.endMicros())
            .allMatch(other -> version > findVersionAtCall(other))
        || versions.stream().anyMatch(other -> other != version)) {
      addViolation("a client did not fix its start version first", call);
    }
  }

  private boolean holdsDuringCall(UpdateCall call, LongPredicate currentVersionTest) {
    return timeline
        .findCurrentVersions(call.startMicros(), call.endMicros())
        .anyMatch(currentVersionTest);
  }

  private LongStream findBaseVersions(UpdateCall call) {
    return LongStream.rangeClosed(
        getMinStartVersion(call), timeline.findStartedVersion(call.endMicros()));
  }

  /** Unless it only adds, a repeat starts as early as any call of its load id. */
  private long getMinStartVersion(UpdateCall call) {
    return findCallsThatShareStart(call, other -> other.startMicros() <= call.endMicros())
        .mapToLong(other ->
            other.findStartVersion().orElse(timeline.findAcknowledgedVersion(other.startMicros())))
        .min()
        .orElseThrow();
  }

  /** A repeat must keep the start of each earlier call that a writer has provably started. */
  private long getMaxStartVersion(UpdateCall call) {
    return findCallsThatShareStart(
            call, other -> other.endMicros() < call.startMicros() && hasRecordedStart(other))
        .mapToLong(other -> other.findStartVersion().orElse(findVersionAtCall(other)))
        .min()
        .orElseThrow();
  }

  private Stream<UpdateCall> findCallsThatShareStart(
      UpdateCall call, Predicate<UpdateCall> filter) {
    return getCalls(call.update().loadId()).stream()
        .filter(other ->
            other.equals(call) || (call.update().kind() != LoadKind.ADD && filter.test(other)));
  }

  private static boolean hasRecordedStart(UpdateCall call) {
    Outcome outcome = call.response().outcome();
    return outcome == Outcome.CONFLICT
        || outcome == Outcome.GUARD_REFUSED
        || (call.usesPython()
            && call.update().startVersion() == Update.NO_VERSION
            && !call.startVersions().isEmpty());
  }

  /** Returns the last version whose loads were all called before {@code call} was sent. */
  private long findVersionAtCall(UpdateCall call) {
    // The last bytes of an abandoned request are its close_notify. Only an addition survives that.
    boolean isAbandonedAddition =
        call.usesPlainHttp()
            && call.response().outcome().isUnknown()
            && call.update().kind() == LoadKind.ADD;
    long sentMicros = isAbandonedAddition ? call.endMicros() : call.sentMicros();
    return timeline.findStartedVersion(sentMicros + UpdateOrderChecker.MIN_INTERVAL_MICROS - 1);
  }

  private void addViolation(String rule, Object evidence) {
    report.addViolation(Promise.P11, rule, evidence);
  }
}
