package io.roost.storage.publish;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads the events that one segment's versions have applied. Blocking and thread-safe.
 *
 * <p>Invariant: an update records each event that nothing superseded, also one that changed no
 * membership. So an id's greatest recorded event decides its membership, unless a replacement is
 * later.
 */
final class EventHistory {
  private static final int PARALLELISM = 128;
  private static final int MAX_WINDOW_LENGTH = 1024;

  private final SegmentPublisher publisher;

  EventHistory(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  Instant getCurrentTime() {
    return Instant.ofEpochMilli(publisher.environment.time().currentTimeMillis());
  }

  EventTimeState getState(Pointer pointer) {
    return EventTimeState.of(pointer, getCurrentTime());
  }

  /**
   * Searches for an update whose events are older than the short history of {@code pointer}, so
   * that its batch need not. The others share their batch's reads.
   */
  void searchIfLate(Pointer pointer, PendingUpdate update) {
    if (pointer.history().stream()
        .limit(1)
        .flatMap(record -> EventTimeState.parseNote(record).stream())
        .anyMatch(oldest -> oldest.maxStamp() > update.getEvents().getMinStamp())) {
      dropSuperseded(pointer, List.of(update.getEvents()));
    }
  }

  /** Drops the events of {@code updates} that the versions up to {@code pointer}'s supersede. */
  void searchUpdates(
      Pointer pointer,
      List<PendingUpdate> updates,
      BiConsumer<PendingUpdate, RoostException> onFailure) {
    try {
      dropSuperseded(pointer, updates.stream().map(PendingUpdate::getEvents).toList());
    } catch (RoostException failure) {
      if (failure instanceof StoreException) {
        throw failure;
      } else if (updates.size() == 1) {
        onFailure.accept(updates.getFirst(), failure);
      } else {
        // A damaged version fails only the updates that are older than it.
        updates.forEach(update -> searchUpdates(pointer, List.of(update), onFailure));
      }
    }
  }

  private void dropSuperseded(Pointer pointer, List<PendingEvents> pending) {
    EventTimeState state = getState(pointer);
    pending.forEach(events -> events.dropDisallowed(state));
    forEachUpdate(
        pointer,
        pending.stream().mapToLong(events -> events.searchedVersion).min().orElse(Long.MAX_VALUE),
        pending.stream().mapToLong(PendingEvents::getMinStamp).min().orElse(Long.MAX_VALUE),
        recorded -> pending.forEach(events -> events.dropSuperseded(recorded)));
    pending.forEach(events -> events.searchedVersion = pointer.getVersion());
  }

  /**
   * Passes the events above {@code stamp} of each version after {@code searchedVersion} to the
   * thread-safe {@code consumer}, in any order. It sends no request if there are none.
   */
  void forEachUpdate(Pointer pointer, long searchedVersion, long stamp, Consumer<Events> consumer) {
    long firstVersion = Math.max(searchedVersion, getState(pointer).baseVersion());
    long version = pointer.getVersion();
    int windowLength = Math.max(1, pointer.history().size());
    for (boolean isComplete = false; !isComplete && version > firstVersion; ) {
      if (windowLength == MAX_WINDOW_LENGTH) {
        checkUpdatesKept(pointer, firstVersion, stamp);
      }
      long windowStart = Math.max(firstVersion, version - windowLength);
      List<VersionRecord> updates = new ArrayList<>();
      for (VersionRecord record : readRecords(pointer, windowStart, version).reversed().values()) {
        if (requireState(record, stamp).maxStamp() <= stamp) {
          isComplete = true;
          break;
        }
        if (VersionKind.hasUpdateSummary(record.notes())) {
          updates.add(record);
        }
      }
      publisher.environment.forEachInParallel(
          updates,
          PARALLELISM,
          record ->
              consumer.accept(
                  UpdateIds.readIds(publisher.metadata, record)
                      .getEvents()
                      .selectStamps(recorded -> recorded > stamp)));
      version = pointer.gaps().roundDown(windowStart);
      windowLength = Math.min(4 * windowLength, MAX_WINDOW_LENGTH);
    }
  }

  /** Fails now if a long search would end at collected ids. */
  private void checkUpdatesKept(Pointer pointer, long searchedVersion, long stamp) {
    long version =
        pointer
            .gaps()
            .getPredecessor(
                UpdateMarker.FIRST_KEPT.readVersion(publisher.metadata, pointer.segment()));
    if (version > searchedVersion && version <= pointer.getVersion()) {
      VersionRecord record = publisher.metadata.readRecordOrLost(pointer, version);
      if (requireState(record, stamp).maxStamp() > stamp) {
        throw UpdateIds.createExpiryError(record);
      }
    }
  }

  /** Reads ahead, so a damaged record fails only a search that reaches it. */
  private NavigableMap<Long, VersionRecord> readRecords(
      Pointer pointer, long startVersion, long lastVersion) {
    NavigableMap<Long, VersionRecord> records = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        pointer.gaps().streamVersions(startVersion, lastVersion).boxed().toList(),
        PARALLELISM,
        version ->
            records.put(
                version,
                MetadataReader.ignoreCorruption(
                        () -> publisher.metadata.readRecordOrLost(pointer, version))
                    .orElseGet(() -> VersionRecord.createLost(pointer.segment(), version))));
    return records;
  }

  private static EventTimeState requireState(VersionRecord record, long stamp) {
    return EventTimeState.parseNote(record)
        .orElseThrow(() ->
            Arguments.createError(
                "as_of %s is older than the kept updates of %s: the record of version %d is lost"
                    .formatted(Events.getTime(stamp), record.segment(), record.version())));
  }
}
