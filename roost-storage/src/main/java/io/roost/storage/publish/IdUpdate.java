package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.storage.ObjectUploader;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.UpdateIds;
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
 * @param summary the cardinality of both, and 8 bits of their checksums, for permanent records. A
 *     list that is too long for {@link UpdateIds} has its whole checksum.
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

  /**
   * 2^24 ids share each value, in every record, so no number of records identifies one. After the
   * ids are erased, these bits still detect 255 of 256 reuses of a load id.
   */
  private static final int SHORT_CHECKSUM_MASK = 0xFF;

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

  public static IdUpdate of(Events events) {
    SegmentObject added = selectIds(events, true);
    SegmentObject removed = selectIds(events, false);
    StringJoiner summary = new StringJoiner(" ");
    if (added.getCardinality() > 0 || removed.getCardinality() == 0) {
      summary.add(summarizeList("+", added));
    }
    if (removed.getCardinality() > 0) {
      summary.add(summarizeList("-", removed));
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

  /**
   * Returns the summary that releases up to 0.6.0 stored. It identifies the ids: never store it.
   */
  String formatChecksumSummary() {
    StringJoiner result = new StringJoiner(" ");
    for (String sign : List.of("+", "-")) {
      SegmentObject ids = sign.equals("+") ? added : removed;
      if (summary.contains(sign)) {
        int checksum =
            events == null ? ids.getDescriptor().directoryChecksum() : events.computeChecksum();
        result.add(formatList(sign, ids, checksum));
      }
    }
    return result.toString();
  }

  /** Describes the update for a permanent refusal: by its summary and its times. */
  String describeContent() {
    return events == null
        ? summary
        : summary + " times=" + Arrays.hashCode(events.streamStamps().sorted().toArray());
  }

  private static SegmentObject summarizeIds(
      @Nullable IdSet ids, String sign, StringJoiner summary) {
    if (ids == null) {
      return NO_IDS;
    }
    SegmentObject object = encodeIds(ids);
    summary.add(summarizeList(sign, object));
    return object;
  }

  private static String summarizeList(String sign, SegmentObject ids) {
    int mask = ids.getCardinality() <= UpdateIds.MAX_ID_COUNT ? SHORT_CHECKSUM_MASK : -1;
    return formatList(sign, ids, ids.getDescriptor().directoryChecksum() & mask);
  }

  private static String formatList(String sign, SegmentObject ids, int checksum) {
    return sign + ids.getCardinality() + ":" + HexFormat.of().toHexDigits(checksum);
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
