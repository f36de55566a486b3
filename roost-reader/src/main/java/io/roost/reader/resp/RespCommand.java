package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.Arrays;
import java.util.Locale;

/** A reusable view of one RESP command, an array of bulk strings, over the bytes that hold it. */
final class RespCommand {
  static final int MAX_ARGUMENT_COUNT = 16_384;
  static final int MAX_COMMAND_BYTES = 384 << 10;

  static final int INCOMPLETE = -1;
  private static final int FIRST_ID_INDEX = 2;
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final byte[] INLINE_PING = "PING\r\n".getBytes(UTF_8);

  private byte[] bytes = new byte[0];
  private int[] offsets = new int[8];
  private int[] lengths = new int[8];
  private int[] ids = new int[8];

  /** The arguments from index 2 to this one, exclusive, have their values in {@link #ids}. */
  private int idsEndIndex;

  private int argumentCount;
  private int position;

  /**
   * Parses the command at {@code start}, and returns false if it does not end before {@code limit}.
   *
   * @throws RoostException {@code invalid_argument} for malformed or oversized input
   */
  boolean parse(byte[] source, int start, int limit) {
    bytes = source;
    position = start;
    // `redis-cli --pipe` sends an empty line before its last command.
    if (position < limit && source[position] == '\r') {
      position += 2;
    }
    if (position < limit && source[position] == INLINE_PING[0]) {
      return parseInlinePing(limit);
    }
    int count = parseLength('*', limit);
    if (count == INCOMPLETE) {
      return false;
    }
    if (count == 0 || count > MAX_ARGUMENT_COUNT) {
      throw createError("a command needs 1 to " + MAX_ARGUMENT_COUNT + " arguments, not " + count);
    }
    if (count > offsets.length) {
      offsets = new int[count];
      lengths = new int[count];
      ids = new int[count];
    }
    idsEndIndex = 0;
    for (int index = 0; index < count; index++) {
      if (index == FIRST_ID_INDEX && (index = parseIds(count, start, limit)) == count) {
        break;
      }
      int length = parseLength('$', limit);
      if (length == INCOMPLETE) {
        return false;
      }
      int end = position + length;
      if (end - start > MAX_COMMAND_BYTES) {
        throw createError("the command exceeds " + MAX_COMMAND_BYTES + " bytes");
      }
      if (end + 2 > limit) {
        return false;
      }
      if (source[end] != '\r' || source[end + 1] != '\n') {
        throw createError("argument " + index + " does not end after " + length + " bytes");
      }
      offsets[index] = position;
      lengths[index] = length;
      position = end + 2;
    }
    argumentCount = count;
    return true;
  }

  /** Parses the consecutive ids after the key, and returns the index of the next argument. */
  private int parseIds(int count, int start, int limit) {
    byte[] source = bytes;
    int idsLimit =
        Math.min(
            Math.min(limit, start + MAX_COMMAND_BYTES), source.length - CheckCommand.PADDING_BYTES);
    int index = FIRST_ID_INDEX;
    int offset = position;
    for (; index < count && offset < idsLimit; index++) {
      long parsedId = IdArguments.parseId(source, offset - 2, idsLimit);
      if (parsedId == IdArguments.NO_ID) {
        break;
      }
      // The header is "$D\r\n" or "$10\r\n". Bit 5 is set in '0' and clear in '\r'.
      offsets[index] = offset + 4 + ((source[offset + 2] >> 5) & 1);
      offset = IdArguments.getEnd(parsedId);
      lengths[index] = offset - 2 - offsets[index];
      ids[index] = (int) parsedId;
    }
    position = offset;
    idsEndIndex = index;
    return index;
  }

  /** Returns an argument as an id, or throws {@code invalid_argument}. */
  int getId(int index) {
    return index >= FIRST_ID_INDEX && index < idsEndIndex
        ? ids[index]
        : Ids.parseId("id", getString(index));
  }

  /** Parses the one inline command that is supported, because health checks send it. */
  private boolean parseInlinePing(int limit) {
    int end = position + INLINE_PING.length;
    if (end > limit) {
      return false;
    }
    if (!Arrays.equals(bytes, position, end, INLINE_PING, 0, INLINE_PING.length)) {
      throw createError("the only inline command is PING");
    }
    offsets[0] = position;
    lengths[0] = INLINE_PING.length - 2;
    argumentCount = 1;
    position = end;
    return true;
  }

  /** Returns the number after {@code marker} at {@code start}, or {@link #INCOMPLETE}. */
  int parseHeader(char marker, byte[] source, int start, int limit) {
    bytes = source;
    position = start;
    return parseLength(marker, limit);
  }

  private int parseLength(char marker, int limit) {
    byte[] source = bytes;
    int start = position;
    if (start >= limit) {
      return INCOMPLETE;
    }
    if (source[start] != marker) {
      throw createError("expected '" + marker + "', but found byte " + (source[start] & 0xFF));
    }
    int value = 0;
    for (int index = start + 1; index + 1 < limit; index++) {
      int digit = source[index] - '0';
      if (digit >= 0 && digit <= 9 && index - start <= MAX_LENGTH_DIGITS) {
        value = value * 10 + digit;
      } else if (source[index] == '\r' && source[index + 1] == '\n' && index > start + 1) {
        position = index + 2;
        return value;
      } else {
        throw createError("the length after '" + marker + "' is malformed");
      }
    }
    return INCOMPLETE;
  }

  private static RoostException createError(String reason) {
    return new RoostException(ErrorCode.INVALID_ARGUMENT, "Protocol error: " + reason);
  }

  /** Returns the offset after the command or header. */
  int getEnd() {
    return position;
  }

  /** Returns the number of arguments. Argument 0 is the command's name. */
  int getArgumentCount() {
    return argumentCount;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getOffset(int index) {
    return offsets[index];
  }

  int getLength(int index) {
    return lengths[index];
  }

  byte[] copyArgument(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index] + lengths[index]);
  }

  String getString(int index) {
    return new String(bytes, offsets[index], lengths[index], UTF_8);
  }

  /** Returns an argument in upper case. */
  String getKeyword(int index) {
    return getString(index).toUpperCase(Locale.ROOT);
  }

  /** Throws {@code invalid_argument} unless {@code minimum..maximum} arguments follow the name. */
  void checkArgumentCount(int minimum, int maximum) {
    Arguments.checkRange(
        "the number of arguments of " + getKeyword(0), argumentCount - 1, minimum, maximum);
  }

  /** Returns whether the name equals {@code lowerCaseLetters} in any letter case. */
  boolean hasName(byte[] lowerCaseLetters) {
    if (lengths[0] != lowerCaseLetters.length) {
      return false;
    }
    int offset = offsets[0];
    int difference = 0;
    for (int index = 0; index < lowerCaseLetters.length; index++) {
      difference |= (bytes[offset + index] | 0x20) ^ lowerCaseLetters[index];
    }
    return difference == 0;
  }
}
