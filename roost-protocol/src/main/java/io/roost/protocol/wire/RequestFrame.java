package io.roost.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Arguments;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable view of one request in a receive buffer, valid until that buffer changes. Reading a
 * membership request allocates nothing. Not thread-safe.
 *
 * <pre>{@code
 * while (frame.readFrom(input)) { // a failure here ends the connection
 *   frame.validatePayload();      // a failure from here on refuses only this request
 *   switch (frame.getType()) { ... }
 * }
 * }</pre>
 */
public final class RequestFrame {
  private static final RequestClass[] CLASSES = RequestClass.values();

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private FrameType type = FrameType.PING;
  private int frameOffset;
  private int endOffset;
  private int expressionLength;
  private int versionCount;
  private int tagCount;

  /** The offset of the fields that follow the query, or of the payload if there is no query. */
  private int bodyOffset;

  private int idsOffset;

  /** Consumes the next frame of {@code input}, or returns false if it is incomplete. */
  public boolean readFrom(ByteBuf input) {
    int frameLength = Frames.getFrameLength(input, Frames.MAX_REQUEST_PAYLOAD_LENGTH);
    if (frameLength == 0) {
      return false;
    }
    buffer = input;
    frameOffset = input.readerIndex();
    bodyOffset = frameOffset + Frames.HEADER_LENGTH;
    endOffset = frameOffset + frameLength;
    type = Frames.getType(input, frameOffset);
    input.readerIndex(endOffset);
    return true;
  }

  /** Checks the payload's structure, or throws {@code invalid_argument}. Call it once per frame. */
  public void validatePayload() {
    switch (type) {
      case CONTAINS -> validateQuery(Integer.BYTES, 0, Ids.MAX_BATCH_SIZE);
      case EXPLAIN, WARM -> validateQuery(Integer.BYTES, 1, 1);
      case CONTAINS_PART -> validatePart();
      case COUNT -> validateQuery(Frames.RANGE_LENGTH, 0, Frames.MAX_RANGE_COUNT);
      case PAGE -> validateQuery(Frames.RANGE_LENGTH + 2 * Integer.BYTES, 1, 1);
      case SPLIT -> validateQuery(Frames.RANGE_LENGTH + Integer.BYTES, 1, 1);
      case HELLO -> validateHello();
      case MEMBER_LIST -> skipLongField();
      case LIST -> validateList();
      case TOP -> skipLongField();
      case PING, CANCEL, STATUS, PEER_MESSAGE, FILL -> {}
      case REPLY, ERROR -> throw Arguments.createError("frame type " + type + " is not a request");
    }
  }

  private void validateHello() {
    Arguments.checkRange(
        "protocol version", readShortField(), Frames.PROTOCOL_VERSION, Frames.PROTOCOL_VERSION);
    skipLongField();
  }

  private void validateList() {
    expressionLength = readShortField();
    bodyOffset += expressionLength;
    if (bodyOffset > endOffset) {
      throw createTruncationError();
    }
  }

  private void validatePart() {
    validateQuery(Integer.BYTES, 1, Integer.MAX_VALUE);
    int wordCount = buffer.getIntLE(bodyOffset);
    idsOffset += Integer.BYTES;
    Arguments.checkRange("cell word count", wordCount, 0, (endOffset - idsOffset) / Long.BYTES);
    idsOffset += wordCount * Long.BYTES;
    Arguments.checkRange("the number of ids", getIdCount(), 1, Ids.MAX_BATCH_SIZE);
  }

  private void skipLongField() {
    bodyOffset += Long.BYTES;
    if (bodyOffset > endOffset) {
      throw createTruncationError();
    }
  }

  private void validateQuery(int elementLength, int minElementCount, int maxElementCount) {
    expressionLength = readShortField();
    bodyOffset += expressionLength;
    int valueCount = readShortField();
    boolean hasTags = (Frames.getFlags(buffer, frameOffset) & Frames.REQUEST_TAGS_FLAG) != 0;
    tagCount = hasTags ? valueCount / 2 : 0;
    versionCount = valueCount - tagCount;
    Arguments.checkRange("the number of versions", versionCount, 0, Expression.MAX_OPERANDS);
    if (hasTags) {
      Arguments.checkRange("the number of tags", tagCount, versionCount, versionCount);
    }
    bodyOffset += valueCount * Long.BYTES;
    idsOffset = bodyOffset;
    int bodyLength = endOffset - bodyOffset;
    if (bodyLength < 0 || bodyLength % elementLength != 0) {
      throw createTruncationError();
    }
    Arguments.checkRange(
        "the number of ids or ranges",
        bodyLength / elementLength,
        minElementCount,
        maxElementCount);
  }

