package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.Partitioning;
import java.util.HexFormat;

/** One immutable version of a segment: all that a reader needs to fetch and verify its object. */
public record SegmentVersion(
    String segment, long version, long epoch, long nonce, ObjectDescriptor object) {
  /** Returns the object's key. The hash prefix spreads segments over the store's partitions. */
  public String getObjectKey() {
    HexFormat hex = HexFormat.of();
    String prefix = hex.toHexDigits((byte) ((segment.hashCode() * 0x9E3779B9) >>> 24));
    return "data/"
        + prefix
        + "/"
        + segment
        + "/"
        + version
        + "-"
        + epoch
        + "-"
        + hex.toHexDigits(nonce);
  }

  /** Returns the version's {@link Partitioning} layout. */
  public int getLayout() {
    return Partitioning.chooseLayout(object.length(), object.firstKey(), object.lastKey());
  }
}
