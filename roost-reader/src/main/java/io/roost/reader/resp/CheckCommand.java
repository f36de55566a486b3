package io.roost.reader.resp;

import static io.roost.reader.resp.IdArguments.LINE_END;
import static io.roost.reader.resp.IdArguments.encodeWord;
import static io.roost.reader.resp.IdArguments.readWord;

/**
 * A reusable view of a {@code GETBIT} or {@code SISMEMBER} command, parsed eight bytes at a time.
 * It accepts only what {@link RespCommand} would parse to the same check, and leaves every other
 * input, errors included, to that class. See journal/decisions/resp-throughput.md.
 */
final class CheckCommand {
  /** The parser reads, but ignores, up to this many bytes after the limit. */
  static final int PADDING_BYTES = 32;

  private static final long GETBIT_HEAD = encodeWord("*3\r\n$6\r\n");
  private static final long GETBIT_NAME = encodeWord("getbit\r\n");
  private static final long SISMEMBER_HEAD = encodeWord("*3\r\n$9\r\n");
  private static final long SISMEMBER_NAME_START = encodeWord("sismembe");
  private static final long SISMEMBER_NAME_END = encodeWord("member\r\n");
  private static final long LOWER_CASE_BITS = 0x2020_2020_2020_2020L;
  private static final long NAME_END_LOWER_CASE_BITS = LOWER_CASE_BITS >>> 16;
  private static final int MAX_KEY_LENGTH_DIGITS = 4;

  private int keyOffset;
  private int keyLength;
  private long parsedId;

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
    if (length == 0 || keyEnd >= limit || (char) readWord(source, position) != LINE_END) {
      return false;
    }
    parsedId = IdArguments.parseId(source, keyEnd, limit);
    return parsedId != IdArguments.NO_ID;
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

  int getKeyOffset() {
    return keyOffset;
  }

  int getKeyLength() {
    return keyLength;
  }

  int getId() {
    return (int) parsedId;
  }

  /** Returns the offset after the command. */
  int getEnd() {
    return IdArguments.getEnd(parsedId);
  }
}