  private int readShortField() {
    if (endOffset - bodyOffset < Short.BYTES) {
      throw createTruncationError();
    }
    bodyOffset += Short.BYTES;
    return buffer.getUnsignedShortLE(bodyOffset - Short.BYTES);
  }

  private RuntimeException createTruncationError() {
    return Arguments.createError(type + " frame of " + getLength() + " bytes ends inside a field");
  }

  /** Returns the topology that a MEMBER_LIST request names. */
  long getKnownTopologyId() {
    return buffer.getLongLE(bodyOffset - Long.BYTES);
  }

  public FrameType getType() {
    return type;
  }

  /** Returns the length of the frame, including its header. */
  public int getLength() {
    return endOffset - frameOffset;
  }

  public int getRequestId() {
    return Frames.getRequestId(buffer, frameOffset);
  }

  /**
   * Returns the request's context. Call it after {@link #validatePayload}.
   *
   * @param arrivalNanos the instant from which the request's remaining time counts
   * @param defaultClient stands for a caller that names no client
   */
  public RequestContext readContext(long arrivalNanos, int defaultClient) {
    int timeoutMillis = Frames.getTimeoutMillis(buffer, frameOffset);
    int client = Frames.getClient(buffer, frameOffset);
    return new RequestContext(
        timeoutMillis == 0
            ? Deadline.createUnlimited(arrivalNanos)
            : new Deadline(arrivalNanos + timeoutMillis * 1_000_000L),
        getRequestClass(),
        client == RequestContext.NO_CLIENT ? defaultClient : client);
  }

  /** Returns the class that the frame names, or else the default of its type. */
  public RequestClass getRequestClass() {
    int encodedClass =
        (Frames.getFlags(buffer, frameOffset) >> Frames.CLASS_SHIFT) & Frames.CLASS_MASK;
    if (encodedClass > 0 && encodedClass <= CLASSES.length) {
      return CLASSES[encodedClass - 1];
    }
    return switch (type) {
      case CONTAINS, CONTAINS_PART, EXPLAIN ->
          getIdCount() == 1 ? RequestClass.CHECK : RequestClass.BATCH;
      case COUNT, PAGE, SPLIT, WARM -> RequestClass.SCAN;
      case FILL -> RequestClass.BACKGROUND;
      default -> RequestClass.CONTROL;
    };
  }

  /** Returns whether the versions are exact. Otherwise they are last-seen versions. */
  public boolean hasExactVersions() {
    return (Frames.getFlags(buffer, frameOffset) & Frames.EXACT_VERSIONS_FLAG) != 0;
  }

  public boolean requestsAcknowledgement() {
    return (Frames.getFlags(buffer, frameOffset) & Frames.ACKNOWLEDGEMENT_FLAG) != 0;
  }

  /** Returns whether each id of CONTAINS is a single check that may be answered separately. */
  public boolean hasMergedChecks() {
    return (Frames.getFlags(buffer, frameOffset) & Frames.MERGED_CHECKS_FLAG) != 0;
  }

  public boolean requestsTags() {
    return (Frames.getFlags(buffer, frameOffset) & Frames.REPLY_TAGS_FLAG) != 0;
  }

  public boolean isForwardingAllowed() {
    return (Frames.getFlags(buffer, frameOffset) & Frames.NO_FORWARD_FLAG) == 0;
  }

  /** Returns the index of the expression's first byte in the input buffer. */
  public int getExpressionOffset() {
    return frameOffset + Frames.HEADER_LENGTH + Short.BYTES;
  }

  public int getExpressionLength() {
    return expressionLength;
  }

  /** Returns the expression of a query, or the prefix of LIST. */
  public String getExpressionText() {
    return buffer.toString(getExpressionOffset(), expressionLength, UTF_8);
  }

