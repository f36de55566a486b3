package io.roost.storage.backup;

import io.roost.storage.RestoreGuard;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The store from which a backup was taken. Its URL does not identify it, since every server can
 * have a bucket of that name.
 *
 * @param address the endpoint and the URL, or empty in a backup of release 0.6.0
 * @param originId {@link RestoreGuard#readOriginId}, which a snapshot of the disks shares, and
 *     which changes if its key is lost or the store is restored
 */
record SourceStore(String address, String originId) {
  static final SourceStore UNKNOWN = new SourceStore("", "");

  static SourceStore of(ObjectStore store, RestoreGuard guard) {
    return new SourceStore(
        store.getUrl() + (store.getEndpoint().isEmpty() ? "" : " at " + store.getEndpoint()),
        guard.readOriginId());
  }

  /**
   * Returns whether this store, which {@code metadata} reads, is that of {@code manifest}: it has
   * the same address, and the same origin or a continuation of its history. No read can tell a
   * second endpoint of that store from a snapshot that has taken other loads.
   */
  boolean matchesBackup(Manifest manifest, BackupLocation location, MetadataReader metadata) {
    SourceStore recorded = manifest.source();
    if (!recorded.equals(UNKNOWN) && !address.equals(recorded.address)) {
      return false;
    }
    if (!originId.isEmpty() && originId.equals(recorded.originId)) {
      return true;
    }
    Set<String> segments = metadata.listPointerEtags().keySet();
    List<SegmentCopy> published =
        manifest.segments().stream().filter(copy -> copy.version() > 0).toList();
    return published.isEmpty()
        || published.stream()
            .filter(copy -> segments.contains(copy.segment()))
            .anyMatch(copy ->
                // Damage on either side is no evidence of another store.
                MetadataReader.ignoreCorruption(() -> sharesRecord(copy, location, metadata))
                    .orElse(true));
  }

  /** Compares the copy's oldest records, which a restore to an earlier state has too. */
  private static boolean sharesRecord(
      SegmentCopy copy, BackupLocation location, MetadataReader metadata) {
    Pointer pointer = metadata.readPointer(copy.segment()).pointer();
    var isShared = new AtomicBoolean();
    location.visitPack(
        copy.versionPacks().isEmpty() ? copy.tailPack() : copy.versionPacks().getFirst(),
        pack ->
            isShared.set(
                pack.listHistoryEntries(HistoryKeyKind.Lookup.BY_VERSION).stream()
                    .filter(entry -> HistoryKeyKind.of(entry.key()) == HistoryKeyKind.RECORD)
                    .map(entry -> VersionRecord.decode(entry.key(), entry.content()))
                    .filter(record -> record.version() <= pointer.getVersion())
                    .filter(record -> !record.isReconstructed())
                    .anyMatch(record ->
                        record.matchesVersion(
                            metadata.readRecordOrLost(pointer, record.version())))));
    return isShared.get();
  }
}
