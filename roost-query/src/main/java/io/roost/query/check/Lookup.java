package io.roost.query.check;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment that the same reader must answer. A few are a list, and many are a
 * bitmap, since the lists of the widest batch would take 8 MB.
 */
final class Lookup {
  private static final int MAX_LISTED_ROW_COUNT = 256;

  final int segmentIndex;
  private char[] rows = new char[1];

  /** The rows that follow those in {@code rows}. */
  private @Nullable BitSet laterRows;

  private int rowCount;

  Lookup(int segmentIndex) {
    this.segmentIndex = segmentIndex;
  }

  /** Requires a {@code row} above all earlier ones. */
  void addRow(int row) {
    if (rowCount >= MAX_LISTED_ROW_COUNT) {
      laterRows = laterRows == null ? new BitSet() : laterRows;
      laterRows.set(row);
    } else {
      rows = rowCount == rows.length ? Arrays.copyOf(rows, 4 * rowCount) : rows;
      rows[rowCount] = (char) row;
    }
    rowCount++;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the row at {@code index}, given the row before it, or any value for index 0. */
  int getRow(int index, int previousRow) {
    return laterRows == null || index < MAX_LISTED_ROW_COUNT
        ? rows[index]
        : laterRows.nextSetBit(previousRow + 1);
  }

  int[] selectIds(int[] ids) {
    int[] selected = new int[rowCount];
    for (int i = 0, row = 0; i < rowCount; i++) {
      row = getRow(i, row);
      selected[i] = ids[row];
    }
    return selected;
  }

  /** Returns a lookup with these rows in the order of their unsigned ids. It takes no more rows. */
  Lookup sortRows(int[] ids) {
    if (rowCount == 1) {
      return this;
    }
    long[] idRowPairs = new long[rowCount];
    for (int i = 0, row = 0; i < rowCount; i++) {
      row = getRow(i, row);
      idRowPairs[i] = Integer.toUnsignedLong(ids[row]) << 16 | row;
    }
    Arrays.sort(idRowPairs);
    var sorted = new Lookup(segmentIndex);
    sorted.rowCount = rowCount;
    sorted.rows = new char[rowCount];
    for (int i = 0; i < rowCount; i++) {
      sorted.rows[i] = (char) idRowPairs[i];
    }
    return sorted;
  }

  /** Sets the cells to the answers for {@link #selectIds}. */
  void setCells(OperandCells cells, boolean[] answers) {
    for (int i = 0, row = 0; i < rowCount; i++) {
      row = getRow(i, row);
      long bit = 1L << row;
      cells.setCells(segmentIndex, row >>> 6, bit, answers[i] ? bit : 0);
    }
  }
}
