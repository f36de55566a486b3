package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replacement with an event time: an addition of each of its ids, and a removal of all others. It
 * can be applied to any base. Not thread-safe.
 */
public final class TimedReplacement {
  private static final String TIME_NOTE = EventTimeState.REPLACEMENT_NOTE;
  private static final String INPUT_NOTE = "roost.input";

  final SegmentObject input;

  /** The stamp of its removals. */
  final long stamp;

  /** The notes that identify a repeat, whose result depends on its base. */
  final Map<String, String> derivation;

  final Map<String, String> details;

  /** The ids with a later event. They keep the base's membership. */
  private final EventIdCollector laterIds;

  /** See {@link Load#publishIds(IdSet, Map, Map)} for the notes. */
  public TimedReplacement(
      IdSet ids, Instant time, Map<String, String> derivation, Map<String, String> details) {
    input = IdUpdate.encodeIds(ids);
    stamp = Events.createStamp(time, false);
    this.details = details;
    laterIds = new EventIdCollector(stamp, EventTimeState::baseVersion);
    Map<String, String> notes = new HashMap<>(derivation);
    notes.put(TIME_NOTE, formatTime(time));
    if (derivation.isEmpty()) {
      int checksum = input.getDescriptor().directoryChecksum();
      notes.put(INPUT_NOTE, input.getCardinality() + ":" + HexFormat.of().toHexDigits(checksum));
    }
    this.derivation = Map.copyOf(notes);
  }

  /** Returns whether the replacement of {@code record} had {@code time}. Null means none. */
  public static boolean hasTime(VersionRecord record, @Nullable Instant time) {
    return Objects.equals(record.notes().get(TIME_NOTE), time == null ? null : formatTime(time));
  }

  /** Returns the event time of the replacement of {@code record}, or null if it has none. */
  public static @Nullable Instant findTime(VersionRecord record) {
    return EventTimeState.isReplacement(record)
        ? Instant.parse(record.notes().get(TIME_NOTE))
        : null;
  }

  /** Returns the refusal of a load with an event time on a segment without that policy. */
  public static RoostException createPolicyError(String segment) {
    return new RoostException(
        ErrorCode.GUARD_REFUSED,
        "the load has as_of, but segment %s does not use event time; publish its first version without as_of, and run `roost policy %s --event-time`"
            .formatted(segment, segment));
  }

  private static String formatTime(Instant time) {
    return time.truncatedTo(ChronoUnit.MICROS).toString();
  }

  /** Reads the events up to the version of {@code pointer} that earlier calls have not. */
  void searchHistory(EventHistory history, Pointer pointer) {
    EventTimeState state = history.getState(pointer);
    if (state.allowsEvent(stamp + 1)) {
      history.runSearches(pointer, List.of(laterIds));
      laterIds.checkFailure();
      if (state.precedesUndatedIds(stamp)) {
        var _ = history.readDatedIds(pointer);
      }
    }
  }

  /**
   * Returns a version of this freeze's query and time that is still in effect, under any load id. A
   * second result must not be applied, because a tie in time would unite it with the first.
   *
   * @param state that of {@code pointer}
   */
  Optional<VersionRecord> findEqualFreeze(
      MetadataReader metadata, HistoryLinks links, Pointer pointer, EventTimeState state) {
    if (derivation.containsKey(INPUT_NOTE) || state.replacementStamp() != stamp) {
      return Optional.empty();
    }
    Predicate<VersionRecord> isEqual =
        record ->
            record.notes().entrySet().containsAll(derivation.entrySet())
                && record.notes().keySet().containsAll(details.keySet())
                && !links.isUndone(pointer, record.version());
    return Stream.iterate(
            links.findLatest(pointer, state.baseVersion(), VersionKind.OVERWRITE),
            Optional::isPresent,
            later ->
                links.findLatest(
                    pointer,
                    state.baseVersion(),
                    later.orElseThrow().version() - 1,
                    VersionKind.OVERWRITE))
        .map(Optional::orElseThrow)
        .takeWhile(this::mayHaveReachedStamp)
        .filter(isEqual)
        .findFirst()
        // A replacement that precedes the undated ids is recorded as an update, so it has no link.
        .or(() ->
            state.precedesUndatedIds(stamp)
                ? Optional.of(findFirstReplacement(metadata, pointer, state)).filter(isEqual)
                : Optional.empty());
  }

  /** Finds the first replacement of this time by bisection, since that of a state never falls. */
  private VersionRecord findFirstReplacement(
      MetadataReader metadata, Pointer pointer, EventTimeState state) {
    VersionRecord first = pointer.history().getLast();
    long earlierVersion = state.baseVersion();
    while (pointer.gaps().getSuccessor(earlierVersion) < first.version()) {
      long middle =
          Math.max(
              pointer.gaps().getSuccessor(earlierVersion),
              pointer.gaps().roundDown((earlierVersion + first.version()) / 2));
      VersionRecord record = metadata.readRecordOrLost(pointer, middle);
      if (mayHaveReachedStamp(record)) {
        first = record;
      } else {
        earlierVersion = middle;
      }
    }
    return first;
  }

  private boolean mayHaveReachedStamp(VersionRecord record) {
    return EventTimeState.parseNote(record)
        .map(state -> state.replacementStamp() >= stamp)
        .orElse(true);
  }

  /** Returns the successor of {@code base}, which is the version of {@code pointer}. */
  IdSet computeIds(EventHistory history, Pointer pointer, SegmentObject base) {
    EventTimeState state = history.getState(pointer);
    if (!state.allowsEvent(stamp + 1)) {
      return base;
    }
    searchHistory(history, pointer);
    IdSet later = laterIds.buildIds();
    // After a replacement of the same time, only the additions count.
    boolean hasRemovals = state.allowsEvent(stamp);
    if (state.precedesUndatedIds(stamp)) {
      IdSet dated = hasRemovals ? history.readDatedIds(pointer) : IdSet.of();
      IdSet removable = IdSets.subtractIds(dated, later, input);
      IdSet removed = IdSets.subtractIds(removable, IdSets.subtractIds(removable, base));
      return new UpdatedSet(
          base, createUpdate(IdSets.subtractIds(input, base, later), removed, state));
    }
    IdSet removed = IdUpdate.encodeIds(IdSets.subtractIds(later, base));
    IdSet kept = hasRemovals ? IdSets.subtractIds(later, removed) : base;
    return new UpdatedSet(input, IdUpdate.of(kept, removed));
  }

  /**
   * A replacement that precedes the undated ids must record its ids: see {@link EventTimeState}.
   */
  private IdUpdate createUpdate(IdSet added, IdSet removed, EventTimeState state) {
    long changeCount = added.getCardinality() + removed.getCardinality();
    if (changeCount > UpdateIds.MAX_ID_COUNT) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "as_of %s precedes version %d, which has ids without an event time, so the replacement may change %d ids, not %d; publish an export whose as_of is after %s"
              .formatted(
                  Events.getTime(stamp),
                  state.baseVersion(),
                  UpdateIds.MAX_ID_COUNT,
                  changeCount,
                  Events.getTime(state.removalFloor())));
    }
    return IdUpdate.of(added, removed, Events.getTime(stamp));
  }
}
