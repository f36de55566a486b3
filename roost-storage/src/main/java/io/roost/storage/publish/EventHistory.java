package io.roost.storage.publish;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import java.lang.ref.SoftReference;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the events that one segment's versions have applied. Blocking and thread-safe.
 *
 * <p>Invariant: an update records each event that nothing superseded, also one that changed no
 * membership. So an id's greatest recorded event decides its membership, unless a replacement is
 * later.
 */
final class EventHistory {
  /** Updates share a pass if their lateness is in the same power of 2 to this exponent. */
  private static final int LATENESS_CLASS_BITS = 3;

  private record LateUpdate(PendingEvents events, CompletableFuture<Boolean> isSearched) {}

  /** The late updates that wait for the next pass of their class. */
  private record LateQueue(Queue<LateUpdate> updates, SingleFlight pass) {}

  private record RecoveredState(VersionRecord record, Optional<EventTimeState> state) {}

  private final SegmentPublisher publisher;
  private final Semaphore permits;

  /** By class, so that an update that is a minute late never waits for one that is a week late. */
  private final Map<Integer, LateQueue> lateQueues = new ConcurrentHashMap<>();

  /** Guarded by {@code this}. */
  private SoftReference<@Nullable EventIdCollector> datedIds = new SoftReference<>(null);

  /** The state of the latest version that had a reconstructed record. */
  private volatile @Nullable RecoveredState recovered;

  /** {@code permits} come from {@link EventReader#createPermits}. */
  EventHistory(SegmentPublisher publisher, Semaphore permits) {
    this.publisher = publisher;
    this.permits = permits;
  }

  Instant getCurrentTime() {
    return Instant.ofEpochMilli(publisher.environment.time().currentTimeMillis());
  }

  EventTimeState getState(Pointer pointer) {
    VersionRecord record = pointer.history().isEmpty() ? null : pointer.history().getLast();
    if (record == null || !record.isReconstructed()) {
      return EventTimeState.of(pointer, getCurrentTime());
    }
    RecoveredState known = recovered;
    if (known == null || !known.record.equals(record)) {
      known =
          new RecoveredState(
              record, EventTimeState.readState(publisher.metadata, pointer.gaps(), record));
      recovered = known;
    }
    return known.state.orElseGet(() -> EventTimeState.of(pointer, getCurrentTime()));
  }

  /**
   * Searches for {@code events} if they are older than the short history, so that their batch need
   * not. The others share their batch's reads.
   *
   * @param hint any pointer of the segment. It decides only when the search runs.
   */
  void searchIfLate(Pointer hint, PendingEvents events) {
    EventTimeState state = getState(hint);
    long minStamp = events.getMinStamp(state);
    long recentStamp =
        hint.history().stream()
            .findFirst()
            .flatMap(EventTimeState::parseNote)
            .orElse(state)
            .maxStamp();
    boolean hasOlderVersions =
        hint.history().stream().limit(1).anyMatch(oldest -> oldest.version() > state.baseVersion());
    if (!hasOlderVersions || (recentStamp <= minStamp && !state.precedesUndatedIds(minStamp))) {
      return;
    }
    long lateness = Math.max(0, state.maxStamp() - minStamp);
    LateQueue queue =
        lateQueues.computeIfAbsent(
            Long.numberOfLeadingZeros(lateness) / LATENESS_CLASS_BITS,
            _ -> new LateQueue(new ConcurrentLinkedQueue<>(), new SingleFlight()));
    var update = new LateUpdate(events, new CompletableFuture<>());
    queue.updates.add(update);
    while (!update.isSearched.isDone()) {
      queue.pass.runOrJoin(() -> searchQueue(queue.updates));
    }
    StorageEnvironment.joinFuture(update.isSearched);
    events.checkFailure();
  }

  private void searchQueue(Queue<LateUpdate> queue) {
    List<LateUpdate> updates = Stream.generate(queue::poll).takeWhile(Objects::nonNull).toList();
    try {
      if (!updates.isEmpty()) {
        dropSuperseded(
            publisher.readStartPointer(), updates.stream().map(LateUpdate::events).toList());
      }
      updates.forEach(update -> update.isSearched.complete(true));
    } catch (RuntimeException | Error failure) {
      updates.forEach(update -> update.isSearched.completeExceptionally(failure));
    }
  }

  /** Drops the events of {@code updates} that the versions up to {@code pointer}'s supersede. */
  void searchUpdates(
      Pointer pointer,
      List<PendingUpdate> updates,
      BiConsumer<PendingUpdate, RoostException> onFailure) {
    dropSuperseded(pointer, updates.stream().map(PendingUpdate::getEvents).toList());
    for (PendingUpdate update : updates) {
      RoostException failure = update.getEvents().failure;
      if (failure != null) {
        onFailure.accept(update, failure);
      }
    }
  }

  private void dropSuperseded(Pointer pointer, List<PendingEvents> pending) {
    runSearches(pointer, pending);
    EventTimeState state = getState(pointer);
    List<PendingEvents> early =
        pending.stream()
            .filter(events ->
                events.failure == null && state.precedesUndatedIds(events.getMinStamp(state)))
            .toList();
    try {
      SegmentObject ids = early.isEmpty() ? null : readDatedIds(pointer);
      early.forEach(events -> events.datedIds = ids);
    } catch (StoreException failure) {
      throw failure;
    } catch (RoostException failure) {
      early.forEach(events -> events.failure = failure);
    }
  }

  /**
   * Returns the ids that have a recorded event after the {@link EventTimeState#floorVersion}. The
   * result is cached, so that a backfill reads each version once.
   */
  synchronized SegmentObject readDatedIds(Pointer pointer) {
    EventIdCollector collector = datedIds.get();
    if (collector == null) {
      collector = new EventIdCollector(0, EventTimeState::floorVersion);
      datedIds = new SoftReference<>(collector);
    }
    runSearches(pointer, List.of(collector));
    return collector.buildIds();
  }

  /** Brings each of {@code searches} up to the version of {@code pointer}, or sets its failure. */
  void runSearches(Pointer pointer, List<? extends EventSearch> searches) {
    EventTimeState state = getState(pointer);
    for (EventSearch search : searches) {
      search.failure = null;
      long startVersion = search.getStartVersion(state);
      // A version without an event time, or a repair, has ended the effect of the accepted events.
      if (!Objects.equals(search.startVersion, startVersion)
          || publisher.rules.hasRollback(pointer, search.searchedVersion)) {
        search.restartSearch();
        search.startVersion = startVersion;
        search.searchedVersion = startVersion;
      }
    }
    new EventReader(publisher, permits, pointer, state, searches).readEvents();
    // An attempt on a base before the searched version loses its compare-and-swap.
    searches.stream()
        .filter(search -> search.failure == null)
        .forEach(search ->
            search.searchedVersion = Math.max(search.searchedVersion, pointer.getVersion()));
  }
}
