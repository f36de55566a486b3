package io.roost.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import io.roost.protocol.StoreIds;
import io.roost.protocol.WarmStatus;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Appends reply frames to a buffer. Thread-safe; membership replies allocate nothing. */
public final class ReplyWriter {
  private final IntSupplier epoch;
  private final BooleanSupplier isStoreStalled;
  private final boolean writesTags;

  /** Creates a writer whose frames carry the current value of {@code epoch}. */
  public ReplyWriter(IntSupplier epoch) {
    this(epoch, () -> false);
  }

  /** As above. Replies also carry {@code isStoreStalled}. */
  public ReplyWriter(IntSupplier epoch, BooleanSupplier isStoreStalled) {
    this(epoch, isStoreStalled, false);
  }

  private ReplyWriter(IntSupplier epoch, BooleanSupplier isStoreStalled, boolean writesTags) {
    this.isStoreStalled = isStoreStalled;
    this.epoch = epoch;
    this.writesTags = writesTags;
  }

  /** Returns the writer for frames that {@linkplain RequestFrame#requestsTags ask for} ids. */
  public ReplyWriter withTags() {
    return new ReplyWriter(epoch, isStoreStalled, true);
  }

  /** Answers HELLO. {@code storeIds} is empty while the reader has not read them. */
  public void writeHello(ByteBuf output, int requestId, List<String> storeIds) {
    int frameOffset =
        Frames.beginFrame(
            output, FrameType.REPLY, Frames.ACCEPTS_PARTS_FLAG, requestId, epoch.getAsInt());
    // Clients of release b050df6 read only the first list.
    boolean hasNonce = !storeIds.stream().allMatch(StoreIds::isFingerprint);
    for (List<String> ids : List.of(hasNonce ? storeIds : List.<String>of(), storeIds)) {
      output.writeShortLE(ids.size());
      ids.forEach(storeId -> Frames.writeString(output, storeId));
    }
    Frames.endFrame(output, frameOffset);
  }

  /** Answers PING. */
  public void writeEmpty(ByteBuf output, int requestId) {
    Frames.endFrame(output, beginReply(output, requestId));
  }

  /** Tells a caller that asks for it that the reply to {@code request} will follow later. */
  public void writeAcknowledgement(ByteBuf output, RequestFrame request) {
    int flags = Frames.ACKNOWLEDGEMENT_FLAG | getStateFlags();
    Frames.endFrame(
        output, Frames.beginFrame(output, FrameType.REPLY, flags, request.getRequestId(), 0));
  }

  /** Refuses a request. Request id 0 gives the reason for closing the connection. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  public void writeError(ByteBuf output, int requestId, RoostException error) {
    int frameOffset = Frames.beginFrame(output, FrameType.ERROR, 0, requestId, epoch.getAsInt());
    output.writeByte(error.getCode().ordinal()).writeIntLE(error.getRetryAfterMillis());
    Frames.writeString(output, error.getMessage());
    for (var entry : error.getVersions().entrySet()) {
      Frames.writeString(output, entry.getKey());
      output.writeLongLE(entry.getValue());
    }
    Frames.endFrame(output, frameOffset);
  }

  /** Answers MEMBER_LIST. The reply omits the topology if {@code request} names it. */
  public void writeAssignment(ByteBuf output, RequestFrame request, Assignment assignment) {
    int frameOffset = beginReply(output, request.getRequestId());
    AssignmentCodec.writeAssignment(
        output.writeShortLE(Frames.ASSIGNMENT_MARKER),
        Assignment.of(assignment.epoch(), assignment.serving()),
        List.of(request.getKnownTopologyId()));
    Frames.endFrame(output, frameOffset);
  }

  public void writeStatus(ByteBuf output, int requestId, ReaderStatus status) {
    int frameOffset = beginReply(output, requestId);
    status.writeTo(output);
    Frames.endFrame(output, frameOffset);
  }

  public void writeNames(ByteBuf output, int requestId, List<String> names) {
    int frameOffset = beginReply(output, requestId);
    names.forEach(name -> Frames.writeString(output, name));
    Frames.endFrame(output, frameOffset);
  }

  public void writeTop(ByteBuf output, int requestId, TopSegments top) {
    int frameOffset = beginReply(output, requestId);
    top.writeTo(output);
    Frames.endFrame(output, frameOffset);
  }

  public void writePeerMessage(ByteBuf output, int requestId, byte[] message) {
    int frameOffset = beginReply(output, requestId);
    Frames.endFrame(output.writeBytes(message), frameOffset);
  }

