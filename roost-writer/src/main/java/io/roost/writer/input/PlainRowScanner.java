package io.roost.writer.input;

import io.roost.protocol.Ids;

/**
 * Reads the ids of plain CSV rows without creating strings. Not thread-safe.
 *
 * <p>A plain row is one line that ends in LF or CRLF, uses quotes as RFC 4180 requires and has no
 * backslash before a quote, a delimiter or the line break. Its id has only digits and is neither a
 * total nor the column's name, and no field names a statistic. Invariant: the scanner consumes
 * whole plain rows only, and reports no errors. {@link TableReader} reads every other row.
 */
final class PlainRowScanner {
  private static final int MAX_DIGIT_COUNT = 10;

  private final ColumnTotal total;
  private final byte delimiter;
  private final int columnIndex;
  private final int columnCount;
  private final long headerId;
  private final boolean hasRowIndex;

  /** Has a line feed at {@link #limit}, which ends every scan. */
  private byte[] buffer = new byte[0];

  private int position;
  private int limit;
  private int fieldCount;

  /** The delimiter if a quoted one ends a scan, and otherwise a quote. */
  private byte quotedTextTerminator = '"';

  /** The last scanned row's id, or -1 if it is not plain. */
  private long id;

  PlainRowScanner(TableLayout layout, ColumnTotal total) {
    this.total = total;
    delimiter = (byte) layout.delimiter();
    columnIndex = layout.columnIndex();
    columnCount = layout.columnCount();
    headerId = layout.findHeaderId();
    hasRowIndex = layout.otherColumns() == TableLayout.OtherColumns.ROW_INDEX;
  }

  /** Sets whether a row with a delimiter within quotes is plain. */
  void setQuotedDelimitersAllowed(boolean isAllowed) {
    quotedTextTerminator = isAllowed ? (byte) '"' : delimiter;
  }

  /** Selects the bytes to scan, and overwrites the one at {@code limit}. */
  void wrapBytes(byte[] buffer, int position, int limit) {
    this.buffer = buffer;
    this.position = position;
    this.limit = limit;
    buffer[limit] = '\n';
  }

  /**
   * Fills {@code ids} from {@code startIndex} while plain rows follow, and returns their number.
   */
  int readIds(int[] ids, int startIndex) {
    int index = startIndex;
    while (index < ids.length) {
      int end = scanRow();
      if (end < 0 || fieldCount != columnCount || id < 0 || id == headerId || total.isTotal(id)) {
        break;
      }
      if (hasRowIndex
          && parseDigits(position, skipText(position, delimiter)) != total.getRowCount()) {
        break;
      }
      total.addId(id, false);
      ids[index++] = (int) id;
      position = end;
    }
    return index - startIndex;
  }

  /** Returns the offset of the first row that was not read. */
  int getPosition() {
    return position;
  }

  /** Sets {@link #fieldCount} and {@link #id}, and returns the next row's offset or -1. */
  private int scanRow() {
    int end = position - 1;
    int count = 0;
    do {
      int start = end + 1;
      boolean isQuoted = buffer[start] == '"';
      end = isQuoted ? skipQuotedField(start) : skipText(start, delimiter);
      if (end < 0 || (end > start && buffer[end - 1] == '\\')) {
        return -1;
      }
      if (count++ == columnIndex) {
        id = isQuoted ? parseDigits(start + 1, end - 1) : parseDigits(start, end);
      } else if (StatisticLabels.isLabel(buffer, start, end)) {
        return -1;
      }
    } while (buffer[end] == delimiter);
    fieldCount = count;
    if (buffer[end] == '\r') {
      end++;
    }
    return end < limit && buffer[end] == '\n' ? end + 1 : -1;
  }

  /** Returns the offset after the closing quote, or -1 if the field is not plain. */
  private int skipQuotedField(int start) {
    int end = start;
    while (buffer[end] == '"') {
      end = skipText(end + 1, quotedTextTerminator);
      if (buffer[end] != '"' || buffer[end - 1] == '\\') {
        return -1;
      }
      end++;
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
}
