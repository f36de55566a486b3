package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What each update of a batch would get if they were published one by one, in order, on a base.
 * Every outcome is provisional until the version of the accepted updates has committed.
 */
final class BatchPlan {
  /** The {@code error} of an update, which may be reported after the abort of {@code record}. */
  record Refusal(AbortRecord record, RoostException error) {}

  /** By stored id, in order. A second copy of an accepted load is in no collection. */
  private final Map<String, PendingUpdate> accepted = new LinkedHashMap<>();

  private final Map<PendingUpdate, Refusal> refusals = new LinkedHashMap<>();

  /** By removal, one of its ids that an earlier update of the batch adds. */
  private final Map<PendingUpdate, Integer> conflictingIds = new LinkedHashMap<>();

  private final Pointer pointer;

  /** The ids that any update names, in signed order. The bit sets have the same indexes. */
  private final int[] namedIds;

  private final BitSet members = new BitSet();
  private final BitSet addedIds = new BitSet();
  private long cardinality;

  /** By id, the greatest stamp of the accepted events. */
  private final Map<Integer, Long> stamps = new HashMap<>();

  private final Instant now;
  private final SegmentObject base;
  private final EventTimeState state;

  /** Applies the guards. {@link PendingUpdate#refreshAbort} must have run for {@code pointer}. */
  BatchPlan(
      Pointer pointer, SegmentObject base, List<PendingUpdate> updates, EventHistory history) {
    this.pointer = pointer;
    this.now = history.getCurrentTime();
    this.base = base;
    this.state = history.getState(pointer);
    this.cardinality = base.getCardinality();
    this.namedIds =
        updates.stream()
            .map(PendingUpdate::getChange)
            .flatMapToInt(
                change -> IntStream.concat(streamIds(change.added()), streamIds(change.removed())))
            .sorted()
            .toArray();
    Arrays.stream(namedIds).filter(base::contains).map(this::findIndex).forEach(members::set);
    for (PendingUpdate update : updates) {
      if (!accepted.containsKey(update.lookup.storedId())) {
        planUpdate(update);
      }
    }
  }

  Pointer getPointer() {
    return pointer;
  }

  List<PendingUpdate> listAccepted() {
    return List.copyOf(accepted.values());
  }

  /** Returns one update with the effect of all accepted ones. */
  IdUpdate sumAccepted() {
    return foldAccepted()
        .withLoads(
            accepted.values().stream()
                .map(load -> new UpdateIds.Load(load.options.source(), load.listNamedIds()))
                .toList());
  }

  private IdUpdate foldAccepted() {
    if (pointer.policy().usesEventTime()) {
      int[] ids = stamps.keySet().stream().mapToInt(id -> id).toArray();
      IdUpdate sum =
          IdUpdate.of(Events.of(ids, Arrays.stream(ids).mapToLong(this::getStamp).toArray()));
      // A summary that starts with a plus sign would make the version count as an addition.
      return ids.length > 0
          ? sum
          : new IdUpdate(
              sum.added(),
              sum.removed(),
              IdUpdate.of(null, IdSet.of()).summary(),
              sum.events(),
              List.of());
    }
    var fold = new UpdateFold();
    accepted
        .values()
        .forEach(
            update -> fold.appendUpdate(update.getChange().added(), update.getChange().removed()));
    return fold.buildUpdate();
  }

  Map<PendingUpdate, Refusal> getRefusals() {
    return refusals;
  }

  Map<PendingUpdate, Integer> getConflictingIds() {
    return conflictingIds;
  }

  private void planUpdate(PendingUpdate update) {
    AbortRecord abort = update.getAbort();
    if (abort != null) {
      refusals.put(update, new Refusal(abort, abort.createError()));
      return;
    }
    Events events =
        update.hasEvents()
            ? update.getEvents().selectApplicable(base, state).dropSuperseded(this::getStamp)
            : null;
    IdUpdate change = events == null ? update.getChange() : IdUpdate.of(events);
    int[] added = streamIds(change.added()).map(this::findIndex).toArray();
    int[] removed = streamIds(change.removed()).map(this::findIndex).toArray();
    for (int index : removed) {
      if (events == null && addedIds.get(index)) {
        conflictingIds.put(update, namedIds[index]);
        return;
      }
    }
    long removedCount = Arrays.stream(removed).filter(members::get).count();
    long addedCount =
        Arrays.stream(added)
            .filter(index -> !members.get(index) && !change.removed().contains(namedIds[index]))
            .count();
    long resultCount = cardinality + addedCount - removedCount;
    try {
      var guards = new PublishGuards(pointer, update.options);
      guards.checkEventTime(update.getChange().findMaxStamp(), now);
      guards.checkNotEmpty(resultCount, true);
      guards.checkRemovedCount(cardinality, () -> removedCount);
    } catch (RoostException error) {
      refusals.put(update, new Refusal(update.createRefusal(error), error));
      return;
    }
    Arrays.stream(added).forEach(members::set);
    Arrays.stream(added).forEach(addedIds::set);
    Arrays.stream(removed).forEach(members::clear);
    cardinality = resultCount;
    accepted.put(update.lookup.storedId(), update);
    if (events != null) {
      events.streamIds().forEach(id -> stamps.put(id, events.getStamp(id)));
      update.appliedEvents = events;
    }
  }

  private long getStamp(int id) {
    return stamps.getOrDefault(id, 0L);
  }

  /** A repeated id always gets the same one of its indexes. */
  private int findIndex(int id) {
    return Arrays.binarySearch(namedIds, id);
  }

  private static IntStream streamIds(SegmentObject ids) {
    return Arrays.stream(UpdateIds.listIds(ids));
  }
}
