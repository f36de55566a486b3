package io.roost.writer.input;

import io.roost.protocol.RoostException;
import io.roost.writer.input.RowBuffer.Row;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole table under one {@link Quoting} convention, beside {@link TableReader}, with its
 * own header, field count and row boundaries. The table is ambiguous if this reading is valid for
 * every row and has other ids. So a table that any convention wrote loads exactly or is refused,
 * whichever rows {@link TableReader} selects.
 */
final class AlternativeReading {
  private static final String AMBIGUOUS_BACKSLASH =
      "a backslash outside quotes could be an escape, which would select other ids; if it is one,"
          + " as in MySQL's exports, pass --quoting escaped. Otherwise export with all fields"
          + " quoted or, if no field contains a quote, pass --quoting standard";

  private final TableLayout layout;
  private final Quoting quoting;
  private final boolean isQuotingDeclared;
  private int columnIndex;

  /** Without a header, 0 until the first row fixes it. */
  private int columnCount;

  private @Nullable List<String> headerFields;

  /** The offset of this reading's next row. It is positive while that row starts later. */
  private int offset;

  private boolean isValid = true;
  private @Nullable RoostException firstDifference;

  AlternativeReading(TableLayout layout, Quoting quoting, boolean isQuotingDeclared) {
    this.layout = layout;
    this.quoting = quoting;
    this.isQuotingDeclared = isQuotingDeclared;
    this.columnIndex = layout.columnIndex();
  }

  /**
   * Reads the header at {@code start}. The caller must next consume the lines up to {@code end}.
   * {@code name} is the id column's name, or null if it is selected by index.
   */
  void readHeader(RowBuffer rows, int start, int end, @Nullable String name) throws IOException {
    Row header = peekRow(rows, start);
    if (header == null) {
      isValid = false;
      return;
    }
    List<String> fields = List.copyOf(header.fields());
    headerFields = fields;
    columnCount = fields.size();
    if (name != null) {
      columnIndex =
          IntStream.range(0, columnCount)
              .filter(index -> fields.get(index).equals(name))
              .findFirst()
              .orElse(columnCount);
    }
    offset = rows.findNextLine(header.end());
    compareRows(rows, end, Fields.NO_ID);
  }

  /**
   * Compares {@code id} with the rows that start on the lines up to {@code end}, which the caller
   * must consume next. {@code id} is {@link Fields#NO_ID} for a blank row or a header.
   */
  void compareRows(RowBuffer rows, int end, long id) throws IOException {
    if (!isValid) {
      return;
    }
    int nextOffset = rows.findNextLine(end);
    boolean hasSameId = id == Fields.NO_ID;
    long otherId = Fields.NO_ID;
    while (offset < nextOffset) {
      Row row = peekRow(rows, offset);
      // No export ends in an escaped line break.
      if (row == null || (!rows.hasByte(row.end()) && rows.isLineFeed(row.end() - 1))) {
        isValid = false;
        return;
      }
      long rowId = findId(row);
      if (rowId != Fields.NO_ID) {
        hasSameId |= rowId == id;
        otherId = rowId == id ? otherId : rowId;
      } else if (row.countValues() > 0 && !row.fields().equals(headerFields)) {
        isValid = false;
        return;
      }
      offset = rows.findNextLine(row.end());
    }
    offset -= nextOffset;
    if (firstDifference == null && (otherId != Fields.NO_ID || !hasSameId)) {
      firstDifference = rows.createError(0, describeDifference(id, otherId));
    }
  }

  /** Returns whether rows without quotes or escapes can be consumed without comparing them. */
  boolean isAligned() {
    return !isValid
        || (offset == 0
            && columnCount == layout.columnCount()
            && columnIndex == layout.columnIndex());
  }

  /** Returns whether this reading is still valid, and splits a field at a quoted delimiter. */
  boolean splitsQuotedFields() {
    return isValid && !quoting.hasQuotes();
  }

  /** Throws if the table is ambiguous. All its rows must have been compared. */
  void checkTable() {
    if (isValid && firstDifference != null) {
      throw firstDifference;
    }
  }

  private @Nullable Row peekRow(RowBuffer rows, int start) throws IOException {
    return quoting == Quoting.ESCAPED
        ? rows.peekEscapedRow(start, layout.delimiter())
        : rows.peekRow(start, layout.delimiter(), quoting, Integer.MAX_VALUE);
  }

  private long findId(Row row) {
    List<String> fields = row.fields();
    if (columnCount == 0 && row.countValues() > 0) {
      columnCount = fields.size();
    }
    return fields.size() == columnCount && columnIndex < columnCount
        ? Fields.findId(fields.get(columnIndex))
        : Fields.NO_ID;
  }

  private String describeDifference(long id, long otherId) {
    if (isQuotingDeclared) {
      return AMBIGUOUS_BACKSLASH;
    }
    return (id == Fields.NO_ID || otherId == Fields.NO_ID
            ? "a field includes lines that could be rows; "
            : "the id could be %d or %d; ".formatted(id, otherId))
        + TableReader.QUOTING_HINT;
  }
}
