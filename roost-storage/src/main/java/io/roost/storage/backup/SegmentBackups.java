package io.roost.storage.backup;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.admin.BackupSource;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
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
  public boolean restoreHistory(ObjectStore store, CatalogEntry announced) {
    var metadata =
        new MetadataReader(new UnreadableKeyStore(store, environment), environment.createRetrier());
    Optional<StoredPointer> stored =
        MetadataReader.ignoreCorruption(() -> metadata.readPointer(segment));
    if (stored.filter(found -> found.pointer().getVersion() == 0).isPresent()
        && !announced.isUnknown()
        && announced.version() == 0
        && wasOmitted(store, metadata)) {
      return restoreOmittedSegment(store, stored.get());
    }
    Pointer pointer =
        stored
            .filter(found -> !found.isMissing())
            .map(StoredPointer::pointer)
            .orElseGet(() ->
                MetadataReader.ignoreCorruption(() -> metadata.findSettings(segment))
                    .flatMap(Function.identity())
                    .map(settings -> new Pointer(settings, List.of()))
                    .orElseGet(() -> Pointer.createInitial(segment)));
    return new HistoryRestorer(store, metadata, pointer, announced).restoreKeys();
  }

  /**
   * Returns whether the latest copy precedes the store's restore, whose version floor keeps the
   * numbers that followed it from being used again. An interrupted repair leaves records of it.
   */
  private boolean wasOmitted(ObjectStore store, MetadataReader metadata) {
    long version = copies.isEmpty() ? 0 : copies.getFirst().version();
    return version > 0
        && version < new RestoreGuard(store, environment.createRetrier()).readVersionFloor()
        && metadata.listArchivedVersions(segment).higher(version) == null;
  }

  private boolean restoreOmittedSegment(ObjectStore store, StoredPointer stored) {
    if (!stored.isMissing()) {
      throw new RoostException(
          ErrorCode.CONFLICT,
          "the restore omitted %s, which has had a cancellation, refusal or policy change since; delete %s and %s, repair it again, and then repeat those"
              .formatted(segment, Pointer.getKey(segment), PointerSettings.getKey(segment)));
    }
    var _ =
        new SegmentRestorer(store, location, environment, new TransferProgress())
            .restoreSegment(copies.getFirst());
    return true;
  }

  private final class HistoryRestorer {
    private final ObjectStore store;
    private final MetadataReader metadata;

    /** It may be an old copy, or have no history in place of a lost one. */
    private final Pointer pointer;

    private final CatalogEntry announced;
    private final NavigableSet<Long> archivedVersions;
    private final Set<Blob> visitedPacks = new HashSet<>();
    private final AtomicBoolean hasWritten = new AtomicBoolean();
    private long keptVersion;

    HistoryRestorer(
        ObjectStore store, MetadataReader metadata, Pointer pointer, CatalogEntry announced) {
      this.announced = announced;
      this.archivedVersions = metadata.listArchivedVersions(segment);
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
      long sharedVersion = findSharedVersion(tail.decodePointer(segment).history());
      if (sharedVersion == 0) {
        return;
      }
      Consumer<Pack> restorer = pack -> restorePack(pack, sharedVersion);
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

    /**
     * Returns the last version of {@code copied} that the store has too, or 0. A version without a
     * record in the store counts if it follows a shared one, and the store continued it.
     */
    private long findSharedVersion(List<VersionRecord> copied) {
      long sharedVersion = 0;
      boolean isPredecessorShared = false;
      for (VersionRecord record : copied) {
        Optional<VersionRecord> stored = findStoredRecord(record.version());
        isPredecessorShared =
            !record.isReconstructed()
                && (stored.isPresent()
                    ? record.matchesVersion(stored.get())
                    : isPredecessorShared && isContinued(record.version()));
        if (isPredecessorShared) {
          sharedVersion = record.version();
        }
      }
      return sharedVersion;
    }

    /** Omits a lost record, unless its number was skipped. */
    private Optional<VersionRecord> findStoredRecord(long version) {
      if (pointer.gaps().containsVersion(version)) {
        return Optional.of(VersionRecord.createSkipped(segment, version));
      }
      return pointer
          .findRecord(version)
          .or(() ->
              MetadataReader.ignoreCorruption(() -> metadata.findArchivedRecord(segment, version))
                  .flatMap(Function.identity()))
          .filter(record -> !record.isLost() || record.isSkipped())
          .or(() ->
              !announced.isUnknown() && announced.version() == version
                  ? Optional.of(VersionRecord.createRecovered(announced))
                  : Optional.empty());
    }

    /** Returns whether the store used {@code version} or a later number, without a gap between. */
    private boolean isContinued(long version) {
      long start = VersionGaps.getContiguousStart(version);
      return Stream.concat(
              Stream.ofNullable(archivedVersions.ceiling(version)),
              Stream.of(pointer.getVersion(), announced.isUnknown() ? 0 : announced.version()))
          .anyMatch(used -> used >= version && VersionGaps.getContiguousStart(used) == start);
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

    /** A rebuild of the catalog reconstructs the missing records of a damaged pointer. */
    private boolean isReplaceableRecord(Pack.Entry stored, Pack.Entry copied) {
      if (!stored.isSubstitute() || copied.isSubstitute()) {
        return false;
      }
      VersionRecord record = VersionRecord.decode(stored.key(), stored.content());
      return record.version() > pointer.getVersion() && !record.isSkipped();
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
              .filter(content -> !isReplaceableRecord(new Pack.Entry(key, "", content), entry))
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
