package io.roost.storage.admin;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.BufferLimiter;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.AbortFilter;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the faults of those keys of one segment's history that no other key can rebuild: update
 * ids, and the kinds that are found {@linkplain HistoryKeyKind.Lookup#BY_LISTING by listing}.
 * Thread-safe.
 */
final class PrimaryKeyAudit {
  /** Update ids have a {@code version}, and listed keys an {@code etag}. */
  private record Fault(String description, long version, String etag) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final BufferLimiter buffers;
  private final MetadataReader metadata;
  private final String segment;
  private final long keptVersion;
  private final NavigableMap<String, Fault> faultsByKey = new ConcurrentSkipListMap<>();

  /** Reads the retention marker. */
  PrimaryKeyAudit(
      ObjectStore store, StorageEnvironment environment, BufferLimiter buffers, String segment) {
    this.store = store;
    this.environment = environment;
    this.buffers = buffers;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.segment = segment;
    this.keptVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, segment);
  }

  /** Verifies the update ids of {@code record}, if it should have any. */
  void checkRecord(VersionRecord record) {
    if (record.version() >= keptVersion && UpdateIds.isStoredFor(record)) {
      checkKey(
          UpdateIds.getKey(record),
          record.version(),
          "",
          UpdateIds.estimateBufferBytes(record),
          () -> UpdateIds.readContent(metadata, record));
    }
  }

  /**
   * Verifies the keys that a listing finds, and that {@code aborts}, which was read earlier, has no
   * load without a record. Nothing shows that a start record is missing.
   */
  void checkListedKeys(AbortFilter aborts) {
    List<ObjectSummary> objects =
        HistoryKeyKind.listAuxiliaryObjects(store, environment.createRetrier(), segment).stream()
            .filter(listed -> HistoryKeyKind.of(listed.key()) != HistoryKeyKind.UNKNOWN)
            .toList();
    Map<String, String> abortedIdsByKey = new ConcurrentHashMap<>();
    environment.forEachInParallel(
        objects,
        HistoryAudit.PARALLELISM,
        listed -> {
          String key = listed.key();
          checkKey(
              key,
              0,
              listed.etag(),
              listed.length(),
              () ->
                  metadata
                      .readObject(
                          key,
                          object -> HistoryKeyKind.verifyContent(segment, key, object.content()))
                      .filter(content -> isAbortKey(key) && !HistoryKeyKind.isLoss(key, content))
                      .map(content -> AbortRecord.decode(segment, key, content))
                      .ifPresent(record -> abortedIdsByKey.put(key, record.loadId())));
        });
    Set<String> abortKeys =
        objects.stream()
            .map(ObjectSummary::key)
            .filter(PrimaryKeyAudit::isAbortKey)
            .collect(Collectors.toSet());
    // A record that is corrupt or was declared lost accounts for any one load.
    int missingCount =
        aborts.countOtherLoads(abortedIdsByKey.values())
            - (abortKeys.size() - abortedIdsByKey.size());
    // The missing keys are unknown, so a repair declares the loss under keys that no load id has.
    IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> AbortRecord.getKey(segment, "", "lost " + index))
        .filter(key -> !abortKeys.contains(key))
        .limit(Math.max(0, missingCount))
        .forEach(key ->
            faultsByKey.put(
                key,
                new Fault(
                    "the record of a refused or cancelled load is missing, so a repeat of that load could commit",
                    0,
                    "")));
  }

  private static boolean isAbortKey(String key) {
    return HistoryKeyKind.of(key) == HistoryKeyKind.ABORT;
  }

  Collection<String> describeFaults() {
    return faultsByKey.values().stream().map(Fault::description).toList();
  }

  /**
   * Raises a damaged retention marker over the ids that collectors erased, and declares the other
   * keys lost. Returns those. It writes nothing if update ids are corrupt, since no other key has
   * what remains of them.
   */
  List<String> repairFaults() {
    if (faultsByKey.isEmpty()) {
      return List.of();
    }
    long undeletedVersion = UpdateMarker.FIRST_UNDELETED.readVersion(metadata, segment);
    long markerVersion = 0;
    SortedMap<String, WriteCondition> losses = new TreeMap<>();
    for (var entry : faultsByKey.entrySet()) {
      String key = entry.getKey();
      Fault fault = entry.getValue();
      HistoryKeyKind kind = HistoryKeyKind.of(key);
      if (kind == HistoryKeyKind.RETENTION_MARKER) {
        markerVersion = Math.max(markerVersion, 2); // No lower marker is ever written.
      } else if (kind != HistoryKeyKind.UPDATE_IDS) {
        losses.put(
            key,
            fault.etag().isEmpty()
                ? WriteCondition.IF_ABSENT
                : WriteCondition.ifMatch(fault.etag()));
      } else if (fault.version() < undeletedVersion) {
        markerVersion = Math.max(markerVersion, fault.version() + 1);
      } else if (store.findObject(key, environment.createRetrier()).isEmpty()) {
        losses.put(key, WriteCondition.IF_ABSENT);
      } else {
        throw new RoostException(
            ErrorCode.CORRUPT_DATA,
            "%s; restore it with --from and a backup, or delete the key and repair again, after which loads that start or are dated before version %d are refused"
                .formatted(fault.description(), fault.version()));
      }
    }
    UpdateMarker.FIRST_KEPT.raiseVersion(store, environment, segment, markerVersion);
    environment.forEachInParallel(
        losses.entrySet(),
        HistoryAudit.PARALLELISM,
        loss ->
            store.tryPut(
                loss.getKey(),
                HistoryKeyKind.encodeLoss(loss.getKey()),
                loss.getValue(),
                environment.createRetrier()));
    return List.copyOf(losses.keySet());
  }

  private void checkKey(String key, long version, String etag, long bufferBytes, Runnable read) {
    try {
      buffers.runTask(bufferBytes, read);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      faultsByKey.put(key, new Fault(String.valueOf(failure.getMessage()), version, etag));
    }
  }
}
