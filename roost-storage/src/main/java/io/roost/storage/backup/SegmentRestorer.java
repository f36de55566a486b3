package io.roost.storage.backup;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.LoadKeyRange;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Writes segments of a backup to a store that is being restored. Blocking and thread-safe.
 *
 * <p>Invariant: a segment's pointer is written last, and every key that a publisher can change is
 * written only if it is absent. So a stalled second run harms no store that has come into use.
 */
final class SegmentRestorer {
  private static final int PARALLELISM = 128;

  private final ObjectStore store;
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final TransferProgress progress;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;
  private final ObjectCopier objectCopier;
  private final Semaphore scanPermits = HistoryLinks.createScanPermits();

  SegmentRestorer(
      ObjectStore store,
      BackupLocation location,
      StorageEnvironment environment,
      TransferProgress progress) {
    this.store = store;
    this.location = location;
    this.environment = environment;
    this.progress = progress;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
    this.objectCopier = new ObjectCopier(environment, location.getBuffers());
  }

  /** Returns the pointer that an interrupted run has restored. */
  StoredPointer readFinishedSegment(SegmentCopy copy) {
    // Damage of the backup since then does not affect the segment.
    return MetadataReader.ignoreCorruption(() -> location.readTail(copy))
        .map(tail -> readRestoredPointer(tail.decodePointer(copy.segment())))
        .orElseGet(() -> metadata.readPointer(copy.segment()));
  }

  /** Returns the restored pointer. */
  StoredPointer restoreSegment(SegmentCopy copy) {
    Pack tail = location.readTail(copy);
    Pointer pointer = tail.decodePointer(copy.segment());
    // Nothing is written of a segment that is damaged in the backup, so it can be created again.
    location.verifyPacks(copy.listFullPacks());
    restoreObject(copy, pointer);
    restoreHistory(copy, tail, pointer);
    try {
      return new StoredPointer(
          pointer,
          retrier.call(() ->
              store.put(
                  Pointer.getKey(copy.segment()),
                  tail.entries().getLast().content(),
                  WriteCondition.IF_ABSENT)));
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      return readRestoredPointer(pointer);
    }
  }

  private StoredPointer readRestoredPointer(Pointer expected) {
    StoredPointer stored = metadata.readPointer(expected.segment());
    if (!stored.pointer().equals(expected)) {
      if (new RestoreGuard(store, retrier).findRunningRestore().isEmpty()) {
        throw new RoostException(
            ErrorCode.CONFLICT,
            "another run has finished this restore, and %s is in use".formatted(store.getUrl()));
      }
      throw new RoostException(
          ErrorCode.CONFLICT,
          "another process wrote %s during the restore; restore to another empty prefix"
              .formatted(Pointer.getKey(expected.segment())));
    }
    return stored;
  }

  private void restoreObject(SegmentCopy copy, Pointer pointer) {
    SegmentVersion data = pointer.getData();
    if (data != null) {
      ObjectStore source = location.createObjectView(requireNonNull(copy.object()));
      objectCopier.copyObject(source, data, store, data.getObjectKey());
      progress.writtenBytes.addAndGet(data.object().length());
    }
  }

  private void restoreHistory(SegmentCopy copy, Pack tail, Pointer pointer) {
    var hasCombinedLoads = new AtomicBoolean();
    var keptVersion = new AtomicLong(1);
    Consumer<Pack> restorer =
        pack -> {
          if (restoreEntries(dropErasedIds(copy.segment(), pack, keptVersion), pointer)) {
            hasCombinedLoads.set(true);
          }
        };
    // Newest first, because the first write of an auxiliary key wins.
    restorer.accept(tail);
    copy.listFullPacks().reversed().forEach(blob -> location.visitPack(blob, restorer));
    for (VersionGaps.Range gap : pointer.gaps().ranges()) {
      if (gap.lastVersion() < pointer.getVersion()) {
        VersionRecord skipped = VersionRecord.createSkipped(copy.segment(), gap.firstVersion());
        createObject(skipped.getKey(), skipped.encode());
      }
    }
    new EvidenceWriter(store, environment).recordRestoredPointer(pointer);
    if (hasCombinedLoads.get()) {
      restoreLoadIndex(pointer);
    }
  }

  /**
   * Returns the history entries of {@code pack}, without the update ids that the store had erased.
   * Their marker is in this pack, or has raised {@code keptVersion} from a newer one.
   */
  private static List<Pack.Entry> dropErasedIds(String segment, Pack pack, AtomicLong keptVersion) {
    List<Pack.Entry> entries = pack.listHistoryEntries();
    String markerKey = UpdateMarker.FIRST_KEPT.getKey(segment);
    entries.stream()
        .filter(entry -> entry.key().equals(markerKey))
        .flatMap(entry ->
            MetadataReader.ignoreCorruption(
                () -> UpdateMarker.decodeVersion(markerKey, entry.content()))
                .stream())
        .forEach(version -> keptVersion.accumulateAndGet(version, Math::max));
    return entries.stream()
        .filter(entry ->
            HistoryKeyKind.of(entry.key()) != HistoryKeyKind.UPDATE_IDS
                || UpdateIds.parseVersion(entry.key()).orElse(Long.MAX_VALUE) >= keptVersion.get())
        .toList();
  }

  /** Writes {@code entries} and their load keys. Returns whether a record has combined loads. */
  private boolean restoreEntries(List<Pack.Entry> entries, Pointer pointer) {
    Map<String, byte[]> objects = new LinkedHashMap<>();
    boolean hasCombinedLoads = false;
    for (Pack.Entry entry : entries) {
      objects.put(entry.key(), entry.content());
      if (HistoryKeyKind.of(entry.key()) == HistoryKeyKind.RECORD) {
        VersionRecord record = VersionRecord.decode(entry.key(), entry.content());
        if (!record.isReconstructed() && pointer.findRecord(record.version()).isEmpty()) {
          objects.put(VersionRecord.getLoadKey(record.segment(), record.loadId()), entry.content());
        }
        for (VersionRecord load : CombinedLoads.splitRecord(record)) {
          objects.put(VersionRecord.getAdditionKey(load.segment(), load.loadId()), load.encode());
          hasCombinedLoads = true;
        }
      }
    }
    environment.forEachInParallel(
        objects.entrySet(),
        PARALLELISM,
        object -> createObject(object.getKey(), object.getValue()));
    return hasCombinedLoads;
  }

  /** Builds the blocks now, for which the segment's first addition would otherwise wait. */
  private void restoreLoadIndex(Pointer pointer) {
    String segment = pointer.segment();
    String rangeKey = LoadKeyRange.getKey(segment);
    createObject(rangeKey, new LoadKeyRange(0, pointer.getVersion()).encode(rangeKey));
    var index =
        new LoadIndex(
            store, environment, new HistoryLinks(metadata, environment, scanPermits), segment);
    index.createMarker();
    var _ = index.listDamage(pointer);
    index.saveBlocks();
  }

  private void createObject(String key, byte[] content) {
    var _ = store.tryPut(key, content, WriteCondition.IF_ABSENT, retrier);
    progress.writtenBytes.addAndGet(content.length);
  }
}
