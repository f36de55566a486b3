package io.roost.storage.publish;

import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Brings the look-ups of a batch's load ids up to one verified pointer. Blocking.
 *
 * <p>It runs under the {@link TicketLock}, so its reads must not grow with an update's age. Recent
 * updates share one scan of the latest records, and any other is looked up in the index again.
 */
final class LookupRefresher {
  private static final int MAX_SCANNED_VERSION_COUNT =
      4 * SegmentPublisher.HISTORY_READ_PARALLELISM;

  private final SegmentPublisher publisher;
  private final Pointer pointer;

  LookupRefresher(SegmentPublisher publisher, Pointer pointer) {
    this.publisher = publisher;
    this.pointer = pointer;
  }

  void refreshLookups(List<PendingUpdate> pending) {
    // A generated load id can win only in its own batch.
    List<PendingUpdate> named =
        pending.stream().filter(update -> update.options.loadId() != null).toList();
    Map<Long, VersionRecord> records = readRecords(named.stream().filter(this::isRecent).toList());
    Map<String, VersionRecord> winners = new HashMap<>();
    long rollbackVersion = 0;
    for (VersionRecord record : records.values()) {
      winners.putIfAbsent(record.loadId(), record);
      CombinedLoads.listLoadIds(record).forEach(loadId -> winners.putIfAbsent(loadId, record));
      if (VersionKind.ROLLBACK.matchesRecord(record)) {
        rollbackVersion = record.version();
      }
    }
    long lastUnreadVersion = pointer.getVersion();
    while (records.containsKey(lastUnreadVersion)) {
      lastUnreadVersion--;
    }
    List<PendingUpdate> unresolved = new ArrayList<>();
    for (PendingUpdate update : named) {
      VersionRecord winner = winners.get(update.lookup.storedId());
      if (update.searchedVersion <= lastUnreadVersion
          || (update.searchedVersion <= rollbackVersion && update.lookup.hasWon())
          || (winner == null
              ? update.lookup.committed() != null
              : update.lookup.isTakenIn(winner))) {
        unresolved.add(update);
      } else {
        update.lookup = update.lookup.withCommitted(winner);
      }
    }
    publisher.environment.forEachInParallel(
        unresolved,
        SegmentPublisher.HISTORY_READ_PARALLELISM,
        update -> update.lookup = publisher.lookUpLoad(pointer, update.lookup.name()));
    pending.forEach(update -> update.searchedVersion = pointer.getVersion());
  }

  private boolean isRecent(PendingUpdate update) {
    return pointer.getVersion() - update.searchedVersion < MAX_SCANNED_VERSION_COUNT;
  }

  /**
   * Returns the intact records by version. They include each searched version, because the pointer
   * that showed it may not have been verified.
   */
  private Map<Long, VersionRecord> readRecords(List<PendingUpdate> updates) {
    long firstVersion =
        updates.stream()
            .mapToLong(update -> update.searchedVersion)
            .reduce(pointer.getVersion(), Math::min);
    Map<Long, VersionRecord> records = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        LongStream.concat(
                LongStream.rangeClosed(firstVersion, pointer.getVersion()),
                updates.stream()
                    .flatMap(update -> Stream.ofNullable(update.lookup.committed()))
                    .mapToLong(VersionRecord::version))
            .filter(version -> version >= 1 && version <= pointer.getVersion())
            .distinct()
            .boxed()
            .toList(),
        SegmentPublisher.HISTORY_READ_PARALLELISM,
        version ->
            MetadataReader.ignoreCorruption(
                    () -> publisher.metadata.readRecordOrLost(pointer, version))
                .ifPresent(record -> records.put(version, record)));
    return records;
  }
}
