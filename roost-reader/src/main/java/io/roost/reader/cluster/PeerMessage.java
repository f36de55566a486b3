package io.roost.reader.cluster;

import io.roost.cache.WarmHint;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.wire.Frames;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** A request or reply between readers. Every message also tells its sender's state. */
record PeerMessage(
    Type type,
    Registration sender,
    String senderId,
    MemberState senderState,
    List<WarmHint> hints) {
  private static final int FORMAT_VERSION = 1;

  private static final int MAX_HINT_LENGTH = SegmentNames.MAX_LENGTH + 12;

  /** The ordinal is the wire encoding. */
  enum Type {
    /** A liveness probe, and the type of every reply. */
    STATUS,
    /** Asks for hints on the slots that the sender will take over. */
    PULL_HINTS,
    /** Hands slots over. The reply follows when the hints have been applied. */
    HAND_OVER,
    /** Carries one hint: a campaign is about to reach a slot of the receiver. */
    READ_AHEAD,
    /** Carries hints that the receiver applies only if the sender fails. */
    STANDBY
  }

  Member getSenderMember() {
    return new Member(senderId, sender.address(), sender.incarnation());
  }

  /** Encodes the message with as many of its first hints as fit one frame. */
  byte[] encode() {
    return encode(Frames.MAX_REQUEST_PAYLOAD_LENGTH);
  }

  /** Encodes the message with as many of its first hints as fit {@code maxLength} and one frame. */
  @SuppressWarnings("EnumOrdinal")
  byte[] encode(int maxLength) {
    int lastHintOffset = Math.min(maxLength, Frames.MAX_REQUEST_PAYLOAD_LENGTH) - MAX_HINT_LENGTH;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeByte(FORMAT_VERSION);
      output.writeByte(type.ordinal());
      output.writeUTF(sender.address().toString());
      output.writeLong(sender.incarnation());
      output.writeUTF(senderId);
      output.writeByte(senderState.ordinal());
      for (int i = 0; i < hints.size() && output.size() <= lastHintOffset; i++) {
        writeHint(output, hints.get(i));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  /** Decodes a message, or throws {@code invalid_argument}. */
  static PeerMessage decode(byte[] bytes) {
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes))) {
      Arguments.checkRange(
          "peer message format version", input.readUnsignedByte(), FORMAT_VERSION, FORMAT_VERSION);
      Type type = readEnum(input, "peer message type", Type.values());
      Registration sender = new Registration(HostPort.parse(input.readUTF()), input.readLong());
      String senderId = input.readUTF();
      MemberState senderState = readEnum(input, "member state", MemberState.values());
      List<WarmHint> hints = new ArrayList<>();
      while (input.available() > 0) {
        hints.add(readHint(input));
      }
      return new PeerMessage(type, sender, senderId, senderState, hints);
    } catch (IOException failure) {
      throw Arguments.createError(
          "peer message of " + bytes.length + " bytes is malformed: " + failure);
    }
  }

  private static void writeHint(DataOutputStream output, WarmHint hint) throws IOException {
    output.writeUTF(hint.segment());
    output.writeShort(hint.firstKey());
    output.writeShort(hint.lastKey());
    output.writeShort(hint.slot());
    output.writeFloat(hint.hitRate());
  }

  private static WarmHint readHint(DataInputStream input) throws IOException {
    WarmHint hint =
        new WarmHint(
            SegmentNames.checkName(input.readUTF()),
            input.readUnsignedShort(),
            input.readUnsignedShort(),
            input.readUnsignedShort(),
            input.readFloat());
    if (hint.firstKey() > hint.lastKey() || !Float.isFinite(hint.hitRate()) || hint.hitRate() < 0) {
      throw Arguments.createError("hint has an invalid key range or hit rate: " + hint);
    }
    return hint;
  }

  private static <E> E readEnum(DataInputStream input, String name, E[] values) throws IOException {
    int index = input.readUnsignedByte();
    Arguments.checkRange(name, index, 0, values.length - 1);
    return values[index];
  }
}
