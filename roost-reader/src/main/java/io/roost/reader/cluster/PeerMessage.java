package io.roost.reader.cluster;

import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A request or reply between readers. Every message also tells its sender's state. */
record PeerMessage(Type type, Registration sender, String senderId, MemberState senderState) {
  private static final int FORMAT_VERSION = 1;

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

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeByte(FORMAT_VERSION);
      output.writeByte(type.ordinal());
      output.writeUTF(sender.address().toString());
      output.writeLong(sender.incarnation());
      output.writeUTF(senderId);
      output.writeByte(senderState.ordinal());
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
      return new PeerMessage(type, sender, senderId, senderState);
    } catch (IOException failure) {
      throw Arguments.createError(
          "peer message of " + bytes.length + " bytes is malformed: " + failure);
    }
  }

  private static <E> E readEnum(DataInputStream input, String name, E[] values) throws IOException {
    int index = input.readUnsignedByte();
    Arguments.checkRange(name, index, 0, values.length - 1);
    return values[index];
  }
}
