package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Splits UTF-8 text into lines and rows without consuming it, so that the same bytes can be read
 * with several delimiters and {@link Quoting} conventions. Offsets count from the first unconsumed
 * byte. Not thread-safe.
 */
final class RowBuffer {
  /** Also the limit of all offsets. */
  static final int MAX_ROW_LENGTH = 4 << 20;

  static final String MALFORMED_ROW =
      "a quote is misplaced or never closed, or the row is longer than "
          + MAX_ROW_LENGTH
          + " bytes";

  private static final int END_OF_INPUT = -1;
  private static final int OVER_LIMIT = -2;

  /**
   * One reading of a row.
   *
   * @param fields the values without surrounding quotes and spaces; escapes are not decoded. The
   *     list may be a view that is valid only until the next bytes are consumed.
   * @param end the offset of the line break that ends the row
   */
  record Row(List<String> fields, int end) {
    int countValues() {
      int valueCount = 0;
      for (String field : fields) {
        valueCount += field.isEmpty() ? 0 : 1;
      }
      return valueCount;
    }
  }

  /** Decodes a field only when it is read. */
  private final class FieldList extends AbstractList<String> {
    /** Field i lies between the offsets at i and i + 1, both exclusive. */
    private int[] boundaries = new int[8];

    private int fieldCount;

    FieldList(int start) {
      boundaries[0] = start - 1;
    }

    void addField(int end) {
      if (++fieldCount == boundaries.length) {
        boundaries = Arrays.copyOf(boundaries, 2 * fieldCount);
      }
      boundaries[fieldCount] = end;
    }

    @Override
    public String get(int index) {
      Objects.checkIndex(index, fieldCount);
      return Fields.unquote(decodeText(boundaries[index] + 1, boundaries[index + 1]));
    }

    @Override
    public int size() {
      return fieldCount;
    }
  }

  private final String name;
  private final InputStream input;

  /** The last byte is reserved for {@link PlainRowScanner}. */
  private byte[] buffer = new byte[64 << 10];

  private int position;
  private int limit;
  private boolean isAtEnd;
  private long lineNumber = 1;
  private boolean hasLiteralReturns;

  RowBuffer(String name, InputStream input) {
    this.name = name;
    this.input = input;
  }

  String getName() {
    return name;
  }

  /**
   * MySQL does not escape a CR within a field. If the first row ends in LF or CRLF, a CR by itself
   * no longer ends a row with backslash escapes. In that row, only a CR before an escaped LF is
   * data, since no field count could reveal that rows were joined.
   */
  void detectLiteralReturns() throws IOException {
    int end = findLineEnd(0);
    while (hasByte(end)
        && (isEscaped(0, end)
            || (peekByte(end) == '\r' && peekByte(end + 1) == '\\' && peekByte(end + 2) == '\n'))) {
      end = findLineEnd(end + 1);
    }
    hasLiteralReturns = isLineFeed(end);
  }

  boolean hasLiteralReturns() {
    return hasLiteralReturns;
  }

  /** Makes every CR a line break again. */
  void disableLiteralReturns() {
    hasLiteralReturns = false;
  }

  /** Returns the number of the line that starts at {@code offset}, which was already scanned. */
  long getLineNumber(int offset) {
    long number = lineNumber;
    byte previous = 0;
    for (int index = position; index < position + offset; index++) {
      byte value = buffer[index];
      number += value == '\r' || (value == '\n' && previous != '\r') ? 1 : 0;
      previous = value;
    }
    return number;
  }

  RoostException createError(int offset, String problem) {
    return InputErrors.createLineError(name, getLineNumber(offset), problem);
  }

  boolean hasByte(int offset) throws IOException {
    return peekByte(offset) >= 0;
  }

  String peekLine(int offset) throws IOException {
    return decodeText(offset, findLineEnd(offset));
  }

  /** Returns the offset of the first line break from {@code offset}, or of the end of input. */
  int findLineEnd(int offset) throws IOException {
    return findByte(offset, '\n', '\r', '\r');
  }

  int findNextLine(int offset) throws IOException {
    int end = findLineEnd(offset);
    int lineBreak = peekByte(end);
    return lineBreak < 0 ? end : end + (lineBreak == '\r' && peekByte(end + 1) == '\n' ? 2 : 1);
  }

