package io.roost.faults.check;

import java.util.EnumMap;
import java.util.Map;

/** Counts the cases of the update rules that a run reached. A run must reach all of them. */
final class UpdateCoverage {
  /** A situation in which a rule decides the result. */
  enum Case {
    VERSION_READ,
    GUARD_REFUSAL,
    GUARD_WAIVER,
    REPLACEMENT_CONFLICT,
    REMOVAL_CONFLICT,
    REBASED_REMOVAL,
    REBASED_ROLLBACK,
    REFUSAL_AFTER_DELETION,
    PYTHON_RETRY,
    COMMIT_WITH_UNKNOWN_OUTCOME,
    ORDERED_PAIR,
    ABANDONED_AT_PAUSED_WRITER,
    REPEAT,
    REPEAT_AFTER_INDEX_DAMAGE,
    UNDONE_ADDITION_REPEAT,
    UNDONE_LOAD_CONFLICT
  }

  private final Map<Case, Integer> countByCase = new EnumMap<>(Case.class);

  void countCase(Case reached, boolean condition) {
    if (condition) {
      countByCase.merge(reached, 1, Integer::sum);
    }
  }

  void reportResults(Report report) {
    report.addMeasurement("Update cases", countByCase);
    for (Case required : Case.values()) {
      if (!countByCase.containsKey(required)) {
        report.addViolation(Promise.COVERAGE, "an update rule was not exercised", required);
      }
    }
  }
}
