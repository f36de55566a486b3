package io.roost.faults.trace;

import java.util.List;
import java.util.Set;

/**
 * A load of a segment with event time. An export or a freeze has a change for every id that any
 * load names. A freeze adds those that its operand had.
 *
 * @param name the load's {@code source}, which the history records
 */
public record TimedLoad(String segment, String name, Kind kind, List<Change> changes) {
  /** Starts empty, and is the operand of every freeze. */
  public static final String SEGMENT = "event-time";

  /** Gets event time when it has {@link #UNDATED_IDS}. All loads are dated before that. */
  public static final String ADOPTED_SEGMENT = "event-time-adopted";

  public static final Set<Long> UNDATED_IDS = Set.of(0L, 5L << 28, 10L << 28, 15L << 28);

  /** The id whose history is read at the end of a run. */
  public static final long AUDITED_ID = 1L << 31;

  /** The request that carries the changes. Only events may differ in time. */
  public enum Kind {
    EVENTS,
    ADD,
    REMOVE,
    EXPORT,
    FREEZE;

    public boolean isReplacement() {
      return this == EXPORT || this == FREEZE;
    }
  }

  /** An addition or a removal at a Unix time. */
  public record Change(long id, boolean isAddition, long epochSecond) {}
}