  /** Returns whether a backslash precedes {@code end}, which was already scanned. */
  boolean hasBackslash(int end) {
    for (int index = position; index < position + end; index++) {
      if (buffer[index] == '\\') {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the bytes before {@code end} are one row under every {@link Quoting}. */
  boolean isPlainLine(int end) throws IOException {
    return isLineFeed(end) && findByte(0, '"', '\\', '\n') >= end;
  }

  /** Consumes all lines up to and including the one that contains {@code offset}. */
  void consumeLines(int offset) throws IOException {
    int length = findNextLine(offset);
    if (length >= MAX_ROW_LENGTH) {
      throw createError(0, "the row is longer than " + MAX_ROW_LENGTH + " bytes");
    }
    lineNumber = getLineNumber(length);
    position += length;
  }

  /** Consumes the plain rows that are next and already buffered, and returns their number. */
  int consumePlainRows(PlainRowScanner scanner, int[] ids, int startIndex) {
    scanner.wrapBytes(buffer, position, limit);
    int rowCount = scanner.readIds(ids, startIndex);
    position = scanner.getPosition();
    lineNumber += rowCount;
    return rowCount;
  }

  /** Returns the unconsumed input. This buffer must not be read afterwards. */
  InputStream getRemainingInput() {
    return new SequenceInputStream(
        new ByteArrayInputStream(buffer, position, limit - position), input);
  }

  /**
   * Splits the row at {@code offset}, but stops after {@code maxFieldCount} fields. Returns null if
   * a quote is never closed, text follows a closing quote, or the row is too long.
   */
  @Nullable Row peekRow(int offset, char delimiter, Quoting quoting, int maxFieldCount)
      throws IOException {
    var fields = new FieldList(offset);
    int end = offset - 1;
    do {
      int start = end + 1;
      end = findFieldEnd(start, delimiter, quoting);
      if (end < 0 || peekByte(end) == OVER_LIMIT) {
        return null;
      }
      fields.addField(end);
    } while (peekByte(end) == delimiter && fields.size() < maxFieldCount);
    return new Row(fields, end);
  }

  /**
   * Splits the row at {@code offset} as MySQL writes it, where only an unescaped LF ends a row.
   * Returns null if there is no such LF.
   */
  @Nullable Row peekEscapedRow(int offset, char delimiter) throws IOException {
    boolean hadLiteralReturns = hasLiteralReturns;
    hasLiteralReturns = true;
    Row row = peekRow(offset, delimiter, Quoting.ESCAPED, Integer.MAX_VALUE);
    hasLiteralReturns = hadLiteralReturns;
    return row != null && isLineFeed(row.end()) ? row : null;
  }

  /** Returns whether the line break at {@code offset} is an LF or a CRLF. */
  boolean isLineFeed(int offset) throws IOException {
    return peekByte(offset) == '\n' || peekByte(offset + 1) == '\n';
  }

  /**
   * Returns the id column of the row at {@code offset}, or null if the row is malformed or too
   * short.
   */
  @Nullable String peekField(int offset, TableLayout layout, Quoting quoting) throws IOException {
    Row row = peekRow(offset, layout.delimiter(), quoting, layout.columnCount());
    return row == null || row.fields().size() < layout.columnCount()
        ? null
        : row.fields().get(layout.columnIndex());
  }

  /** Returns -1 if the field is malformed. */
  private int findFieldEnd(int start, char delimiter, Quoting quoting) throws IOException {
    int offset = skipSpaces(start, delimiter);
    if (!quoting.hasQuotes() || peekByte(offset) != '"') {
      int end = findByte(offset, delimiter, '\n', '\r');
      while (quoting.hasUnquotedEscapes()
          && hasByte(end)
          && (isEscaped(offset, end) || isLiteralReturn(end))) {
        end = findByte(end + 1, delimiter, '\n', '\r');
      }
      return end;
    }
    for (int end = findQuote(offset + 1); hasByte(end); end = findQuote(end + 1)) {
      if (quoting == Quoting.STANDARD && peekByte(end + 1) == '"') {
        end++;
      } else if (!quoting.hasEscapes() || !isEscaped(offset, end)) {
        end = skipSpaces(end + 1, delimiter);
        return isFieldEnd(peekByte(end), delimiter) ? end : -1;
      }
    }
    return -1;
  }

  private boolean isLiteralReturn(int offset) throws IOException {
    return hasLiteralReturns
        && peekByte(offset) == '\r'
        && peekByte(offset + 1) != '\n'
        && hasByte(offset + 1);
  }

  private int findQuote(int start) throws IOException {
    return findByte(start, '"', '"', '"');
  }

  /** Returns whether an odd number of backslashes after {@code start} precedes {@code offset}. */
  private boolean isEscaped(int start, int offset) {
    int count = 0;
    while (offset - count > start && buffer[position + offset - count - 1] == '\\') {
      count++;
    }
    return count % 2 == 1;
  }

  /** Returns the offset of the first of three characters, or the first offset without a byte. */
  private int findByte(int start, char first, char second, char third) throws IOException {
    int offset = start;
    while (hasByte(offset)) {
      for (int index = position + offset; index < limit; index++) {
        byte value = buffer[index];
        if (value == first || value == second || value == third) {
          return index - position;
        }
      }
      offset = limit - position;
    }
    return offset;
  }

  private int skipSpaces(int start, char delimiter) throws IOException {
    for (int offset = start; ; offset++) {
      int value = peekByte(offset);
      if (value == delimiter || (value != ' ' && value != '\t')) {
        return offset;
      }
    }
  }

  private static boolean isFieldEnd(int value, char delimiter) {
    return value == delimiter || value == '\n' || value == '\r' || value < 0;
  }

  private String decodeText(int start, int end) {
    return new String(buffer, position + start, end - start, UTF_8);
  }

  private int peekByte(int offset) throws IOException {
    return position + offset < limit ? buffer[position + offset] & 0xFF : fillBuffer(offset);
  }

  /** Reads up to the byte at {@code offset}, and returns it. */
  private int fillBuffer(int offset) throws IOException {
    while (position + offset >= limit) {
      if (offset >= MAX_ROW_LENGTH) {
        return OVER_LIMIT;
      }
      if (isAtEnd) {
        return END_OF_INPUT;
      }
      if (limit == buffer.length - 1) {
        limit -= position;
        byte[] target = 2 * limit > buffer.length ? new byte[2 * limit] : buffer;
        System.arraycopy(buffer, position, target, 0, limit);
        buffer = target;
        position = 0;
      }
      int count =
          input.read(buffer, limit, Math.min(buffer.length - 1, position + MAX_ROW_LENGTH) - limit);
      isAtEnd = count < 0;
      limit += Math.max(count, 0);
    }
    return buffer[position + offset] & 0xFF;
  }
}
