package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.placement.PartitionScheme;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One immutable version of a segment: all that a reader needs to fetch and verify its object. */
public record SegmentVersion(
    String segment, long version, long epoch, long nonce, ObjectDescriptor object) {
  /**
   * Returns the number and tag of each version by segment name, in the order of {@code versions}.
   */
  public static Map<String, TaggedVersion> mapBySegment(List<SegmentVersion> versions) {
    Map<String, TaggedVersion> versionsBySegment = new LinkedHashMap<>();
    for (SegmentVersion data : versions) {
      versionsBySegment.put(data.segment, new TaggedVersion(data.version, data.nonce));
    }
    return versionsBySegment;
  }

  public String getObjectKey() {
    return new ObjectKey(segment, version, epoch, nonce).format();
  }

  /** Returns the version's {@link PartitionScheme} layout. */
  public int chooseLayout() {
    return PartitionScheme.chooseLayout(object.length(), object.firstKey(), object.lastKey());
  }
}
