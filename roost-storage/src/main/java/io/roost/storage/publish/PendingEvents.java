package io.roost.storage.publish;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The events of an update that no committed version is known to supersede. */
final class PendingEvents extends EventSearch {
  private final Events original;

  /** Guarded by {@code this}. */
  private Events remaining;

  /**
   * Indexes in {@code remaining}, so that a version costs no pass over all of its events. Null if
   * no version was accepted since the last pass.
   */
  private @Nullable BitSet superseded;

  /** The result of {@link EventHistory#readDatedIds}, if a remaining event needs it. */
  @Nullable SegmentObject datedIds;

  PendingEvents(Events events) {
    original = events;
    remaining = events;
  }

  /** Returns the events that count on {@code base}, whose version has been searched. */
  synchronized Events selectApplicable(SegmentObject base, EventTimeState state) {
    SegmentObject dated = datedIds;
    return compactEvents()
        .selectEvents((id, stamp) ->
            state.allowsEvent(stamp)
                && !(state.precedesUndatedIds(stamp)
                    && base.contains(id)
                    && (dated == null || !dated.contains(id))));
  }

  @Override
  synchronized void restartSearch() {
    remaining = original;
    superseded = null;
  }

  @Override
  synchronized long getMinStamp(EventTimeState state) {
    return compactEvents().streamStamps().filter(state::allowsEvent).min().orElse(Long.MAX_VALUE);
  }

  @Override
  synchronized void acceptEvents(Events recorded) {
    superseded = Objects.requireNonNullElseGet(superseded, BitSet::new);
    remaining.markSuperseded(recorded, superseded);
  }

  private synchronized Events compactEvents() {
    if (superseded != null) {
      remaining = remaining.dropIndexes(superseded).dropSuperseded(_ -> 0);
      superseded = null;
    }
    return remaining;
  }
}
