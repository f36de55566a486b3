package io.roost.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import io.roost.protocol.IdRange;
import io.roost.protocol.RequestContext;
import java.util.Arrays;

/** The frame header, and the field encodings that requests and replies share. */
public final class Frames {
  /** The first byte of every frame. It starts no HTTP, RESP or TLS message. */
  public static final byte MAGIC = (byte) 0xB7;

  public static final int PROTOCOL_VERSION = 2;
  public static final int HEADER_LENGTH = 16;
  public static final int MAX_RANGE_COUNT = 1 << 16;

  /** Holds the longest expression with its versions and {@link #MAX_RANGE_COUNT} ranges. */
  public static final int MAX_REQUEST_PAYLOAD_LENGTH = 640 << 10;

  public static final int MAX_REPLY_PAYLOAD_LENGTH = 2 << 20;

  static final int EXACT_VERSIONS_FLAG = 1;
  static final int NO_FORWARD_FLAG = 2;
  static final int REPLY_TAGS_FLAG = 4;

  /** A request with this flag asks for an acknowledgement, and a reply with it is one. */
  static final int ACKNOWLEDGEMENT_FLAG = 8;

  /** The second half of the request's versions are the tags of the first. */
  static final int REQUEST_TAGS_FLAG = 16;

  /** The ids are independent single checks. */
  static final int MERGED_CHECKS_FLAG = 32;

  /** In the reply to HELLO: the reader knows {@link FrameType#CONTAINS_PART}. */
  static final int ACCEPTS_PARTS_FLAG = 64;

  /** In a REPLY: the store answers none of the reader's data reads. */
  static final int STORE_STALLED_FLAG = 128;

  /** The flags from this bit on hold the request's class, or 0 for the default of its type. */
  static final int CLASS_SHIFT = 8;

  static final int CLASS_MASK = 7;

  /** A longer remaining time is sent as 0, and the caller's CANCEL ends the request. */
  private static final int MAX_TIMEOUT_MILLIS = 0xFFFF;

  /** Added to a reply's segment count if its versions include tags. */
  static final int TAGS_BIT = 0x8000;

  /** Starts a MEMBER_LIST reply. */
  static final int ASSIGNMENT_MARKER = 0xFFFF;

  static final int RANGE_LENGTH = 2 * Integer.BYTES;

  private static final int TYPE_OFFSET = 1;
  private static final int FLAGS_OFFSET = 2;
  private static final int REQUEST_ID_OFFSET = 4;
  private static final int EPOCH_OFFSET = 8;
  private static final int TIMEOUT_OFFSET = 8;
  private static final int CLIENT_OFFSET = 10;
  private static final int PAYLOAD_LENGTH_OFFSET = 12;
  private static final int MAX_STRING_LENGTH = 4096;
  private static final FrameType[] TYPES = FrameType.values();

  private Frames() {}

  /**
   * Returns the length of the frame at the reader index, or 0 if the frame is incomplete.
   *
   * @throws io.roost.protocol.RoostException if the header is invalid
   */
  public static int getFrameLength(ByteBuf input, int maxPayloadLength) {
    int offset = input.readerIndex();
    if (input.isReadable() && input.getByte(offset) != MAGIC) {
      throw Arguments.createError(
          "frame must start with byte 0xb7, got 0x%02x".formatted(input.getByte(offset)));
    }
    if (input.readableBytes() < HEADER_LENGTH) {
      return 0;
    }
    Arguments.checkRange("frame type", input.getByte(offset + TYPE_OFFSET), 0, TYPES.length - 1);
    long payloadLength = getPayloadLength(input, offset);
    Arguments.checkRange("payload length", payloadLength, 0, maxPayloadLength);
    int frameLength = HEADER_LENGTH + (int) payloadLength;
    return input.readableBytes() < frameLength ? 0 : frameLength;
  }

  public static long getPayloadLength(ByteBuf input, int frameOffset) {
    return input.getUnsignedIntLE(frameOffset + PAYLOAD_LENGTH_OFFSET);
  }

  public static FrameType getType(ByteBuf input, int frameOffset) {
    return TYPES[input.getByte(frameOffset + TYPE_OFFSET)];
  }

  public static int getRequestId(ByteBuf input, int frameOffset) {
    return input.getIntLE(frameOffset + REQUEST_ID_OFFSET);
  }

  public static int getEpoch(ByteBuf input, int frameOffset) {
    return input.getIntLE(frameOffset + EPOCH_OFFSET);
  }

