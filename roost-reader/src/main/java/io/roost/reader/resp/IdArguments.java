package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Parses bulk strings of 1 to 10 digits, eight bytes at a time. The source needs {@link
 * CheckCommand#PADDING_BYTES} after its limit.
 */
final class IdArguments {
  static final long NO_ID = -1;
  static final int LINE_END = '\r' | '\n' << 8;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ZERO_DIGITS = encodeWord("00000000");

  private IdArguments() {}

  /**
   * Parses the argument that follows the line end at {@code previousEnd}. Returns the id with its
   * {@link #getEnd} in the upper half, or {@link #NO_ID}. It does not branch on the number of
   * digits, which the CPU cannot predict for random ids.
   */
  static long parseId(byte[] source, int previousEnd, int limit) {
    // "\r\n$D\r\n" or "\r\n$10\r\n". Bit 5 is set in '0' and clear in '\r'.
    long header = readWord(source, previousEnd);
    int tenFlag = (int) (header >>> 37) & 1;
    int digitCount = ((int) (header >>> 24) & 0xF & ~-tenFlag) | (10 & -tenFlag);
    long oneDigitHeader = 0x0A0D_3024_0A0DL | (long) digitCount << 24;
    long expectedHeader = (oneDigitHeader & ~-tenFlag) | (0x0A_0D30_3124_0A0DL & -tenFlag);
    long headerMask = -1L >>> (16 - 8 * tenFlag);
    int idEnd = previousEnd + 6 + tenFlag + digitCount;
    int end = idEnd + 2;
    if ((header & headerMask) != expectedHeader
        || digitCount == 0
        || digitCount - tenFlag > 9
        || end > limit) {
      return NO_ID;
    }
    // The last 8 digits and the 2 before them, with zeros for the bytes that precede the id.
    int paddingBits = 8 * (10 - digitCount);
    long highDigits = (readWord(source, idEnd - 10) ^ ZERO_DIGITS) & 0xFFFF;
    highDigits &= -1L << selectMinimum(paddingBits, 16);
    long lowDigits = readWord(source, idEnd - 8) ^ ZERO_DIGITS;
    lowDigits &= -1L << (paddingBits - selectMinimum(paddingBits, 16));
    long value =
        ((highDigits & 0xFF) * 10 + (highDigits >>> 8)) * 100_000_000 + combineDigits(lowDigits);
    return (findNonDigits(lowDigits) | findNonDigits(highDigits)) == 0
            && value <= Ids.MAX_ID
            && (char) readWord(source, idEnd) == LINE_END
        ? ((long) end << Integer.SIZE) | value
        : NO_ID;
  }

  /** Returns the offset after the argument of a result of {@link #parseId}. */
  static int getEnd(long parsedId) {
    return (int) (parsedId >>> Integer.SIZE);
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

  static long readWord(byte[] source, int offset) {
    return (long) LONGS.get(source, offset);
  }

  static long encodeWord(String text) {
    return readWord(text.getBytes(US_ASCII), 0);
  }
}
