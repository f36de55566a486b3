package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.placement.PartitionScheme;

/** One immutable version of a segment: all that a reader needs to fetch and verify its object. */
public record SegmentVersion(
    String segment, long version, long epoch, long nonce, ObjectDescriptor object) {
  public String getObjectKey() {
    return new ObjectKey(segment, version, epoch, nonce).format();
  }

  /** Returns the version's {@link PartitionScheme} layout. */
  public int chooseLayout() {
    return PartitionScheme.chooseLayout(object.length(), object.firstKey(), object.lastKey());
  }
}
