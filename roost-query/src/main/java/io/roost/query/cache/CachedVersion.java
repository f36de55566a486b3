package io.roost.query.cache;

import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import org.jspecify.annotations.Nullable;

/** The cache's record of one segment version. Only the cache thread changes it. */
final class CachedVersion {
  /** This object, its table's headers, its {@link SegmentVersion}, the name and the map entry. */
  private static final int FIXED_HEAP_BYTES = 360;

  final SegmentVersion version;
  private final int layout;

  volatile PageTable table;

  /** The next older cached version of the same segment. */
  volatile @Nullable CachedVersion older;

  /** The size that {@link VersionIndex} has charged to the metadata budget. */
  long chargedHeapBytes;

  boolean isRemoved;

  CachedVersion(SegmentVersion version, PageTable table) {
    this.version = version;
    this.layout = version.getLayout();
    this.table = table;
  }

  /** Returns whether {@code other}, a version of the same segment, names the same object. */
  boolean matches(SegmentVersion other) {
    return version.version() == other.version() && version.nonce() == other.nonce();
  }

  int getSlot(int key) {
    return Partitioning.getSlot(version.segment(), layout, key << 16);
  }

  long getHeapBytes() {
    return FIXED_HEAP_BYTES + table.getHeapBytes();
  }
}
