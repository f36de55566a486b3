package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.storage.ObjectUploader;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ids to add to a base version, and ids to remove from it afterwards.
 *
 * @param summary the cardinality and root checksum of both, which identify a repeat on any base
 * @param events the same ids with their times, or null for an update without
 * @param loads those of which this is the sum, for the history
 */
public record IdUpdate(
    SegmentObject added,
    SegmentObject removed,
    String summary,
    @Nullable Events events,
    List<UpdateIds.Load> loads) {
  private static final SegmentObject NO_IDS = SegmentObject.encode(IdSet.of());

  /** Copies the ids. Null means that the load has no such input. */
  public static IdUpdate of(@Nullable IdSet added, @Nullable IdSet removed) {
    StringJoiner summary = new StringJoiner(" ");
    SegmentObject addedObject = summarizeIds(added, "+", summary);
    SegmentObject removedObject = summarizeIds(removed, "-", summary);
    return new IdUpdate(addedObject, removedObject, summary.toString(), null, List.of());
  }

  /** Returns the events at {@code time}. An id that is in both sets is added. */
  public static IdUpdate of(@Nullable IdSet added, @Nullable IdSet removed, Instant time) {
    IdUpdate update = of(added, removed);
    Arguments.checkRange(
        "the number of ids of an update with as_of",
        update.getIdCount(),
        0,
        UpdateIds.MAX_ID_COUNT);
    int[] addedIds = UpdateIds.listIds(update.added);
    int[] ids =
        IntStream.concat(Arrays.stream(addedIds), Arrays.stream(UpdateIds.listIds(update.removed)))
            .toArray();
    long[] stamps = new long[ids.length];
    Arrays.fill(stamps, Events.createStamp(time, false));
    Arrays.fill(stamps, 0, addedIds.length, Events.createStamp(time, true));
    return of(Events.of(ids, stamps));
  }

  /** Both checksums of the summary cover all {@code events}, with their times. */
  public static IdUpdate of(Events events) {
    SegmentObject added = selectIds(events, true);
    SegmentObject removed = selectIds(events, false);
    String checksum = ":" + HexFormat.of().toHexDigits(events.computeChecksum());
    StringJoiner summary = new StringJoiner(" ");
    if (added.getCardinality() > 0 || removed.getCardinality() == 0) {
      summary.add("+" + added.getCardinality() + checksum);
    }
    if (removed.getCardinality() > 0) {
      summary.add("-" + removed.getCardinality() + checksum);
    }
    return new IdUpdate(added, removed, summary.toString(), events, List.of());
  }

  private static SegmentObject selectIds(Events events, boolean isAddition) {
    int[] ids =
        events.selectStamps(stamp -> Events.isAddition(stamp) == isAddition).streamIds().toArray();
    return ids.length == 0 ? NO_IDS : encodeIds(IdSet.of(ids));
  }

  IdUpdate withLoads(List<UpdateIds.Load> value) {
    return new IdUpdate(added, removed, summary, events, value);
  }

  UpdateIds listIds() {
    return UpdateIds.of(added, removed, events, loads);
  }

  /** Returns the stamp of the latest event, or null for an update without event times. */
  @Nullable Long findMaxStamp() {
    return events == null ? null : events.streamStamps().max().orElse(0);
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
