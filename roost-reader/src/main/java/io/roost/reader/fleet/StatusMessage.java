package io.roost.reader.fleet;

import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A probe and its reply. */
@SuppressWarnings("EnumOrdinal") // The ordinal of the state is its encoding.
public record StatusMessage(Member sender, MemberState state) {
  /** The first two bytes of the message. */
  private static final int MESSAGE_TYPE = 0x0100;

  public byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeShort(MESSAGE_TYPE);
      output.writeUTF(sender.address().toString());
      output.writeLong(sender.incarnation());
      output.writeUTF(sender.id());
      output.writeByte(state.ordinal());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  /** Decodes a message, or throws {@code invalid_argument}. */
  public static StatusMessage decode(byte[] bytes) {
    try (var input = new DataInputStream(new ByteArrayInputStream(bytes))) {
      Arguments.checkRange(
          "peer message type", input.readUnsignedShort(), MESSAGE_TYPE, MESSAGE_TYPE);
      HostPort address = HostPort.parse(input.readUTF());
      long incarnation = input.readLong();
      var sender = new Member(input.readUTF(), address, incarnation);
      int stateIndex = input.readUnsignedByte();
      Arguments.checkRange("member state", stateIndex, 0, MemberState.values().length - 1);
      return new StatusMessage(sender, MemberState.values()[stateIndex]);
    } catch (IOException failure) {
      throw Arguments.createError(
          "peer message of " + bytes.length + " bytes is malformed: " + failure);
    }
  }
}
