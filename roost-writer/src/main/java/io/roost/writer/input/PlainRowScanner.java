package io.roost.writer.input;

import io.roost.protocol.Ids;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ids of plain CSV rows without creating strings. Not thread-safe.
 *
 * <p>A plain row is one line that ends in LF or CRLF, and uses quotes as RFC 4180 requires. Its id
 * has only digits. Invariant: the scanner consumes whole plain rows only, and reports no errors.
 * From the first other row on, {@link TableReader}'s general parser takes the input.
 */
final class PlainRowScanner {
  /** A row of up to half this length is always buffered whole. */
  private static final int BUFFER_LENGTH = 64 << 10;

  private static final int MAX_DIGIT_COUNT = 10;

  private final InputStream input;
  private final byte delimiter;

  /** Has a line feed at {@link #limit}, which ends every scan. */
  private final byte[] buffer = new byte[BUFFER_LENGTH + 1];

  private int position;
  private int limit;
  private boolean isAtEnd;
  private int fieldCount;

  /** The last scanned row's id, or -1 if it is not plain. */
  private long id;

  PlainRowScanner(InputStream input, char delimiter) {
    this.input = input;
    this.delimiter = (byte) delimiter;
  }

  /** Consumes and returns the next row, or returns null if it is not plain. */
  @Nullable InputStream readRow() throws IOException {
    int end = scanRow(-1);
    if (end < 0) {
      return null;
    }
    var row = new ByteArrayInputStream(Arrays.copyOfRange(buffer, position, end));
    position = end;
    return row;
  }

  /** Returns the number of ids read, which is below {@code ids.length} if no plain row follows. */
  int readIds(int[] ids, int columnIndex, int columnCount) throws IOException {
    for (int count = 0; count < ids.length; count++) {
      int end = scanRow(columnIndex);
      if (end < 0 || fieldCount != columnCount || id < 0) {
        return count;
      }
      ids[count] = (int) id;
      position = end;
    }
    return ids.length;
  }

  /** Returns the input that was not consumed. */
  InputStream getRemainingInput() {
    return new SequenceInputStream(
        new ByteArrayInputStream(buffer, position, limit - position), input);
  }

  /** Sets {@link #fieldCount} and {@link #id}, and returns the next row's offset or -1. */
  private int scanRow(int columnIndex) throws IOException {
    if (limit - position < BUFFER_LENGTH / 2 && !isAtEnd) {
      fillBuffer();
    }
    int end = position - 1;
    int count = 0;
    do {
      int start = end + 1;
      boolean isQuoted = buffer[start] == '"';
      end = isQuoted ? skipQuotedField(start) : skipText(start, delimiter);
      if (end < 0) {
        return -1;
      }
      if (count++ == columnIndex) {
        id = isQuoted ? parseDigits(start + 1, end - 1) : parseDigits(start, end);
      }
    } while (buffer[end] == delimiter);
    fieldCount = count;
    if (buffer[end] == '\r') {
      end++;
    }
    return end < limit && buffer[end] == '\n' ? end + 1 : -1;
  }

  /** Returns the offset after the closing quote, or -1 if the line ends first. */
  private int skipQuotedField(int start) {
    int end = start;
    while (buffer[end] == '"') {
      end = skipText(end + 1, (byte) '"');
      if (buffer[end++] != '"') {
        return -1;
      }
    }
    return end;
  }

  /** Returns the offset of the first quote, line break or {@code terminator}. */
  private int skipText(int start, byte terminator) {
    for (int offset = start; ; offset++) {
      byte value = buffer[offset];
      if (value == terminator
          || (value <= '"' && (value == '"' || value == '\n' || value == '\r'))) {
        return offset;
      }
    }
  }

  private long parseDigits(int start, int end) {
    long value = 0;
    for (int offset = start; offset < end; offset++) {
      int digit = buffer[offset] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return start == end || end - start > MAX_DIGIT_COUNT || value > Ids.MAX_ID ? -1 : value;
  }

  private void fillBuffer() throws IOException {
    limit -= position;
    System.arraycopy(buffer, position, buffer, 0, limit);
    position = 0;
    limit += input.readNBytes(buffer, limit, BUFFER_LENGTH - limit);
    isAtEnd = limit < BUFFER_LENGTH;
    buffer[limit] = '\n';
  }
}
