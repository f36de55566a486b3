package io.roost.query.check;

import io.roost.protocol.Expression;
import io.roost.query.plan.PlanNode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a check knows of each id in each segment, as bit sets with one row per id. Expressions are
 * evaluated in three-valued logic, 64 rows at a time. Not thread-safe.
 *
 * <p>A cell has a bit for "known" and a bit for its value. An unknown cell is <i>missing</i> if its
 * value bit is clear. Otherwise it is <i>delegated</i>: another reader determines it.
 */
final class OperandCells {
  /** For each segment and each 64 rows, the known bits and then the value bits. */
  private final long[] words;

  private int segmentCount;
  private int rowCount;
  private int wordCount;

  /** The second result of {@link #findTrueRows}. */
  private long falseRows;

  /** Creates missing cells. */
  OperandCells(int segmentCount, int rowCount) {
    this(segmentCount, rowCount, new long[getLength(segmentCount, rowCount)]);
  }

  /** Wraps {@code words}, which has at least the {@link #getLength} of these counts. */
  OperandCells(int segmentCount, int rowCount, long[] words) {
    this.segmentCount = segmentCount;
    this.rowCount = rowCount;
    this.wordCount = getWordCount(rowCount);
    this.words = words;
  }

  static int getLength(int segmentCount, int rowCount) {
    return 2 * segmentCount * getWordCount(rowCount);
  }

  static int getWordCount(int rowCount) {
    return (rowCount + Long.SIZE - 1) >>> 6;
  }

  int getWordCount() {
    return wordCount;
  }

  /** Changes the dimensions within the array's length, and makes every cell missing. */
  void reset(int newSegmentCount, int newRowCount) {
    segmentCount = newSegmentCount;
    rowCount = newRowCount;
    wordCount = getWordCount(rowCount);
    Arrays.fill(words, 0, 2 * segmentCount * wordCount, 0);
  }

  OperandCells copy() {
    return new OperandCells(
        segmentCount, rowCount, Arrays.copyOf(words, 2 * segmentCount * wordCount));
  }

  long[] getWords() {
    return words;
  }

