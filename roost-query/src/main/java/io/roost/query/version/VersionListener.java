package io.roost.query.version;

import io.roost.storage.metadata.CatalogEntry;

/** Is told when a segment that the reader knew is replaced or deleted. It must not block. */
public interface VersionListener {
  /** Reports the new entry, whose data is null for a deletion. Calls for a segment are ordered. */
  void onSegmentChange(CatalogEntry entry);
}
