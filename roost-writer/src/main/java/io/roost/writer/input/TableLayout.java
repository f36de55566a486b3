package io.roost.writer.input;

import java.io.IOException;
import java.util.List;

/**
 * Where the ids are in the rows of one text part.
 *
 * @param delimiter unused if {@code columnCount} is 1
 * @param header the fields of the rows to skip as repeated headers, or an empty list
 * @param maxValueCount the most fields of a row that may have a value
 */
record TableLayout(
    char delimiter, int columnIndex, int columnCount, List<String> header, int maxValueCount) {
  private static final List<Quoting> QUOTINGS_WITHOUT_ESCAPES =
      List.of(Quoting.STANDARD, Quoting.NONE);

  TableLayout {
    header = List.copyOf(header);
  }

  /**
   * Returns the offset of the first line before {@code end} that some quoting convention reads as a
   * row with an id other than {@code knownId}, or -1. Such a line must not be skipped on a guess.
   */
  int findOtherRow(RowBuffer rows, int end, long knownId) throws IOException {
    List<Quoting> quotings =
        rows.hasBackslash(end) ? List.of(Quoting.values()) : QUOTINGS_WITHOUT_ESCAPES;
    for (int offset = 0; offset < end; offset = rows.findNextLine(offset)) {
      for (Quoting quoting : quotings) {
        String field = rows.peekField(offset, this, quoting);
        long id = field == null ? Fields.NO_ID : Fields.findId(field);
        if (id != Fields.NO_ID && id != knownId) {
          return offset;
        }
      }
    }
    return -1;
  }

  /** Throws if the row that ends at {@code end} spans a line that is a row by itself. */
  void checkSpannedLines(RowBuffer rows, int end, long id) throws IOException {
    int offset = end > rows.findLineEnd(0) ? findOtherRow(rows, end, id) : -1;
    if (offset >= 0) {
      throw rows.createError(
          0,
          ("a field includes line %d, which looks like a row; pass --quoting none if quotes"
                  + " are ordinary characters, or else --quoting standard or --quoting backslash")
              .formatted(rows.getLineNumber(offset)));
    }
  }
}
