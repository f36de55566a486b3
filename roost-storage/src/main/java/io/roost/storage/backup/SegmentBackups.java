package io.roost.storage.backup;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.admin.BackupSource;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The copies of one segment in the complete backups at a location. */
public final class SegmentBackups implements BackupSource {
  private static final int PARALLELISM = 128;

  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final String segment;

  /** Newest first. */
  private final List<SegmentCopy> copies;

  /** Reads the manifests. */
  public SegmentBackups(ObjectStore location, StorageEnvironment environment, String segment) {
    this.location = new BackupLocation(location, environment);
    this.environment = environment;
    this.segment = segment;
    this.copies =
        this.location.listManifests().reversed().stream()
            .flatMap(blob -> new KeptBackups(this.location, List.of(blob)).streamCopies(segment))
            .toList();
  }

  @Override
  public Optional<SegmentObject> loadObject(SegmentVersion data) {
    return copies.stream()
        .flatMap(copy -> Stream.ofNullable(copy.object()))
        .distinct()
        .filter(blob -> blob.equals(Blob.of(data, blob.backupNumber())))
        .map(blob -> new ObjectLoader(location.createObjectView(blob), environment))
        .flatMap(loader -> MetadataReader.ignoreCorruption(() -> loader.loadObject(data)).stream())
        .findFirst();
  }

  @Override
  public boolean restoreHistory(ObjectStore store) {
    var metadata =
        new MetadataReader(new UnreadableKeyStore(store, environment), environment.createRetrier());
    return MetadataReader.ignoreCorruption(() -> metadata.readPointer(segment).pointer())
        .map(pointer -> new HistoryRestorer(store, metadata, pointer).restoreKeys())
        .orElse(false);
  }

  private final class HistoryRestorer {
    private final ObjectStore store;
    private final MetadataReader metadata;
    private final Pointer pointer;
    private final Set<Blob> visitedPacks = new HashSet<>();
    private final AtomicBoolean hasWritten = new AtomicBoolean();
    private long keptVersion;

    HistoryRestorer(ObjectStore store, MetadataReader metadata, Pointer pointer) {
      this.store = store;
      this.metadata = metadata;
      this.pointer = pointer;
      this.keptVersion =
          UpdateMarker.FIRST_KEPT.readVersion(
              new MetadataReader(store, environment.createRetrier()), segment);
    }

    boolean restoreKeys() {
      for (SegmentCopy copy : copies) {
        if (visitedPacks.add(copy.tailPack())) {
          MetadataReader.ignoreCorruption(() -> location.readTail(copy))
              .ifPresent(tail -> restoreCopy(copy, tail));
        }
      }
      return hasWritten.get();
    }

    /**
     * Takes only the versions that the copy shares with the store, which may have been restored.
     */
    private void restoreCopy(SegmentCopy copy, Pack tail) {
      VersionRecord shared =
          tail.decodePointer(segment).history().reversed().stream()
              .filter(this::isStoredRecord)
              .findFirst()
              .orElse(null);
      if (shared == null) {
        return;
      }
      Consumer<Pack> restorer = pack -> restorePack(pack, shared.version());
      // In this order the retention marker precedes the ids that it may forbid.
      restorer.accept(tail);
      for (Blob blob : copy.listFullPacks().reversed()) {
        if (visitedPacks.add(blob)) {
          var _ =
              MetadataReader.ignoreCorruption(() -> {
                location.visitPack(blob, restorer);
                return true;
              });
        }
      }
    }

    private boolean isStoredRecord(VersionRecord record) {
      return !record.isReconstructed()
          && record.version() <= pointer.getVersion()
          && MetadataReader.ignoreCorruption(
                  () -> metadata.readRecordOrLost(pointer, record.version()))
              .filter(record::matchesVersion)
              .isPresent();
    }

    private void restorePack(Pack pack, long sharedVersion) {
      List<Pack.Entry> entries =
          pack.listHistoryEntries().stream()
              .filter(entry ->
                  entry.isIntact(segment) && !HistoryKeyKind.isLoss(entry.key(), entry.content()))
              .toList();
      for (Pack.Entry entry : entries) {
        if (HistoryKeyKind.of(entry.key()) == HistoryKeyKind.RETENTION_MARKER) {
          raiseMarker(
              Math.min(
                  UpdateMarker.decodeVersion(entry.key(), entry.content()), sharedVersion + 1));
        }
      }
      environment.forEachInParallel(
          entries.stream().filter(entry -> isNeeded(entry, sharedVersion)).toList(),
          PARALLELISM,
          this::restoreEntry);
    }

    private void raiseMarker(long version) {
      if (version > keptVersion) {
        UpdateMarker.FIRST_KEPT.raiseVersion(store, environment, segment, version);
        keptVersion = version;
        hasWritten.set(true);
      }
    }

    private boolean isNeeded(Pack.Entry entry, long sharedVersion) {
      String key = entry.key();
      return switch (HistoryKeyKind.of(key)) {
        case RECORD ->
            isShared(VersionRecord.decode(key, entry.content()).version(), sharedVersion);
        case UPDATE_IDS ->
            UpdateIds.parseVersion(key)
                .filter(version -> version >= keptVersion && isShared(version, sharedVersion))
                .isPresent();
        case START -> StartRecord.decodeVersion(key, entry.content()) <= sharedVersion;
        case ABORT -> true;
        case RETENTION_MARKER, LOAD_KEY, COMBINED_LOAD_KEY, LOAD_INDEX, ID_INDEX, UNKNOWN -> false;
      };
    }

    private boolean isShared(long version, long sharedVersion) {
      return version <= sharedVersion && !pointer.gaps().containsVersion(version);
    }

    private void restoreEntry(Pack.Entry entry) {
      String key = entry.key();
      Optional<Optional<byte[]>> stored =
          MetadataReader.ignoreCorruption(() ->
              metadata.readObject(
                  key, object -> HistoryKeyKind.verifyContent(segment, key, object.content())));
      boolean isMissing = stored.isPresent() && stored.get().isEmpty();
      boolean isUsable =
          stored
              .flatMap(content -> content)
              .filter(content -> !HistoryKeyKind.isLoss(key, content))
              .isPresent();
      if (!isUsable
          && store.tryPut(
              key,
              entry.content(),
              isMissing ? WriteCondition.IF_ABSENT : WriteCondition.NONE,
              environment.createRetrier())) {
        hasWritten.set(true);
      }
    }
  }
}
