package io.roost.writer.input;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the ids are in the rows of one text part.
 *
 * @param delimiter if {@code columnCount} is 1, only decides whether a tab before an id is padding
 * @param otherColumns what the columns beside the id column may hold
 */
record TableLayout(
    char delimiter,
    int columnIndex,
    int columnCount,
    @Nullable Header header,
    OtherColumns otherColumns) {
  enum OtherColumns {
    /** An option selected the id column. */
    ANY,
    EMPTY,
    /** The first column is pandas' default index: 0, 1, 2 and so on. Any other may be the ids. */
    ROW_INDEX
  }

  boolean isRepeatedHeader(List<String> fields) {
    return header != null && header.isConfirmed() && header.fields().equals(fields);
  }

  /** Returns the id column's name if it is a number, as pandas' are, or {@link Fields#NO_ID}. */
  long findHeaderId() {
    return header == null ? Fields.NO_ID : Fields.findId(header.fields().get(columnIndex));
  }

  /**
   * Returns the offset of the first line before {@code end} that some quoting convention reads as a
   * row with an id other than {@code knownId}, or -1. Such a line must not be skipped on a guess.
   */
  int findOtherRow(RowBuffer rows, int end, long knownId) throws IOException {
    for (int offset = 0; offset < end; offset = rows.findNextLine(offset)) {
      for (Quoting quoting : Quoting.values()) {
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