  /** Answers FILL with the bytes that {@code payloadWriter} appends. */
  public void writeFill(ByteBuf output, int requestId, Consumer<ByteBuf> payloadWriter) {
    int frameOffset = beginReply(output, requestId);
    payloadWriter.accept(output);
    Frames.endFrame(output, frameOffset);
  }

  /** Answers CONTAINS for one id. */
  public void writeContains(ByteBuf output, int requestId, ReplyVersions versions, boolean member) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    Frames.endFrame(output.writeBoolean(member), frameOffset);
  }

  public void writeContains(
      ByteBuf output, int requestId, ReplyVersions versions, boolean[] members) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    for (boolean member : members) {
      output.writeBoolean(member);
    }
    Frames.endFrame(output, frameOffset);
  }

  /** Answers CONTAINS with the first {@code count} bits of {@code members}. */
  public void writeContains(
      ByteBuf output, int requestId, ReplyVersions versions, long[] members, int count) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    int endOffset = output.writerIndex() + count;
    for (int index = 0; index < count; index += Byte.SIZE) {
      // Byte i keeps bit i of a copy of eight members, and the addition carries it to bit 7.
      long copies = ((members[index >>> 6] >>> index) & 0xFF) * 0x0101_0101_0101_0101L;
      long topBits = (copies & 0x8040_2010_0804_0201L) + 0x7F7F_7F7F_7F7F_7F7FL;
      output.writeLongLE((topBits >>> 7) & 0x0101_0101_0101_0101L);
    }
    Frames.endFrame(output.writerIndex(endOffset), frameOffset);
  }

  /** Answers merged checks. A result is 0, 1, or 2 if a reply of its own will follow. */
  public void writeContains(
      ByteBuf output,
      int requestId,
      ReplyVersions versions,
      byte[] results,
      int offset,
      int count) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    Frames.endFrame(output.writeBytes(results, offset, count), frameOffset);
  }

  /** Answers CONTAINS_PART. */
  public void writeCells(ByteBuf output, int requestId, ReplyVersions versions, long[] cells) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    Frames.writeWords(output, cells);
    Frames.endFrame(output, frameOffset);
  }

  public void writeExplain(
      ByteBuf output,
      int requestId,
      ReplyVersions versions,
      boolean member,
      List<Boolean> segmentMembers) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    output.writeBoolean(member);
    segmentMembers.forEach(output::writeBoolean);
    Frames.endFrame(output, frameOffset);
  }

  public void writeCount(ByteBuf output, int requestId, ReplyVersions versions, long[] counts) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    for (long count : counts) {
      output.writeLongLE(count);
    }
    Frames.endFrame(output, frameOffset);
  }

  public void writePage(ByteBuf output, int requestId, ReplyVersions versions, ResultPage page) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    Frames.endFrame(output.writeLongLE(page.getNextId()).writeBytes(page.getChunks()), frameOffset);
  }

  public void writeSplit(
      ByteBuf output, int requestId, ReplyVersions versions, List<ResultPart> parts) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    for (ResultPart part : parts) {
      Frames.writeRange(output, part.range());
      output.writeLongLE(part.count());
    }
    Frames.endFrame(output, frameOffset);
  }

  public void writeWarm(ByteBuf output, int requestId, ReplyVersions versions, WarmStatus status) {
    int frameOffset = beginQueryReply(output, requestId, versions);
    output.writeDoubleLE(status.cachedShare()).writeBoolean(status.isLoading());
    Frames.endFrame(output, frameOffset);
  }

  private int beginReply(ByteBuf output, int requestId) {
    return Frames.beginFrame(output, FrameType.REPLY, getStateFlags(), requestId, epoch.getAsInt());
  }

  private int getStateFlags() {
    return isStoreStalled.getAsBoolean() ? Frames.STORE_STALLED_FLAG : 0;
  }

  private int beginQueryReply(ByteBuf output, int requestId, ReplyVersions versions) {
    int frameOffset = beginReply(output, requestId);
    output.writeShortLE(versions.getSegmentCount() | (writesTags ? Frames.TAGS_BIT : 0));
    for (int i = 0; i < versions.getSegmentCount(); i++) {
      output.writeLongLE(versions.getVersionNumber(i)).writeByte(versions.getLayout(i));
      if (writesTags) {
        output.writeLongLE(versions.getTag(i));
      }
    }
    return frameOffset;
  }
}
