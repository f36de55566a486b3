package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replacement with an event time: an addition of each of its ids, and a removal of all others. It
 * can be applied to any base. Not thread-safe.
 */
public final class TimedReplacement {
  private static final String TIME_NOTE = "roost.as_of";
  private static final String INPUT_NOTE = "roost.input";

  final SegmentObject input;

  /** The stamp of its removals. */
  final long stamp;

  /** The notes that identify a repeat, whose result depends on its base. */
  final Map<String, String> derivation;

  final Map<String, String> details;

  /** The ids with a later event, up to {@code searchedVersion}. They keep the base's membership. */
  private IdSet laterIds = IdSet.of();

  private long searchedVersion;

  /** See {@link Load#publishIds(IdSet, Map, Map)} for the notes. */
  public TimedReplacement(
      IdSet ids, Instant time, Map<String, String> derivation, Map<String, String> details) {
    input = IdUpdate.encodeIds(ids);
    stamp = Events.createStamp(time, false);
    this.details = details;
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
    String time = record.notes().get(TIME_NOTE);
    return time == null || EventTimeState.parseNote(record).isEmpty() ? null : Instant.parse(time);
  }

  private static String formatTime(Instant time) {
    return time.truncatedTo(ChronoUnit.MICROS).toString();
  }

  /** Reads the events up to the version of {@code pointer} that earlier calls have not. */
  void searchHistory(EventHistory history, Pointer pointer) {
    EventTimeState state = history.getState(pointer);
    if (!state.allowsEvent(stamp + 1)) {
      return;
    }
    // A version without an event time has ended the effect of the events that were read before it.
    if (state.baseVersion() >= searchedVersion) {
      laterIds = IdSet.of();
    }
    var builder = new IdSetBuilder();
    history.forEachUpdate(
        pointer,
        searchedVersion,
        stamp,
        events -> {
          synchronized (builder) {
            events.streamIds().forEach(builder::add);
          }
        });
    try {
      builder.addAll(laterIds);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    laterIds = builder.build();
    searchedVersion = pointer.getVersion();
  }

  /** Returns the successor of {@code base}, whose version has {@code state} and was searched. */
  IdSet computeIds(SegmentObject base, EventTimeState state) {
    if (!state.allowsEvent(stamp + 1)) {
      return base;
    }
    int[] ids = UpdateIds.listIds(laterIds);
    IdSet keptIds =
        state.allowsEvent(stamp)
            ? IdSet.of(Arrays.stream(ids).filter(base::contains).toArray())
            : base;
    IdSet removedIds = IdSet.of(Arrays.stream(ids).filter(id -> !base.contains(id)).toArray());
    return new UpdatedSet(input, IdUpdate.of(keptIds, removedIds));
  }
}
