package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A reusable view of a {@code GETBIT} or {@code SISMEMBER} command, parsed eight bytes at a time.
 * It accepts only what {@link RespCommand} would parse to the same check, and leaves every other
 * input, errors included, to that class. See journal/resp-throughput.md.
 */
final class CheckCommand {
  /** The parser reads, but ignores, up to this many bytes after the limit. */
  static final int PADDING_BYTES = 32;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long GETBIT_HEAD = encodeWord("*3\r\n$6\r\n");
  private static final long GETBIT_NAME = encodeWord("getbit\r\n");
  private static final long SISMEMBER_HEAD = encodeWord("*3\r\n$9\r\n");
  private static final long SISMEMBER_NAME_START = encodeWord("sismembe");
  private static final long SISMEMBER_NAME_END = encodeWord("member\r\n");
  private static final long LOWER_CASE_BITS = 0x2020_2020_2020_2020L;
  private static final long NAME_END_LOWER_CASE_BITS = LOWER_CASE_BITS >>> 16;
  private static final long ZERO_DIGITS = encodeWord("00000000");
  private static final int LINE_END = '\r' | '\n' << 8;
  private static final int MAX_KEY_LENGTH_DIGITS = 4;

  private int keyOffset;
  private int keyLength;
  private int id;
  private int end;

  /** Returns whether a complete, well-formed check lies in {@code source[start, limit)}. */
  boolean parse(byte[] source, int start, int limit) {
    int position = skipName(source, start);
    if (position == start || source[position] != '$') {
      return false;
    }
    int length = 0;
    int digitsStart = ++position;
    for (int digit;
        (digit = source[position] - '0') >= 0
            && digit <= 9
            && position < digitsStart + MAX_KEY_LENGTH_DIGITS;
        position++) {
      length = 10 * length + digit;
    }
    keyOffset = position + 2;
    keyLength = length;
    int keyEnd = keyOffset + length;
    return length > 0
        && keyEnd < limit
        && (char) readWord(source, position) == LINE_END
        && parseId(source, keyEnd, limit);
  }

  /** Returns the offset after the command's name, or {@code start} for any other command. */
  private static int skipName(byte[] source, int start) {
    long head = readWord(source, start);
    long name = readWord(source, start + 8);
    if (head == GETBIT_HEAD && (name | NAME_END_LOWER_CASE_BITS) == GETBIT_NAME) {
      return start + 16;
    }
    return head == SISMEMBER_HEAD
            && (name | LOWER_CASE_BITS) == SISMEMBER_NAME_START
            && (readWord(source, start + 11) | NAME_END_LOWER_CASE_BITS) == SISMEMBER_NAME_END
        ? start + 19
        : start;
  }

  /** Does not branch on the number of digits, which the CPU cannot predict for random ids. */
  private boolean parseId(byte[] source, int keyEnd, int limit) {
    // "\r\n$D\r\n" or "\r\n$10\r\n". Bit 5 is set in '0' and clear in '\r'.
    long header = readWord(source, keyEnd);
    int tenFlag = (int) (header >>> 37) & 1;
    int digitCount = ((int) (header >>> 24) & 0xF & ~-tenFlag) | (10 & -tenFlag);
    long oneDigitHeader = 0x0A0D_3024_0A0DL | (long) digitCount << 24;
    long expectedHeader = (oneDigitHeader & ~-tenFlag) | (0x0A_0D30_3124_0A0DL & -tenFlag);
    long headerMask = -1L >>> (16 - 8 * tenFlag);
    int idEnd = keyEnd + 6 + tenFlag + digitCount;
    end = idEnd + 2;
    if ((header & headerMask) != expectedHeader
        || digitCount == 0
        || digitCount - tenFlag > 9
        || end > limit) {
      return false;
    }
    // The last 8 digits and the 2 before them, with zeros for the bytes that precede the id.
    int paddingBits = 8 * (10 - digitCount);
    long highDigits = (readWord(source, idEnd - 10) ^ ZERO_DIGITS) & 0xFFFF;
    highDigits &= -1L << selectMinimum(paddingBits, 16);
    long lowDigits = readWord(source, idEnd - 8) ^ ZERO_DIGITS;
    lowDigits &= -1L << (paddingBits - selectMinimum(paddingBits, 16));
    long value =
        ((highDigits & 0xFF) * 10 + (highDigits >>> 8)) * 100_000_000 + combineDigits(lowDigits);
    id = (int) value;
    return (findNonDigits(lowDigits) | findNonDigits(highDigits)) == 0
        && value <= Ids.MAX_ID
        && (char) readWord(source, idEnd) == LINE_END;
  }

  /** {@link Math#min} without a branch. */
  private static int selectMinimum(int value, int maximum) {
    int excess = value - maximum;
    return maximum + (excess & (excess >> 31));
  }

  /** Returns nonzero if any byte exceeds 9. */
  private static long findNonDigits(long digits) {
    return (digits | (digits + 0x7676_7676_7676_7676L)) & 0x8080_8080_8080_8080L;
  }

  /** Returns the value of eight decimal digits, of which the lowest byte is most significant. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (quads * 10_000 + (quads >>> 32)) & 0xFFFF_FFFFL;
  }

  private static long readWord(byte[] source, int offset) {
    return (long) LONGS.get(source, offset);
  }

  private static long encodeWord(String text) {
    return readWord(text.getBytes(US_ASCII), 0);
  }

  int getKeyOffset() {
    return keyOffset;
  }

  int getKeyLength() {
    return keyLength;
  }

  int getId() {
    return id;
  }

  /** Returns the offset after the command. */
  int getEnd() {
    return end;
  }
}
