package io.roost.writer.input;

import io.roost.protocol.RoostException;
import io.roost.writer.input.RowBuffer.Row;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a part a second time, as {@link Quoting#QUOTED_OR_ESCAPED}, which is what {@link
 * Quoting#BACKSLASH} meant in earlier releases. The part is ambiguous if that reading is valid for
 * every row and has other ids.
 */
final class UnquotedEscapeChecker {
  static final String AMBIGUOUS_BACKSLASH =
      "a backslash outside quotes could be an escape, which would select other ids; if it is one,"
          + " as in MySQL's exports, pass --quoting escaped. Otherwise export with all fields"
          + " quoted or, if no field contains a quote, pass --quoting standard";

  private final TableLayout layout;

  /** Without a header, 0 until the first row fixes it. */
  private int columnCount;

  /** The offset of this reading's next row. It is positive while that row starts later. */
  private int offset;

  private boolean isValid = true;
  private @Nullable RoostException firstDifference;

  UnquotedEscapeChecker(TableLayout layout) {
    this.layout = layout;
    this.columnCount = layout.header() == null ? 0 : layout.columnCount();
  }

  /**
   * Compares {@code id} with the rows that start within {@code row}, which the caller must consume
   * next. {@code id} is {@link Fields#NO_ID} for a blank row or a repeated header.
   */
  void compareRow(RowBuffer rows, Row row, long id) throws IOException {
    if (!isValid) {
      return;
    }
    int nextOffset = rows.findNextLine(row.end());
    boolean hasSameId = id == Fields.NO_ID;
    boolean hasOtherId = false;
    while (offset < nextOffset) {
      Row other =
          offset == 0 && !rows.hasBackslash(row.end())
              ? row
              : rows.peekRow(
                  offset, layout.delimiter(), Quoting.QUOTED_OR_ESCAPED, Integer.MAX_VALUE);
      // No export ends in an escaped line break.
      if (other == null || (!rows.hasByte(other.end()) && rows.isLineFeed(other.end() - 1))) {
        isValid = false;
        return;
      }
      long otherId = findId(other);
      if (otherId != Fields.NO_ID) {
        hasSameId |= otherId == id;
        hasOtherId |= otherId != id;
      } else if (other.countValues() > 0 && !layout.isRepeatedHeader(other.fields())) {
        isValid = false;
        return;
      }
      offset = rows.findNextLine(other.end());
    }
    offset -= nextOffset;
    if (firstDifference == null && (hasOtherId || !hasSameId)) {
      firstDifference = rows.createError(0, AMBIGUOUS_BACKSLASH);
    }
  }

  /** Throws if the part is ambiguous. All its rows must have been compared. */
  void checkPart() {
    if (isValid && firstDifference != null) {
      throw firstDifference;
    }
  }

  private long findId(Row row) {
    List<String> fields = row.fields();
    if (columnCount == 0) {
      columnCount = fields.size();
    }
    return fields.size() == columnCount && layout.columnIndex() < columnCount
        ? Fields.findId(fields.get(layout.columnIndex()))
        : Fields.NO_ID;
  }
}