  /** Returns the version for a segment, or 0 if the request has none. */
  public long getVersion(int segmentIndex) {
    return segmentIndex < versionCount
        ? buffer.getLongLE(bodyOffset - (tagCount + versionCount - segmentIndex) * Long.BYTES)
        : 0;
  }

  /** Returns the tag of {@link #getVersion}, or {@link TaggedVersion#NO_TAG}. */
  public long getTag(int segmentIndex) {
    return segmentIndex < tagCount
        ? buffer.getLongLE(bodyOffset - (tagCount - segmentIndex) * Long.BYTES)
        : TaggedVersion.NO_TAG;
  }

  public long[] copyVersions() {
    long[] versions = new long[versionCount];
    Arrays.setAll(versions, this::getVersion);
    return versions;
  }

  /** Returns the number of ids of CONTAINS, CONTAINS_PART or EXPLAIN. */
  public int getIdCount() {
    return (endOffset - idsOffset) / Integer.BYTES;
  }

  public int getId(int index) {
    return buffer.getIntLE(idsOffset + index * Integer.BYTES);
  }

  /** Writes the ids to {@code ids}, from {@code offset} on. */
  public void readIds(int[] ids, int offset) {
    int count = getIdCount();
    if (count == 1) {
      ids[offset] = getId(0);
    } else {
      ByteBuffer body = buffer.nioBuffer(idsOffset, count * Integer.BYTES);
      body.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(ids, offset, count);
    }
  }

  public int[] copyIds() {
    int[] ids = new int[getIdCount()];
    readIds(ids, 0);
    return ids;
  }

  /** Returns the cells of CONTAINS_PART. */
  public long[] copyCells() {
    int cellsOffset = bodyOffset + Integer.BYTES;
    return Frames.readWords(buffer.slice(cellsOffset, idsOffset - cellsOffset));
  }

  /** Returns the ranges of COUNT, or throws {@code invalid_argument} unless they ascend. */
  public List<IdRange> getRanges() {
    ByteBuf body = sliceBody();
    // A waiting request retains the list, and an object for each range would take four times this.
    int[] bounds = new int[body.readableBytes() / Integer.BYTES];
    long minimumFrom = 0;
    for (int index = 0; body.isReadable(); index += 2) {
      IdRange range = Frames.readRange(body);
      Arguments.checkRange("from", range.from(), minimumFrom, Ids.MAX_ID);
      minimumFrom = range.to() + 1;
      bounds[index] = (int) range.from();
      bounds[index + 1] = (int) range.to();
    }
    return new PackedRanges(bounds);
  }

  /** Returns the range of PAGE or SPLIT. */
  public IdRange getRange() {
    return Frames.readRange(sliceBody());
  }

  /** Returns the unvalidated id limit of PAGE or part count of SPLIT. */
  public int getLimit() {
    return buffer.getIntLE(bodyOffset + Frames.RANGE_LENGTH);
  }

  /** Returns the unvalidated number of segments of TOP. */
  public long getTopLimit() {
    return buffer.getLongLE(bodyOffset - Long.BYTES);
  }

  /** Returns the unvalidated duration of WARM. */
  public int getSeconds() {
    return buffer.getIntLE(bodyOffset);
  }

  /** Returns the unvalidated byte limit of PAGE. */
  public int getMaxBytes() {
    return buffer.getIntLE(bodyOffset + Frames.RANGE_LENGTH + Integer.BYTES);
  }

  /** Throws {@code reader_unavailable} if HELLO is meant for another process than {@code self}. */
  public void checkIncarnation(Member self) {
    long expected = buffer.getLongLE(bodyOffset - Long.BYTES);
    if (expected != Member.ANY_INCARNATION && expected != self.incarnation()) {
      throw new RoostException(
          ErrorCode.READER_UNAVAILABLE,
          "reader incarnation %016x no longer listens at this address".formatted(expected));
    }
  }

  /** Returns the token of HELLO, which is empty if the caller has none. */
  public String getToken() {
    return sliceBody().toString(UTF_8);
  }

  public byte[] copyPeerMessage() {
    return ByteBufUtil.getBytes(sliceBody());
  }

  /** Returns a view of the fields after the query, or of the payload if there is no query. */
  public ByteBuf sliceBody() {
    return buffer.slice(bodyOffset, endOffset - bodyOffset);
  }
}
