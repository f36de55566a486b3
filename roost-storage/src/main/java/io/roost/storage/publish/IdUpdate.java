package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectUploader;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Ids to add to a base version, and ids to remove from it afterwards.
 *
 * @param summary the cardinality and root checksum of both, which identify a repeat on any base
 */
public record IdUpdate(SegmentObject added, SegmentObject removed, String summary) {
  private static final SegmentObject NO_IDS = SegmentObject.encode(IdSet.of());

  /** Copies the ids. Null means that the load has no such input. */
  public static IdUpdate of(@Nullable IdSet added, @Nullable IdSet removed) {
    StringJoiner summary = new StringJoiner(" ");
    SegmentObject addedObject = summarizeIds(added, "+", summary);
    SegmentObject removedObject = summarizeIds(removed, "-", summary);
    return new IdUpdate(addedObject, removedObject, summary.toString());
  }

  /** Returns whether the load has an input to remove, even an empty one. */
  boolean hasRemoval() {
    return !removed.equals(NO_IDS);
  }

  long getIdCount() {
    return added.getCardinality() + removed.getCardinality();
  }

  /** Returns whether {@code loadId} made this update in {@code record}. */
  boolean matchesLoad(VersionRecord record, String loadId) {
    return summary.equals(
        record.loadId().equals(loadId)
            ? record.notes().get(VersionKind.UPDATE_NOTE)
            : CombinedLoads.findSummary(record, loadId).orElse(null));
  }

  private static SegmentObject summarizeIds(
      @Nullable IdSet ids, String sign, StringJoiner summary) {
    if (ids == null) {
      return NO_IDS;
    }
    SegmentObject object = encodeIds(ids);
    int checksum = object.getDescriptor().directoryChecksum();
    summary.add(sign + object.getCardinality() + ":" + HexFormat.of().toHexDigits(checksum));
    return object;
  }

  /** Returns {@code ids} in the form that an update holds, which {@link #of} does not copy. */
  public static SegmentObject encodeIds(IdSet ids) {
    if (ids instanceof SegmentObject encoded) {
      return encoded;
    }
    // A growing buffer would need up to three times the object's length.
    ObjectDescriptor object = ObjectUploader.computeDescriptor(ids);
    var output =
        new ByteArrayOutputStream(object.length()) {
          MemorySegment getBuffer() {
            return MemorySegment.ofArray(buf);
          }
        };
    return SegmentObject.parse(ObjectUploader.encodeObject(ids, output), output.getBuffer());
  }
}
