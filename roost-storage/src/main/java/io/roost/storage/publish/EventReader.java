package io.roost.storage.publish;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One pass over a segment's recorded events, from a pointer's version backward, for any number of
 * searches. Blocking, and used once.
 */
final class EventReader {
  private static final int PARALLELISM = 128;
  private static final int MAX_WINDOW_LENGTH = 1024;

  /** Bounds the ids that the passes of a process decode at once. Each takes about 40 bytes. */
  private static final int MAX_ID_COUNT = 4 << 20;

  /** Stands for the greatest stamp of a version whose record is lost. */
  private static final long UNKNOWN_STAMP = -1;

  /**
   * What a pass needs of a version. {@code record} may lack its source and its combined loads.
   *
   * @param parentVersion the latest earlier version whose events count
   */
  private record Version(VersionRecord record, long maxStamp, long parentVersion, long idCount) {}

  private final SegmentPublisher publisher;
  private final Semaphore permits;
  private final Pointer pointer;
  private final EventTimeState state;
  private final List<? extends EventSearch> searches;

  EventReader(
      SegmentPublisher publisher,
      Semaphore permits,
      Pointer pointer,
      EventTimeState state,
      List<? extends EventSearch> searches) {
    this.publisher = publisher;
    this.permits = permits;
    this.pointer = pointer;
    this.state = state;
    this.searches = searches;
  }

  /** Returns the limit that the passes of all segments share, on both requests and memory. */
  static Semaphore createPermits() {
    return new Semaphore(MAX_ID_COUNT, true);
  }

  /** Gives each search its events or a failure. It sends no request if none needs an event. */
  void readEvents() {
    long version = pointer.getVersion();
    long maxStamp = state.maxStamp();
    int windowLength = Math.max(1, pointer.history().size());
    List<? extends EventSearch> active = selectSearches(version, maxStamp);
    while (!active.isEmpty()) {
      long firstVersion =
          active.stream().mapToLong(search -> search.searchedVersion).min().orElseThrow();
      long minStamp =
          active.stream().mapToLong(search -> search.getMinStamp(state)).min().orElseThrow();
      NavigableMap<Long, Version> window =
          readVersions(Math.max(firstVersion, version - windowLength), version);
      List<Version> updates = new ArrayList<>();
      Version current = window.get(version);
      for (; current != null && current.maxStamp != UNKNOWN_STAMP; current = window.get(version)) {
        maxStamp = Math.min(maxStamp, current.maxStamp);
        if (maxStamp <= minStamp) {
          break;
        }
        if (VersionKind.hasUpdateSummary(current.record.notes()) || isRecovered(current.record)) {
          updates.add(current);
        }
        version = current.parentVersion;
      }
      readUpdates(updates, active);
      if (current != null && current.maxStamp == UNKNOWN_STAMP) {
        long lostVersion = version;
        failSearches(version, maxStamp, stamp -> createLostRecordError(lostVersion, stamp));
      }
      windowLength = Math.min(4 * windowLength, MAX_WINDOW_LENGTH);
      if (windowLength == MAX_WINDOW_LENGTH && !selectSearches(version, maxStamp).isEmpty()) {
        failExpiredSearches(version);
      }
      active = selectSearches(version, maxStamp);
    }
  }

  /** Returns the searches that need {@code version}, whose events are up to {@code maxStamp}. */
  private List<? extends EventSearch> selectSearches(long version, long maxStamp) {
    return searches.stream()
        .filter(search ->
            search.failure == null
                && search.searchedVersion < version
                && search.getMinStamp(state) < maxStamp)
        .toList();
  }

  /** {@code errorFactory} gets the search's lowest stamp. */
  private void failSearches(
      long version, long maxStamp, LongFunction<RoostException> errorFactory) {
    selectSearches(version, maxStamp)
        .forEach(search -> search.failure = errorFactory.apply(search.getMinStamp(state)));
  }

  /** Ends a long search now if it would end at collected ids. */
  private void failExpiredSearches(long lastVersion) {
    long keptVersion = UpdateMarker.FIRST_KEPT.readVersion(publisher.metadata, pointer.segment());
    long version = pointer.gaps().getPredecessor(keptVersion);
    if (version > state.baseVersion() && version <= lastVersion) {
      Version expired = readVersion(version);
      if (!expired.record.isSkipped()) {
        failSearches(version, expired.maxStamp, _ -> UpdateIds.createExpiryError(expired.record));
      }
    }
  }

