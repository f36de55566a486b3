package io.roost.storage.admin;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.store.ObjectStore;
import java.util.Optional;

/** What a repair can take from the backups of its segment. */
public interface BackupSource {
  BackupSource NONE =
      new BackupSource() {
        @Override
        public Optional<SegmentObject> loadObject(SegmentVersion data) {
          return Optional.empty();
        }

        @Override
        public boolean restoreHistory(ObjectStore store, CatalogEntry announced) {
          return false;
        }
      };

  /** Returns the verified object of {@code data}, or empty if no backup has an intact one. */
  Optional<SegmentObject> loadObject(SegmentVersion data);

  /**
   * Writes the keys of the history that are missing or damaged in {@code store}, or all keys of a
   * segment that a restore omitted. Returns whether there were any.
   *
   * @param announced the catalog's entry, which is unknown without a complete catalog
   */
  boolean restoreHistory(ObjectStore store, CatalogEntry announced);
}
