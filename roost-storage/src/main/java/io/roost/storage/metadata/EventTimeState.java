package io.roost.storage.metadata;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a version with an event time notes of all loads up to it. Times are {@linkplain Events
 * stamps}, and 0 means none.
 *
 * <p>The members of {@code floorVersion} are the <em>undated ids</em>. Each may have been added
 * just before {@code removalFloor}, so it counts as added then. Invariant: the later versions
 * record no event up to the floor for an undated id, and at least one event for any other id that
 * they add. So a member without a recorded event is undated, and no copy of the set is needed.
 *
 * @param baseVersion the latest version without an event time. No earlier event counts.
 * @param maxStamp of the events that the updates after the base have applied
 * @param replacementStamp a removal at the time of the latest replacement
 * @param removalFloor the same, or at the publication of a base that has ids, whichever is later
 * @param floorVersion the base, or the latest version of a release before 0.7.0, which did not keep
 *     the invariant
 */
public record EventTimeState(
    long baseVersion, long maxStamp, long replacementStamp, long removalFloor, long floorVersion) {
  public static final String NOTE = "roost.event_time";

  /** The event time of a replacement. */
  public static final String REPLACEMENT_NOTE = "roost.as_of";

  /** Returns the state at the version of {@code pointer}, which was published by {@code now}. */
  public static EventTimeState of(Pointer pointer, Instant now) {
    return pointer.getVersion() == 0
        ? new EventTimeState(0, 0, 0, 0, 0)
        : of(pointer.history().getLast(), now);
  }

  private static EventTimeState of(VersionRecord record, Instant now) {
    return parseNote(record)
        .orElseGet(() ->
            new EventTimeState(
                record.version(),
                0,
                0,
                record.getCardinality() == 0
                    ? 0
                    : Events.createStamp(
                        record.isReconstructed() ? now : record.publishedAt(), false),
                record.version()));
  }

  /** Returns empty for a version without an event time. */
  public static Optional<EventTimeState> parseNote(VersionRecord record) {
    return Optional.ofNullable(record.notes().get(NOTE))
        // Before records had links, callers could write a note of any name.
        .filter(_ -> record.notes().containsKey(HistoryLinks.NOTE) || record.isRepair())
        .map(note -> Arrays.stream(note.split(" ", -1)).mapToLong(Long::parseLong).toArray())
        .map(fields ->
            new EventTimeState(
                fields[0],
                fields[1],
                fields[2],
                fields[3],
                fields.length > 4 ? fields[4] : record.version()));
  }

  /** As {@link #parseNote}, but derives the state of a dated update whose record alone is lost. */
  public static Optional<EventTimeState> readState(
      MetadataReader metadata, VersionGaps gaps, VersionRecord record) {
    return parseNote(record)
        .or(() ->
            UpdateIds.recoverEvents(metadata, record)
                .flatMap(events ->
                    MetadataReader.ignoreCorruption(() ->
                            metadata.findArchivedRecord(
                                record.segment(), gaps.getPredecessor(record.version())))
                        .flatMap(parent -> parent)
                        .flatMap(parent -> readExactState(metadata, gaps, parent))
                        .map(state -> state.withEvents(events))));
  }

  private static Optional<EventTimeState> readExactState(
      MetadataReader metadata, VersionGaps gaps, VersionRecord record) {
    return record.isReconstructed()
        ? readState(metadata, gaps, record)
        : Optional.of(of(record, record.publishedAt()));
  }

  /** Returns the note of a repair's version that has exactly the ids of {@code source}. */
  public static Optional<String> formatCopyNote(
      MetadataReader metadata, VersionGaps gaps, VersionRecord source, SegmentPolicy policy) {
    return (policy.usesEventTime() ? readExactState(metadata, gaps, source) : parseNote(source))
        .map(EventTimeState::formatNote);
  }

  /** Returns whether {@code record} is a replacement with an event time. */
  public static boolean isReplacement(VersionRecord record) {
    return record.notes().containsKey(REPLACEMENT_NOTE) && parseNote(record).isPresent();
  }

  public String formatNote() {
    return baseVersion
        + " "
        + maxStamp
        + " "
        + replacementStamp
        + " "
        + removalFloor
        + " "
        + floorVersion;
  }

  /** Returns whether an event follows the latest replacement. */
  public boolean allowsEvent(long stamp) {
    return stamp > replacementStamp;
  }

  /** Returns whether the undated ids supersede an event or a replacement at {@code stamp}. */
  public boolean precedesUndatedIds(long stamp) {
    return stamp <= removalFloor && replacementStamp < removalFloor;
  }

  public EventTimeState withEvents(Events applied) {
    return new EventTimeState(
        baseVersion,
        applied.streamStamps().reduce(maxStamp, Math::max),
        replacementStamp,
        removalFloor,
        floorVersion);
  }

  public EventTimeState withReplacement(long removalStamp) {
    return new EventTimeState(
        baseVersion,
        maxStamp,
        Math.max(replacementStamp, removalStamp),
        Math.max(removalFloor, removalStamp),
        floorVersion);
  }
}
