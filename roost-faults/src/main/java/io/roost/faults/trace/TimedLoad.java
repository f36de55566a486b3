package io.roost.faults.trace;

import java.util.List;

/**
 * A load of the segment with event time. An export has a change for every id that any load names.
 *
 * @param name the load's {@code source}, which the history records
 */
public record TimedLoad(String name, Kind kind, List<Change> changes) {
  public static final String SEGMENT = "event-time";

  /** The id whose history is read at the end of a run. */
  public static final long AUDITED_ID = 1L << 31;

  /** The request that carries the changes. Only events may differ in time. */
  public enum Kind {
    EVENTS,
    ADD,
    REMOVE,
    EXPORT
  }

  /** An addition or a removal at a Unix time. */
  public record Change(long id, boolean isAddition, long epochSecond) {}
}
