package io.roost.storage.metadata;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a version with an event time notes of all loads up to it. Times are {@linkplain Events
 * stamps}, and 0 means none.
 *
 * @param baseVersion the latest version without an event time. No earlier event counts.
 * @param maxStamp of the events that the updates after the base have applied
 * @param replacementStamp a removal at the time of the latest replacement
 * @param removalFloor the same, or at the publication of a base that has ids, whichever is later.
 *     Those ids may have been added just before it, so no earlier removal has any effect.
 */
public record EventTimeState(
    long baseVersion, long maxStamp, long replacementStamp, long removalFloor) {
  public static final String NOTE = "roost.event_time";

  /** Returns the state at the version of {@code pointer}, which was published by {@code now}. */
  public static EventTimeState of(Pointer pointer, Instant now) {
    if (pointer.getVersion() == 0) {
      return new EventTimeState(0, 0, 0, 0);
    }
    VersionRecord record = pointer.history().getLast();
    return parseNote(record)
        .orElseGet(() ->
            new EventTimeState(
                record.version(),
                0,
                0,
                record.getCardinality() == 0
                    ? 0
                    : Events.createStamp(
                        record.isReconstructed() ? now : record.publishedAt(), false)));
  }

  /** Returns empty for a version without an event time. */
  public static Optional<EventTimeState> parseNote(VersionRecord record) {
    return Optional.ofNullable(record.notes().get(NOTE))
        // Before records had links, callers could write a note of any name.
        .filter(_ -> record.notes().containsKey(HistoryLinks.NOTE))
        .map(note -> Arrays.stream(note.split(" ", -1)).mapToLong(Long::parseLong).toArray())
        .map(fields -> new EventTimeState(fields[0], fields[1], fields[2], fields[3]));
  }

  public String formatNote() {
    return baseVersion + " " + maxStamp + " " + replacementStamp + " " + removalFloor;
  }

  /** Returns whether an event counts unless a later event of its id supersedes it. */
  public boolean allowsEvent(long stamp) {
    return stamp > (Events.isAddition(stamp) ? replacementStamp : removalFloor);
  }

  public EventTimeState withEvents(Events applied) {
    return new EventTimeState(
        baseVersion,
        applied.streamStamps().reduce(maxStamp, Math::max),
        replacementStamp,
        removalFloor);
  }

  /** A replacement whose removals do not count only adds, so it supersedes nothing. */
  public EventTimeState withReplacement(long removalStamp) {
    return allowsEvent(removalStamp)
        ? new EventTimeState(baseVersion, maxStamp, removalStamp, removalStamp)
        : this;
  }
}