  /** Returns the cells of the {@code selectedCount} given rows, with each unknown one delegated. */
  OperandCells delegateRows(long[] selectedRows, int selectedCount) {
    var selection = new OperandCells(segmentCount, selectedCount);
    for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
      for (int word = 0, row = 0; row < selectedCount; row += Long.bitCount(selectedRows[word++])) {
        int index = getIndex(segmentIndex, word);
        long known = Long.compress(words[index], selectedRows[word]);
        long values = Long.compress(words[index + 1] | ~words[index], selectedRows[word]);
        selection.setCells(segmentIndex, row >>> 6, known << row, values << row);
        if ((row & 63) + Long.bitCount(selectedRows[word]) > Long.SIZE) {
          selection.setCells(segmentIndex, (row >>> 6) + 1, known >>> -row, values >>> -row);
        }
      }
    }
    return selection;
  }

  /** Makes a delegated cell missing. */
  void setMissing(int segmentIndex, int row) {
    words[getIndex(segmentIndex, row >>> 6) + 1] &= ~(1L << row);
  }

  /** Returns one of {@link Expression}'s truth values. */
  byte getCell(int segmentIndex, int row) {
    int index = getIndex(segmentIndex, row >>> 6);
    return ((words[index] >>> row) & 1) == 0
        ? Expression.UNKNOWN
        : (byte) ((words[index + 1] >>> row) & 1);
  }

  /** Returns the bits of the rows that exist in a word. */
  long getRows(int word) {
    return word < wordCount - 1 ? -1 : -1L >>> -rowCount;
  }

  long getMissingRows(int segmentIndex, int word) {
    int index = getIndex(segmentIndex, word);
    return ~(words[index] | words[index + 1]);
  }

  /** Sets the known bits and the value bits of missing cells. */
  void setCells(int segmentIndex, int word, long knownRows, long trueRows) {
    int index = getIndex(segmentIndex, word);
    words[index] |= knownRows;
    words[index + 1] |= trueRows;
  }

  /** Sets a missing cell to one of {@link Expression}'s truth values. */
  void setCell(int segmentIndex, int row, byte value) {
    setCells(segmentIndex, row >>> 6, (value >> 1 ^ 1L) << row, (value & 1L) << row);
  }

  /** Returns the rows of a word for which {@code node} is known to be false. */
  long findFalseRows(PlanNode node, int word) {
    var _ = findTrueRows(node, word);
    return falseRows;
  }

  /** Writes the rows for which {@code root} is true, and returns whether all rows are decided. */
  boolean evaluateRows(PlanNode root, long[] members) {
    long undecidedRows = 0;
    for (int word = 0; word < wordCount; word++) {
      members[word] = findTrueRows(root, word) & getRows(word);
      undecidedRows |= ~(members[word] | falseRows) & getRows(word);
    }
    return undecidedRows == 0;
  }

  /** Returns one of {@link Expression}'s truth values for each row, from {@code offset} on. */
  void evaluateRows(PlanNode root, byte[] results, int offset) {
    for (int word = 0; word < wordCount; word++) {
      long trueRows = findTrueRows(root, word);
      long unknownRows = ~(trueRows | falseRows);
      for (int row = word << 6; row < Math.min(rowCount, (word + 1) << 6); row++) {
        results[offset + row] = (byte) ((trueRows >>> row & 1) | (unknownRows >>> row & 1) << 1);
      }
    }
  }

  /**
   * Returns the missing cells that can still affect their rows, at {@code segmentIndex * wordCount
   * + word}.
   */
  long[] findRequiredCells(PlanNode root) {
    long[] required = new long[segmentCount * wordCount];
    for (int word = 0; word < wordCount; word++) {
      var _ = markRequiredCells(root, word, getRows(word), required);
    }
    return required;
  }

  boolean hasRequiredCells(PlanNode root) {
    for (int word = 0; word < wordCount; word++) {
      if (markRequiredCells(root, word, getRows(word), null) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns those of {@code rows} that have a required cell below {@code node}. */
  private long markRequiredCells(PlanNode node, int word, long rows, long @Nullable [] required) {
    long markedRows = 0;
    if (node.kind == PlanNode.Kind.OPERAND) {
      markedRows = rows & getMissingRows(node.segmentIndex, word);
      if (required != null) {
        required[node.segmentIndex * wordCount + word] |= markedRows;
      }
      return markedRows;
    }
    long trueRows = findTrueRows(node, word);
    long unknownRows = rows & ~(trueRows | falseRows);
    if (unknownRows != 0) {
      for (PlanNode child : node.getChildren()) {
        markedRows |= markRequiredCells(child, word, unknownRows, required);
      }
    }
    return markedRows;
  }

  /** Returns the rows for which {@code node} is known to be true, and sets {@link #falseRows}. */
  private long findTrueRows(PlanNode node, int word) {
    long trueRows;
    long knownRows;
    if (node.kind == PlanNode.Kind.OPERAND) {
      int index = getIndex(node.segmentIndex, word);
      knownRows = words[index];
      trueRows = knownRows & words[index + 1];
    } else if (node.kind == PlanNode.Kind.AND) {
      trueRows = -1;
      knownRows = 0;
      for (PlanNode child : node.getChildren()) {
        trueRows &= findTrueRows(child, word);
        knownRows |= falseRows;
      }
      knownRows |= trueRows;
    } else {
      trueRows = 0;
      knownRows = -1;
      for (PlanNode child : node.getChildren()) {
        long childRows = findTrueRows(child, word);
        trueRows ^= childRows;
        knownRows &= childRows | falseRows;
      }
      trueRows &= knownRows;
    }
    trueRows ^= node.isNegated ? knownRows : 0;
    falseRows = knownRows ^ trueRows;
    return trueRows;
  }

  private int getIndex(int segmentIndex, int word) {
    return 2 * (segmentIndex * wordCount + word);
  }
}
