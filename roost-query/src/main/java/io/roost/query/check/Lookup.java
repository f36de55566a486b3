package io.roost.query.check;

import java.util.Arrays;

/** The rows of one segment that the same reader must answer. */
final class Lookup {
  final int segmentIndex;
  private char[] rows = new char[1];
  private int rowCount;

  Lookup(int segmentIndex) {
    this.segmentIndex = segmentIndex;
  }

  void addRow(int row) {
    if (rowCount == rows.length) {
      rows = Arrays.copyOf(rows, 4 * rowCount);
    }
    rows[rowCount++] = (char) row;
  }

  int getRowCount() {
    return rowCount;
  }

  int getRow(int index) {
    return rows[index];
  }

  int[] selectIds(int[] ids) {
    int[] selected = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      selected[i] = ids[rows[i]];
    }
    return selected;
  }

  /** Reorders the rows by their unsigned ids. */
  void sortRows(int[] ids) {
    long[] idRowPairs = new long[rowCount];
    Arrays.setAll(idRowPairs, i -> Integer.toUnsignedLong(ids[rows[i]]) << 16 | rows[i]);
    Arrays.sort(idRowPairs);
    for (int i = 0; i < rowCount; i++) {
      rows[i] = (char) idRowPairs[i];
    }
  }

  /** Sets the cells to the answers for {@link #selectIds}. */
  void setCells(OperandCells cells, boolean[] answers) {
    for (int i = 0; i < rowCount; i++) {
      long bit = 1L << rows[i];
      cells.setCells(segmentIndex, rows[i] >>> 6, bit, answers[i] ? bit : 0);
    }
  }
}
