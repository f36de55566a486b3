package io.roost.storage.evidence;

import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.metadata.VersionGaps;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the keys of a segment's objects and retention marks prove about versions without a record.
 *
 * @param markedVersion the highest version that a mark shows to have been in the catalog, or 0
 */
public record SegmentListing(List<ObjectKey> objects, long markedVersion) {
  static final SegmentListing EMPTY = new SegmentListing(List.of(), 0);

  public static SegmentListing listSegment(MetadataReader metadata, String segment) {
    List<ObjectKey> objects =
        metadata.listKeys(ObjectKey.getSegmentPrefix(segment), ObjectKey::parse);
    if (objects.isEmpty()) {
      return EMPTY;
    }
    List<RetentionMark> marks =
        metadata.listKeys(RetentionMark.getSegmentPrefix(segment), RetentionMark::parseKey);
    return new SegmentListing(
        objects, marks.stream().mapToLong(RetentionMark::version).max().orElse(0));
  }

  /**
   * Returns whether the object at {@code key} may be an acknowledged version that {@code pointer},
   * as a restored copy, lacks. After a loss of the catalog nothing tells it from an abandoned
   * upload.
   */
  public static boolean mayBeUnrecordedVersion(ObjectKey key, Pointer pointer) {
    return key.version() == pointer.getNextVersion()
        && key.epoch() == pointer.epoch()
        && !pointer.history().isEmpty()
        && pointer.history().getLast().mayHaveUnrecordedSuccessor();
  }

  /** Returns the highest version that was uploaded, whether or not it was committed. */
  private long getUploadedVersion() {
    return objects.stream().mapToLong(ObjectKey::version).max().orElse(0);
  }

  /** Returns the highest version that an object or a mark names, or 0. */
  public long getMaxVersion() {
    return Math.max(getUploadedVersion(), markedVersion);
  }

  public long getMaxEpoch() {
    return objects.stream().mapToLong(ObjectKey::epoch).max().orElse(0);
  }

  /** Returns whether {@code data} names an object that is not listed. */
  public boolean lacksObject(@Nullable SegmentVersion data) {
    return data != null
        && objects.stream().map(ObjectKey::format).noneMatch(data.getObjectKey()::equals);
  }

  /**
   * As below, unless {@code announced}, the entry of a complete catalog, is still that version. Its
   * object was then lost and not collected, since no later version was ever acknowledged.
   */
  public boolean provesReplacement(
      long version, @Nullable SegmentVersion data, VersionGaps gaps, CatalogEntry announced) {
    return provesReplacement(version, Objects.equals(data, announced.data()) ? null : data, gaps);
  }

  /**
   * Returns whether {@code version}, whose object is {@code data}, was replaced. An upload of its
   * successor proves that only if {@code data} has been collected.
   */
  public boolean provesReplacement(long version, @Nullable SegmentVersion data, VersionGaps gaps) {
    return markedVersion > version
        || gaps.roundDown(getUploadedVersion())
            > (lacksObject(data) ? version : gaps.getSuccessor(version));
  }
}
