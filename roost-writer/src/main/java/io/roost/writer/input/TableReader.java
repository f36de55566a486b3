package io.roost.writer.input;

import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.RoostException;
import io.roost.writer.input.RowBuffer.Row;
import io.roost.writer.input.TableLayout.OtherColumns;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the id column from the rows below the header of a part that has several columns.
 *
 * <p>Invariant: unless an option fixes the {@link Quoting}, a row is accepted only if every
 * convention that reads it as a valid row finds the same id, and none of them joins lines that are
 * rows by themselves. The first convention that can split the row must not find another id, even
 * among too few or too many fields: another one could make a damaged row valid by shifting its
 * columns. The whole table is also compared with each {@link AlternativeReading}.
 */
final class TableReader {
  static final String QUOTING_HINT = "pass --quoting standard, backslash, none or escaped";

  private static final Pattern ESCAPE_CHARACTER = Pattern.compile("[\\\\\"\r\n]");

  /** A matching total, unless the next row shows that it is data. */
  private record SuspectedTotal(long id, long lineNumber, boolean hasExactLabel, String problem) {
    /** An exact label needs the next id of a sequence, and any other only a row without a label. */
    boolean isRefutedBy(Row nextRow, long nextId) {
      return nextId == id + 1 || (!hasExactLabel && !ColumnTotal.hasSummaryLabel(nextRow.fields()));
    }

    RoostException createError(RowBuffer rows) {
      return InputErrors.createLineError(
          rows.getName(),
          lineNumber,
          problem + "; remove the row or, if it is data, pass --no-totals");
    }
  }

  private final TableLayout layout;
  private final long headerId;
  private final List<Quoting> quotings;
  private final boolean hasNoTotals;
  private final IdCollector collector;
  private final List<AlternativeReading> alternativeReadings;
  private final ColumnTotal total = new ColumnTotal();
  private final int[] ids = new int[IdSetBuilder.BATCH_SIZE];
  private @Nullable SuspectedTotal suspectedTotal;

  /** A mean or an unlabelled count. It is a total if only summary rows follow it in its table. */
  private @Nullable SuspectedTotal suspectedFooter;

  TableReader(
      TableLayout layout,
      TextOptions options,
      List<AlternativeReading> alternativeReadings,
      IdCollector collector) {
    this.layout = layout;
    this.headerId = layout.findHeaderId();
    this.quotings = options.listQuotings();
    this.hasNoTotals = options.hasNoTotals();
    this.collector = collector;
    this.alternativeReadings = alternativeReadings;
  }

  void readRows(RowBuffer rows) throws IOException {
    var scanner = new PlainRowScanner(layout, total);
    boolean canScan =
        quotings.contains(Quoting.STANDARD) && layout.otherColumns() != OtherColumns.EMPTY;
    int idCount = 0;
    while (rows.hasByte(0)) {
      long id = readRow(rows);
      if (id != Fields.NO_ID) {
        ids[idCount++] = (int) id;
      }
      if (canScan
          && suspectedTotal == null
          && suspectedFooter == null
          && alternativeReadings.stream().allMatch(AlternativeReading::isAligned)) {
        scanner.setQuotedDelimitersAllowed(
            alternativeReadings.stream().noneMatch(AlternativeReading::splitsQuotedFields));
        idCount += rows.consumePlainRows(scanner, ids, idCount);
      }
      if (idCount == ids.length) {
        collector.addIds(ids, idCount);
        idCount = 0;
      }
    }
    alternativeReadings.forEach(AlternativeReading::checkTable);
    checkTableEnd(rows);
    collector.addIds(ids, idCount);
  }

