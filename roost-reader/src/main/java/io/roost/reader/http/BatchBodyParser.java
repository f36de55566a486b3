package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Parses the body of {@code POST /v1/contains} into a reused array. One event loop owns an
 * instance.
 *
 * <p>It reads only an array of plain decimal ids itself. {@link ContainsBody} parses the text
 * around that array, and the whole of any other body, so it alone reports errors. See
 * journal/decisions/http-checks.md.
 */
final class BatchBodyParser {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private final int[] ids = new int[Ids.MAX_BATCH_SIZE];
  private int idCount;

  /** Returns the expression, or throws {@code invalid_argument}. */
  String parseBody(ReceivedRequest request) {
    byte[] bytes = request.paddedBody();
    int start = 0;
    while (start < request.bodyLength() && bytes[start++] != '[') {}
    int end = parseIds(bytes, start);
    if (end >= 0) {
      String text =
          new String(bytes, 0, start, UTF_8)
              + new String(bytes, end, request.bodyLength() - end, UTF_8);
      try {
        String expression = ContainsBody.parse(text).expression();
        // Otherwise the first bracket began no array.
        if (expression.indexOf('[') < 0) {
          return expression;
        }
      } catch (RoostException _) {
        // The whole body may have a byte order mark, and its error has the right offsets.
      }
    }
    ContainsBody body = ContainsBody.parse(request.copyBody());
    idCount = body.ids().length;
    System.arraycopy(body.ids(), 0, ids, 0, idCount);
    return body.expression();
  }

  /** Returns an array that starts with the ids of the last body. */
  int[] getIds() {
    return ids;
  }

  int getIdCount() {
    return idCount;
  }

  /** Returns the offset of the closing bracket, or -1. The padding's zero ends every scan. */
  private int parseIds(byte[] bytes, int start) {
    int[] target = ids;
    int offset = start;
    for (int count = 0; count < target.length; ) {
      offset = skipWhitespace(bytes, offset);
      long digits = (long) LONGS.get(bytes, offset) ^ (EACH_BYTE * '0');
      long nonDigits = (digits | (digits + EACH_BYTE * (0x80 - 10))) & (EACH_BYTE << 7);
      // For long ids this is a predicted branch, so the next offset need not wait for the load.
      int digitCount = Long.BYTES;
      if (nonDigits != 0) {
        digitCount = Long.numberOfTrailingZeros(nonDigits) >>> 3;
        digits <<= Long.SIZE - Byte.SIZE * digitCount;
      }
      if (digitCount == 0 || (bytes[offset] == '0' && digitCount > 1)) {
        return -1;
      }
      long id = combineDigits(digits);
      offset += digitCount;
      int next = bytes[offset];
      for (; next >= '0' && next <= '9' && id <= Ids.MAX_ID; next = bytes[++offset]) {
        id = id * 10 + (next - '0');
      }
      if (id > Ids.MAX_ID) {
        return -1;
      }
      target[count++] = (int) id;
      if (next != ',') {
        offset = skipWhitespace(bytes, offset);
        if (bytes[offset] != ',') {
          idCount = count;
          return bytes[offset] == ']' ? offset : -1;
        }
      }
      offset++;
    }
    return -1;
  }

  /** Returns the number whose eight decimal digits are the bytes, most significant first. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFF_FFFFL;
  }

  private static int skipWhitespace(byte[] bytes, int start) {
    int offset = bytes[start] == ' ' ? start + 1 : start;
    for (int value;
        (value = bytes[offset]) <= ' '
            && (value == ' ' || value == '\n' || value == '\r' || value == '\t'); ) {
      offset++;
    }
    return offset;
  }
}
