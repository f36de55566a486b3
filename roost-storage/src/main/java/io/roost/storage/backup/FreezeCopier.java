package io.roost.storage.backup;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionKind;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Adds the freezes that were acknowledged while a backup copied its segments. Such a freeze may
 * have read an operand before the version that the backup holds, so no replay could compute it
 * again.
 */
final class FreezeCopier {
  /** A pass may copy an operand of the next pass's freezes, and freezes may never pause. */
  private static final int MAX_PASS_COUNT = 4;

  private final MetadataReader metadata;
  private final StorageEnvironment environment;
  private final SegmentCopier copier;
  private final Semaphore scanPermits = HistoryLinks.createScanPermits();

  FreezeCopier(MetadataReader metadata, StorageEnvironment environment, SegmentCopier copier) {
    this.metadata = metadata;
    this.environment = environment;
    this.copier = copier;
  }

  /**
   * Puts a new copy in the thread-safe {@code copies} for each segment that was frozen after its
   * copy. New damage leaves the earlier copy, which is complete as of the backup's start.
   */
  void copyLaterFreezes(
      CatalogTable catalog, Map<String, SegmentCopy> copies, Set<String> damagedSegments) {
    var hasCopied = new AtomicBoolean(true);
    for (int passCount = 0;
        passCount < MAX_PASS_COUNT
            && hasCopied.getAndSet(false)
            && catalog.refreshEntries().isPresent();
        passCount++) {
      environment.forEachInParallel(
          catalog.getEntries().values().stream()
              .filter(entry -> !damagedSegments.contains(entry.segment()))
              .filter(entry -> entry.version() > getCopiedVersion(copies, entry))
              .toList(),
          Backup.PARALLELISM,
          entry ->
              MetadataReader.ignoreCorruption(() -> copyIfFrozen(entry, copies))
                  .flatMap(copy -> copy)
                  .ifPresent(copy -> {
                    copies.put(entry.segment(), copy);
                    hasCopied.set(true);
                  }));
    }
  }

  private Optional<SegmentCopy> copyIfFrozen(CatalogEntry entry, Map<String, SegmentCopy> copies) {
    return new HistoryLinks(metadata, environment, scanPermits)
        .findLatest(
            metadata.readPointer(entry.segment()).pointer(),
            getCopiedVersion(copies, entry),
            VersionKind.OVERWRITE)
        .filter(record -> record.notes().containsKey(VersionKind.SOURCE_VERSIONS_NOTE))
        .flatMap(_ -> copier.copySegment(entry, Optional.ofNullable(copies.get(entry.segment()))));
  }

  private static long getCopiedVersion(Map<String, SegmentCopy> copies, CatalogEntry entry) {
    SegmentCopy copy = copies.get(entry.segment());
    return copy == null ? 0 : copy.version();
  }
}
