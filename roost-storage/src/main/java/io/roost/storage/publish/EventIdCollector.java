package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects the ids that have a recorded event above a stamp. */
final class EventIdCollector extends EventSearch {
  private final long stamp;
  private final ToLongFunction<EventTimeState> startSelector;

  /** Guarded by {@code this}. */
  private SegmentObject ids = SegmentObject.encode(IdSet.of());

  /** The ids that were accepted since {@link #buildIds}. Guarded by {@code this}. */
  private @Nullable IdSetBuilder newIds;

  EventIdCollector(long stamp, ToLongFunction<EventTimeState> startSelector) {
    this.stamp = stamp;
    this.startSelector = startSelector;
  }

  @Override
  long getStartVersion(EventTimeState state) {
    return startSelector.applyAsLong(state);
  }

  @Override
  synchronized void restartSearch() {
    ids = SegmentObject.encode(IdSet.of());
    newIds = null;
  }

  @Override
  long getMinStamp(EventTimeState state) {
    return stamp;
  }

  @Override
  synchronized void acceptEvents(Events recorded) {
    int[] laterIds = recorded.selectStamps(other -> other > stamp).streamIds().toArray();
    if (newIds == null) {
      newIds = new IdSetBuilder();
    }
    newIds.addAll(laterIds, 0, laterIds.length);
  }

  synchronized SegmentObject buildIds() {
    checkFailure();
    if (newIds != null) {
      ids = IdUpdate.encodeIds(IdSets.buildUnion(newIds, ids));
      newIds = null;
    }
    return ids;
  }
}