  /** A damaged or collected update fails only the searches that are older than it. */
  private void readUpdates(List<Version> updates, List<? extends EventSearch> active) {
    StoreRetrier retrier = publisher.environment.createRetrier();
    NavigableMap<Integer, RoostException> failures = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        IntStream.range(0, updates.size()).boxed().toList(),
        PARALLELISM,
        index -> {
          Version update = updates.get(index);
          try {
            // Every search that needs an earlier version fails at the later one.
            if (failures.floorKey(index) == null) {
              // No permit is held between attempts, which would stall other segments.
              var _ =
                  retrier.readVerified(() ->
                      callWithPermits(update.idCount, () -> passEvents(update.record, active)));
            }
          } catch (StoreException failure) {
            throw failure;
          } catch (RoostException failure) {
            failures.put(index, failure);
          }
        });
    failures.forEach((index, failure) ->
        failSearches(
            updates.get(index).record.version(), updates.get(index).maxStamp, _ -> failure));
  }

  private Events passEvents(VersionRecord record, List<? extends EventSearch> active) {
    Events events =
        isRecovered(record)
            ? UpdateIds.recoverEvents(publisher.metadata, record)
                .orElseThrow(() -> UpdateIds.createExpiryError(record))
            : UpdateIds.readIds(new MetadataReader(publisher.store), record).getEvents();
    active.stream()
        .filter(search -> search.searchedVersion < record.version())
        .forEach(search -> search.acceptEvents(events));
    return events;
  }

  /** Reads ahead, so a damaged record fails only a search that reaches it. */
  private NavigableMap<Long, Version> readVersions(long startVersion, long lastVersion) {
    NavigableMap<Long, Version> versions = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        pointer.gaps().streamVersions(startVersion, lastVersion).boxed().toList(),
        PARALLELISM,
        version -> versions.put(version, readVersion(version)));
    return versions;
  }

  private Version readVersion(long version) {
    VersionRecord record =
        callWithPermits(
                0,
                () ->
                    MetadataReader.ignoreCorruption(
                        () -> publisher.metadata.readRecordOrLost(pointer, version)))
            .orElseGet(() -> VersionRecord.createLost(pointer.segment(), version));
    long predecessor = pointer.gaps().getPredecessor(version);
    if (record.isSkipped()) {
      return new Version(record, Long.MAX_VALUE, predecessor, 0);
    }
    if (isRecovered(record)) {
      long maxStamp =
          callWithPermits(
                  MAX_ID_COUNT,
                  () -> EventTimeState.readState(publisher.metadata, pointer.gaps(), record))
              .map(EventTimeState::maxStamp)
              .orElse(UNKNOWN_STAMP);
      return new Version(record, maxStamp, predecessor, MAX_ID_COUNT);
    }
    Map<String, String> notes = new HashMap<>(record.notes());
    // The counts of the loads select how a large object is read.
    if (UpdateIds.countIds(record) < UpdateIds.MIN_LARGE_ID_COUNT) {
      notes.remove(CombinedLoads.NOTE);
    }
    return new Version(
        new VersionRecord(
            record.segment(),
            version,
            record.data(),
            record.loadId(),
            record.publishedAt(),
            "",
            notes),
        EventTimeState.parseNote(record).map(EventTimeState::maxStamp).orElse(UNKNOWN_STAMP),
        // A repair that selected an earlier object has declared the versions after it lost.
        record.isRepair()
            ? pointer.gaps().roundDown(VersionKind.findRollbackTarget(record).orElse(predecessor))
            : predecessor,
        UpdateIds.countIds(record));
  }

  /** Returns whether only the object of the version is known. */
  private static boolean isRecovered(VersionRecord record) {
    return record.isReconstructed() && !record.isLost();
  }

  private <T> T callWithPermits(long idCount, Supplier<T> read) {
    // The small reads of one pass take at most half of the permits.
    int permitCount = Math.clamp(idCount, MAX_ID_COUNT / (2 * PARALLELISM), MAX_ID_COUNT);
    permits.acquireUninterruptibly(permitCount);
    try {
      return read.get();
    } finally {
      permits.release(permitCount);
    }
  }

  private RoostException createLostRecordError(long version, long stamp) {
    return Arguments.createError(
        "as_of%s is older than the kept updates of %s: the record of version %d is lost"
            .formatted(stamp == 0 ? "" : " " + Events.getTime(stamp), pointer.segment(), version));
  }
}
