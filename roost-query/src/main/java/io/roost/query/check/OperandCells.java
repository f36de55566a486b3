package io.roost.query.check;

import io.roost.protocol.Expression;
import io.roost.query.plan.PlanNode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a check knows of each id in each operand, as bit sets with one row per id. Expressions are
 * evaluated in three-valued logic, 64 rows at a time. Not thread-safe.
 *
 * <p>A cell has a bit for "known" and a bit for its value. An unknown cell is <i>missing</i> if its
 * value bit is clear. Otherwise it is <i>delegated</i>: another reader determines it.
 */
final class OperandCells {
  /** For each operand and each 64 rows, the known bits and then the value bits. */
  private final long[] words;

  private int operandCount;
  private int rowCount;
  private int wordCount;

  /** The second result of {@link #findTrueRows}. */
  private long falseRows;

  /** Creates missing cells. */
  OperandCells(int operandCount, int rowCount) {
    this(operandCount, rowCount, new long[getLength(operandCount, rowCount)]);
  }

  /** Wraps {@code words}, which has at least the {@link #getLength} of these counts. */
  OperandCells(int operandCount, int rowCount, long[] words) {
    this.operandCount = operandCount;
    this.rowCount = rowCount;
    this.wordCount = getWordCount(rowCount);
    this.words = words;
  }

  static int getLength(int operandCount, int rowCount) {
    return 2 * operandCount * getWordCount(rowCount);
  }

  static int getWordCount(int rowCount) {
    return (rowCount + Long.SIZE - 1) >>> 6;
  }

  int getWordCount() {
    return wordCount;
  }

  /** Changes the dimensions within the array's length, and makes every cell missing. */
  void reset(int newOperandCount, int newRowCount) {
    operandCount = newOperandCount;
    rowCount = newRowCount;
    wordCount = getWordCount(rowCount);
    Arrays.fill(words, 0, 2 * operandCount * wordCount, 0);
  }

  OperandCells copy() {
    return new OperandCells(
        operandCount, rowCount, Arrays.copyOf(words, 2 * operandCount * wordCount));
  }

  long[] getWords() {
    return words;
  }

  /** Returns the cells of the {@code selectedCount} given rows, with each unknown one delegated. */
  OperandCells delegateRows(long[] selectedRows, int selectedCount) {
    var selection = new OperandCells(operandCount, selectedCount);
    for (int operandIndex = 0; operandIndex < operandCount; operandIndex++) {
      for (int word = 0, row = 0; row < selectedCount; row += Long.bitCount(selectedRows[word++])) {
        int index = getIndex(operandIndex, word);
        long known = Long.compress(words[index], selectedRows[word]);
        long values = Long.compress(words[index + 1] | ~words[index], selectedRows[word]);
        selection.setCells(operandIndex, row >>> 6, known << row, values << row);
        if ((row & 63) + Long.bitCount(selectedRows[word]) > Long.SIZE) {
          selection.setCells(operandIndex, (row >>> 6) + 1, known >>> -row, values >>> -row);
        }
      }
    }
    return selection;
  }

  /** Makes a delegated cell missing. */
  void setMissing(int operandIndex, int row) {
    words[getIndex(operandIndex, row >>> 6) + 1] &= ~(1L << row);
  }

  /** Returns one of {@link Expression}'s truth values. */
  byte getCell(int operandIndex, int row) {
    int index = getIndex(operandIndex, row >>> 6);
    return ((words[index] >>> row) & 1) == 0
        ? Expression.UNKNOWN
        : (byte) ((words[index + 1] >>> row) & 1);
  }

  /** Returns the bits of the rows that exist in a word. */
  long getRows(int word) {
    return word < wordCount - 1 ? -1 : -1L >>> -rowCount;
  }

  long getMissingRows(int operandIndex, int word) {
    int index = getIndex(operandIndex, word);
    return ~(words[index] | words[index + 1]);
  }

  /** Sets the known bits and the value bits of missing cells. */
  void setCells(int operandIndex, int word, long knownRows, long trueRows) {
    int index = getIndex(operandIndex, word);
    words[index] |= knownRows;
    words[index + 1] |= trueRows;
  }

  /** Sets a missing cell to one of {@link Expression}'s truth values. */
  void setCell(int operandIndex, int row, byte value) {
    setCells(operandIndex, row >>> 6, (value >> 1 ^ 1L) << row, (value & 1L) << row);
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
   * Returns the missing cells that can still affect their rows, at {@code operandIndex * wordCount
   * + word}.
   */
  long[] findRequiredCells(PlanNode root) {
    long[] required = new long[operandCount * wordCount];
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
      markedRows = rows & getMissingRows(node.operandIndex, word);
      if (required != null) {
        required[node.operandIndex * wordCount + word] |= markedRows;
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
      int index = getIndex(node.operandIndex, word);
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

  private int getIndex(int operandIndex, int word) {
    return 2 * (operandIndex * wordCount + word);
  }
}
