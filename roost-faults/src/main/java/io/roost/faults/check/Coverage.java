package io.roost.faults.check;

import io.roost.faults.trace.Event.LoadKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the situations of the update rules that a run reached. A run must reach all of them. */
final class Coverage {
  /** A situation in which a rule decides the result. */
  enum Case {
    VERSION_READ,
    GUARD_REFUSAL,
    GUARD_WAIVER,
    REPLACEMENT_CONFLICT,
    REMOVAL_CONFLICT,
    DELETION_CONFLICT,
    REBASED_REMOVAL,
    REBASED_ROLLBACK,
    COMBINED_ADDITION_AND_REMOVAL,
    REFUSAL_AFTER_DELETION,
    PYTHON_RETRY,
    PYTHON_START_REFUSAL,
    COMMAND_START_REFUSAL,
    PYTHON_DEFAULT_START_REMOVAL,
    COMMAND_DEFAULT_START_REMOVAL,
    COMMIT_WITH_UNKNOWN_OUTCOME,
    ABANDONED_AT_PAUSED_WRITER,
    REPEAT,
    REPEAT_WITH_LATER_START,
    REPEAT_AFTER_INDEX_DAMAGE,
    REPEAT_OF_REAPPLIED_UPDATE,
    UNDONE_ADDITION_REPEAT,
    UNDONE_LOAD_CONFLICT,
    CANCELLATION_AFTER_COMMIT,
    POLICY_CONFLICT,
    POLICY_CHANGE_TO_SAME_VALUES,
    BACKUP_DURING_LOADS,
    RESTORE,
    SUPERSEDED_EVENT,
    LATE_EXPORT,
    TIMED_REPEAT,
    DATED_FREEZE_REPEAT,
    UNDATED_ID_KEPT,
    LATEST_CHECK
  }

  /** What must happen to a request of each kind of load, and to a policy change. */
  enum Delivery {
    RESENT,
    STALLED,
    CONNECTION_CLOSED,
    WITHOUT_PRECONDITIONS,
    STALLED_WITHOUT_LOAD_ID,
    STALLED_PAST_CANCELLATION,
    STALLED_PAST_REFUSAL;

    private List<String> listRequiredKinds() {
      Stream<String> loadKinds =
          Stream.of(LoadKind.values())
              .filter(kind -> this != STALLED_PAST_REFUSAL || kind != LoadKind.ADD)
              .map(LoadKind::name);
      return switch (this) {
        case RESENT, STALLED, CONNECTION_CLOSED, WITHOUT_PRECONDITIONS ->
            Stream.concat(loadKinds, Stream.of(POLICY_KIND)).toList();
        default -> loadKinds.toList();
      };
    }
  }

  static final String POLICY_KIND = "POLICY";

  private final Map<Case, Integer> countByCase = new EnumMap<>(Case.class);
  private final Map<Delivery, Map<String, Integer>> countsByDelivery =
      new EnumMap<>(Delivery.class);

  void countCase(Case reached, boolean condition) {
    if (condition) {
      countByCase.merge(reached, 1, Integer::sum);
    }
  }

  void countDelivery(Delivery reached, String kind, boolean condition) {
    if (condition) {
      countsByDelivery.computeIfAbsent(reached, _ -> new TreeMap<>()).merge(kind, 1, Integer::sum);
    }
  }

  void reportResults(Report report) {
    report.addMeasurement("Update cases", countByCase);
    Stream.of(Case.values())
        .filter(required -> !countByCase.containsKey(required))
        .forEach(required -> reportMissing(report, required.name()));
    for (Delivery required : Delivery.values()) {
      Map<String, Integer> countByKind = countsByDelivery.getOrDefault(required, Map.of());
      report.addMeasurement("Requests " + required, countByKind);
      required.listRequiredKinds().stream()
          .filter(kind -> !countByKind.containsKey(kind))
          .forEach(kind -> reportMissing(report, kind + " " + required));
    }
  }

  private static void reportMissing(Report report, String situation) {
    report.addViolation(Promise.COVERAGE, "an update rule was not exercised", situation);
  }
}
