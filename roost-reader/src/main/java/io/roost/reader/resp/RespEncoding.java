package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Encodes RESP values. */
final class RespEncoding {
  static final String ERROR_PREFIX = "-ROOSTERR ";

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int ZERO_REPLY = ':' | '0' << 8 | '\r' << 16 | '\n' << 24;

  private RespEncoding() {}

  static byte[] encodeLine(String line) {
    return (line + "\r\n").getBytes(UTF_8);
  }

  static byte[] encodeInteger(long value) {
    return encodeLine(":" + value);
  }

  static byte[] encodeString(String text) {
    return encodeString(text.getBytes(UTF_8));
  }

  static byte[] encodeString(byte[] bytes) {
    return concatenate("$" + bytes.length, List.of(bytes, encodeLine("")));
  }

  static byte[] encodeArray(byte[]... elements) {
    return concatenate("*" + elements.length, List.of(elements));
  }

  /** Encodes alternating keys and values: as a map in RESP3, and as a flat array in RESP2. */
  static byte[] encodeMap(List<byte[]> keysAndValues, int protocolVersion) {
    int size = keysAndValues.size();
    return concatenate(protocolVersion == 3 ? "%" + (size / 2) : "*" + size, keysAndValues);
  }

  /** Encodes the first {@code count} bits of {@code members} as an array of integers. */
  static byte[] encodeMembers(long[] members, int count) {
    byte[] header = encodeLine("*" + count);
    byte[] bytes = Arrays.copyOf(header, header.length + Integer.BYTES * count);
    for (int index = 0; index < count; index++) {
      int bit = (int) (members[index >>> 6] >>> index) & 1;
      INTS.set(bytes, header.length + Integer.BYTES * index, ZERO_REPLY + (bit << Byte.SIZE));
    }
    return bytes;
  }

  /**
   * Encodes an error under a prefix that makes every client raise an exception. phpredis returns
   * {@code false} for {@code -ERR}, which a caller cannot tell from "not a member".
   */
  static byte[] encodeError(RoostException error) {
    ErrorCode code = error.getCode();
    String prefix =
        code.isRetryable()
            ? "-TRYAGAIN "
            : code == ErrorCode.UNAUTHENTICATED ? "-NOAUTH " : ERROR_PREFIX;
    String hint = code.isRetryable() ? " retry_after_ms=" + error.getRetryAfterMillis() : "";
    String message = error.getMessage().replace('\r', ' ').replace('\n', ' ');
    return encodeLine(prefix + code.getWireName() + hint + ": " + message);
  }

  private static byte[] concatenate(String header, List<byte[]> elements) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(encodeLine(header));
    elements.forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }
}