  /** Consumes a row. Returns {@link Fields#NO_ID} for a blank row or a repeated header. */
  private long readRow(RowBuffer rows) throws IOException {
    Row row = rows.peekRow(0, layout.delimiter(), quotings.getFirst(), Integer.MAX_VALUE);
    long id = findId(row);
    if (row != null
        && id == Fields.NO_ID
        && (row.countValues() == 0 || layout.isRepeatedHeader(row.fields()))) {
      if (row.countValues() > 0) {
        checkTableEnd(rows); // It ends one of several concatenated tables.
      }
      compareReadings(rows, row, id);
      rows.consumeLines(row.end());
      return id;
    }
    if (quotings.size() == 1) {
      if (row == null || id == Fields.NO_ID) {
        throw rows.createError(0, describeInvalidRow(row));
      }
    } else if (row == null || id == Fields.NO_ID || rows.hasBackslash(row.end())) {
      row = compareQuotings(rows, row);
      id = findId(row);
    } else {
      // Without a backslash, another valid reading can differ only by ending at a line break.
      layout.checkSpannedLines(rows, row.end(), id);
    }
    compareReadings(rows, row, id);
    checkOtherColumns(rows, row);
    if (id == headerId && layout.isRepeatedHeader(row.fields())) {
      throw rows.createError(0, Header.AMBIGUOUS_REPEAT);
    }
    boolean hasStatisticLabel = !hasNoTotals && StatisticLabels.hasLabel(row.fields());
    if (!hasNoTotals) {
      checkTotal(rows, row, id);
      checkFooter(rows, row, id, hasStatisticLabel);
    }
    total.addId(id, hasStatisticLabel || suspectedFooter != null);
    if (rows.hasLiteralReturns()
        && !rows.isLineFeed(row.end())
        && quotings.size() > 1
        && findId(rows.peekEscapedRow(0, layout.delimiter())) == Fields.NO_ID) {
      rows.disableLiteralReturns(); // MySQL's convention does not fit this part.
    }
    rows.consumeLines(row.end());
    return id;
  }

  private void compareReadings(RowBuffer rows, Row row, long id) throws IOException {
    boolean isPlain = rows.isPlainLine(row.end());
    for (AlternativeReading reading : alternativeReadings) {
      if (!isPlain || !reading.isAligned()) {
        reading.compareRows(rows, row.end(), id);
      }
    }
  }

  private void checkTotal(RowBuffer rows, Row row, long id) {
    if (suspectedTotal != null && !suspectedTotal.isRefutedBy(row, id)) {
      throw suspectedTotal.createError(rows);
    }
    suspectedTotal = null;
    if (total.isTotal(id) && ColumnTotal.hasLabel(row.fields())) {
      total.markAmbiguousRow(id);
      if (total.isRepeatedId(id)) {
        return; // The set is the same either way.
      }
      suspectedTotal =
          new SuspectedTotal(
              id,
              rows.getLineNumber(0),
              ColumnTotal.hasExactLabel(row.fields()),
              "the row is labelled as a total, and %d is the sum or number of the ids above it"
                  .formatted(id));
      if (!total.canBeInSequence(id)) {
        throw suspectedTotal.createError(rows);
      }
    } else if (total.isUnlabelledSum(id)) {
      throw createSuspicion(rows, id, "sum").createError(rows);
    }
  }

  private void checkFooter(RowBuffer rows, Row row, long id, boolean hasStatisticLabel) {
    if (suspectedFooter != null && ColumnTotal.hasSummaryLabel(row.fields())) {
      return;
    }
    suspectedFooter = null;
    if (hasStatisticLabel && !total.isRepeatedId(id) && total.isMean(id, row.fields())) {
      suspectedFooter = createSuspicion(rows, id, "mean");
    } else if (total.isUnlabelledCount(id)) {
      suspectedFooter = createSuspicion(rows, id, "number");
    }
  }

  private static SuspectedTotal createSuspicion(RowBuffer rows, long id, String statistic) {
    return new SuspectedTotal(
        id,
        rows.getLineNumber(0),
        false,
        "the row may be a total, since %d is the %s of the ids above it".formatted(id, statistic));
  }

