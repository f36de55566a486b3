package io.roost.storage.metadata;

import io.roost.storage.store.WriteCondition;
import org.jspecify.annotations.Nullable;

/**
 * A pointer as it was read from or written to the store.
 *
 * @param etag the stored object's ETag, or null if the segment has no pointer yet
 */
public record StoredPointer(Pointer pointer, @Nullable String etag) {
  public boolean isMissing() {
    return etag == null;
  }

  /** Fails with {@code segment_not_found} unless there is a version, which may be a tombstone. */
  public Pointer getPublishedPointer() {
    if (pointer.getVersion() == 0) {
      throw MetadataReader.createNotFoundError(pointer.segment());
    }
    return pointer;
  }

  /** Returns the condition under which a write replaces exactly this state. */
  public WriteCondition getWriteCondition() {
    return etag == null ? WriteCondition.IF_ABSENT : WriteCondition.ifMatch(etag);
  }

  /** Returns what the catalog should hold. Version 0 means that nothing was ever published. */
  public CatalogEntry toCatalogEntry() {
    return new CatalogEntry(
        pointer.segment(),
        pointer.getVersion(),
        pointer.getData(),
        etag == null ? 0 : CatalogEntry.hashEtag(etag));
  }
}
