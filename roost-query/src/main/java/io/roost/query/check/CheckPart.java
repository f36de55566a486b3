package io.roost.query.check;

import io.roost.protocol.Expression;
import io.roost.query.version.ResolvedVersions;
import java.util.List;

/**
 * What one peer must determine for a check: some cells of some of its ids. The part also has the
 * cells that are already known, so that the peer neither probes nor waits for an operand that the
 * others make irrelevant.
 */
public final class CheckPart {
  /** Accepts or rejects a cell. */
  public interface CellPredicate {
    boolean test(int segmentIndex, int id);
  }

  private final CheckRequest request;
  private final List<Lookup> lookups;

  /** The rows of the check that the part has, and the number of them before each word. */
  private final long[] selectedRows;

  private final int[] rowCountsBefore;
  private final int[] ids;
  private final OperandCells cells;

  CheckPart(CheckRequest request, List<Lookup> lookups) {
    this.request = request;
    this.lookups = lookups;
    selectedRows = new long[request.cells().getWordCount()];
    for (Lookup lookup : lookups) {
      for (int i = 0, row = 0; i < lookup.getRowCount(); i++) {
        row = lookup.getRow(i, row);
        selectedRows[row >>> 6] |= 1L << row;
      }
    }
    rowCountsBefore = new int[selectedRows.length + 1];
    for (int word = 0; word < selectedRows.length; word++) {
      rowCountsBefore[word + 1] = rowCountsBefore[word] + Long.bitCount(selectedRows[word]);
    }
    ids = new int[rowCountsBefore[selectedRows.length]];
    cells = request.cells().delegateRows(selectedRows, ids.length);
    for (Lookup lookup : lookups) {
      for (int i = 0, row = 0; i < lookup.getRowCount(); i++) {
        row = lookup.getRow(i, row);
        int partRow = getPartRow(row);
        ids[partRow] = request.ids()[row];
        cells.setMissing(lookup.segmentIndex, partRow);
      }
    }
  }

  public Expression getExpression() {
    return request.prepared().getExpression();
  }

  public ResolvedVersions getVersions() {
    return request.versions();
  }

  /** The caller must not modify the array. */
  public int[] getIds() {
    return ids;
  }

  /** Returns the cells as docs/protocol.md encodes them. The caller must not modify the array. */
  public long[] getCells() {
    return cells.getWords();
  }

  /** Returns whether {@code predicate} accepts every cell that the peer must determine. */
  public boolean allMatch(CellPredicate predicate) {
    for (Lookup lookup : lookups) {
      for (int i = 0, row = 0; i < lookup.getRowCount(); i++) {
        row = lookup.getRow(i, row);
        if (!predicate.test(lookup.segmentIndex, request.ids()[row])) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the request that determines the part's cells through {@code router}. */
  CheckRequest createRetry(PeerRouter router) {
    return new CheckRequest(
        request.context(), true, router, request.prepared(), request.versions(), ids, cells.copy());
  }

  /** Sets the check's cells from the peer's. Those that the peer did not need stay missing. */
  void applyReply(long[] replyCells) {
    var reply = new OperandCells(request.getOperandCount(), ids.length, replyCells);
    for (Lookup lookup : lookups) {
      for (int i = 0, row = 0; i < lookup.getRowCount(); i++) {
        row = lookup.getRow(i, row);
        byte value = reply.getCell(lookup.segmentIndex, getPartRow(row));
        request.cells().setCell(lookup.segmentIndex, row, value);
      }
    }
  }

  private int getPartRow(int row) {
    return rowCountsBefore[row >>> 6] + Long.bitCount(selectedRows[row >>> 6] & ((1L << row) - 1));
  }
}