  /** Returns whether a REPLY frame only announces that the reply will follow. */
  public static boolean isAcknowledgement(ByteBuf input, int frameOffset) {
    return (getFlags(input, frameOffset) & ACKNOWLEDGEMENT_FLAG) != 0;
  }

  /** Returns whether a reply to HELLO announces {@link FrameType#CONTAINS_PART}. */
  public static boolean acceptsParts(ByteBuf input, int frameOffset) {
    return (getFlags(input, frameOffset) & ACCEPTS_PARTS_FLAG) != 0;
  }

  /** Returns whether the requests that wait for the sender's store reads should go elsewhere. */
  public static boolean isStoreStalled(ByteBuf input, int frameOffset) {
    return (getFlags(input, frameOffset) & STORE_STALLED_FLAG) != 0;
  }

  public static boolean requestsAcknowledgement(Request<?> request) {
    return (request.getFlags() & ACKNOWLEDGEMENT_FLAG) != 0;
  }

  static int getFlags(ByteBuf input, int frameOffset) {
    return input.getUnsignedShortLE(frameOffset + FLAGS_OFFSET);
  }

  static int getTimeoutMillis(ByteBuf input, int frameOffset) {
    return input.getUnsignedShortLE(frameOffset + TIMEOUT_OFFSET);
  }

  static int getClient(ByteBuf input, int frameOffset) {
    return input.getUnsignedShortLE(frameOffset + CLIENT_OFFSET);
  }

  /** Appends {@code request} as one frame, with the time that remains of {@code context}. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  public static void writeRequest(
      ByteBuf output, int requestId, Request<?> request, RequestContext context, long nowNanos) {
    int frameOffset = output.writerIndex();
    writeRequest(output, requestId, request);
    int encodedClass = context.requestClass().ordinal() + 1;
    output.setShortLE(
        frameOffset + FLAGS_OFFSET, request.getFlags() | (encodedClass << CLASS_SHIFT));
    long millis =
        Math.max(1, (context.deadline().getRemainingNanos(nowNanos) + 999_999) / 1_000_000);
    output.setShortLE(frameOffset + TIMEOUT_OFFSET, millis > MAX_TIMEOUT_MILLIS ? 0 : (int) millis);
    if (Integer.compareUnsigned(context.client(), RequestContext.MAX_CLIENT) <= 0) {
      output.setShortLE(frameOffset + CLIENT_OFFSET, context.client());
    }
  }

  /** Appends {@code request} as one frame without a deadline, a class or a client. */
  public static void writeRequest(ByteBuf output, int requestId, Request<?> request) {
    int frameOffset = beginFrame(output, request.getType(), request.getFlags(), requestId, 0);
    request.writePayload(output);
    endFrame(output, frameOffset);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  static int beginFrame(ByteBuf output, FrameType type, int flags, int requestId, int epoch) {
    int frameOffset = output.writerIndex();
    output.writeByte(MAGIC).writeByte(type.ordinal()).writeShortLE(flags);
    output.writeIntLE(requestId).writeIntLE(epoch).writeIntLE(0);
    return frameOffset;
  }

  static void endFrame(ByteBuf output, int frameOffset) {
    int payloadLength = output.writerIndex() - frameOffset - HEADER_LENGTH;
    output.setIntLE(frameOffset + PAYLOAD_LENGTH_OFFSET, payloadLength);
  }

  public static void writeString(ByteBuf output, String text) {
    byte[] bytes = text.substring(0, Math.min(text.length(), MAX_STRING_LENGTH)).getBytes(UTF_8);
    output.writeShortLE(bytes.length).writeBytes(bytes);
  }

  public static String readString(ByteBuf input) {
    return input.readCharSequence(input.readUnsignedShortLE(), UTF_8).toString();
  }

  static void writeWords(ByteBuf output, long[] words) {
    for (long word : words) {
      output.writeLongLE(word);
    }
  }

  /** Consumes all whole words of {@code input}. */
  static long[] readWords(ByteBuf input) {
    long[] words = new long[input.readableBytes() / Long.BYTES];
    Arrays.setAll(words, index -> input.readLongLE());
    return words;
  }

  static void writeRange(ByteBuf output, IdRange range) {
    output.writeIntLE((int) range.from()).writeIntLE((int) range.to());
  }

  static IdRange readRange(ByteBuf input) {
    return new IdRange(input.readUnsignedIntLE(), input.readUnsignedIntLE());
  }
}