  private void checkTableEnd(RowBuffer rows) {
    SuspectedTotal suspected = suspectedTotal == null ? suspectedFooter : suspectedTotal;
    if (suspected != null) {
      throw suspected.createError(rows);
    }
  }

  /** Throws if no option selected the id column, and another one could hold the ids. */
  private void checkOtherColumns(RowBuffer rows, Row row) {
    boolean isUnambiguous =
        switch (layout.otherColumns()) {
          case ANY -> true;
          case EMPTY -> row.countValues() == 1;
          case ROW_INDEX -> Fields.findId(row.fields().getFirst()) == total.getRowCount();
        };
    if (!isUnambiguous) {
      Header header = layout.header();
      throw header == null
          ? rows.createError(0, Columns.describeAmbiguous(row.fields()))
          : InputErrors.createLineError(
              rows.getName(), header.lineNumber(), Columns.describeAmbiguous(header.fields()));
    }
  }

  /** Returns the first valid reading of a row, which the first convention read as {@code first}. */
  private Row compareQuotings(RowBuffer rows, @Nullable Row first) throws IOException {
    Row firstSplit = null;
    Row selected = null;
    for (Quoting quoting : quotings) {
      Row row =
          quoting == quotings.getFirst()
              ? first
              : rows.peekRow(
                  0,
                  layout.delimiter(),
                  quoting,
                  firstSplit == null ? Integer.MAX_VALUE : layout.columnCount() + 1);
      if (row == null) {
        continue;
      }
      if (firstSplit == null) {
        if (!quoting.hasQuotes() && Fields.hasUnclosedField(rows.peekLine(0), layout.delimiter())) {
          break;
        }
        firstSplit = row;
      }
      long id = findId(row);
      if (id == Fields.NO_ID) {
        continue;
      }
      layout.checkSpannedLines(rows, row.end(), id);
      if (selected == null) {
        selected = row;
      } else if (id != findId(selected)) {
        throw rows.createError(
            0, "the id could be %d or %d; %s".formatted(findId(selected), id, QUOTING_HINT));
      }
    }
    if (selected == null || firstSplit == null || contradictsId(firstSplit, findId(selected))) {
      throw rows.createError(0, describeInvalidRow(firstSplit));
    }
    return selected;
  }

  private long findId(@Nullable Row row) {
    return row == null || row.fields().size() != layout.columnCount()
        ? Fields.NO_ID
        : Fields.findId(row.fields().get(layout.columnIndex()));
  }

  /**
   * Returns whether {@code row}, which may have any number of fields, has a value other than {@code
   * id} in the id column. In a row with too many, text there is the rest of an escaped field.
   */
  private boolean contradictsId(Row row, long id) {
    List<String> fields = row.fields();
    long otherId =
        layout.columnIndex() < fields.size()
            ? Fields.findId(fields.get(layout.columnIndex()))
            : Fields.NO_ID;
    return otherId != id && (otherId != Fields.NO_ID || fields.size() <= layout.columnCount());
  }

  private String describeInvalidRow(@Nullable Row row) {
    String hint =
        quotings.size() == 1
            ? ""
            : "; if backslashes are escapes, pass --quoting backslash or, for unquoted fields, --quoting escaped";
    if (row == null) {
      return RowBuffer.MALFORMED_ROW
          + (hint.isEmpty()
              ? ""
              : "; if the input is complete and quotes are ordinary characters, pass --quoting none")
          + hint;
    }
    if (row.fields().size() != layout.columnCount()) {
      return "the row has %d fields, but the first row has %d%s"
          .formatted(row.fields().size(), layout.columnCount(), hint);
    }
    boolean hasEscapes = ESCAPE_CHARACTER.matcher(String.join("", row.fields())).find();
    return Fields.describeInvalidId(row.fields().get(layout.columnIndex()))
        + (hasEscapes ? hint : "");
  }
}
