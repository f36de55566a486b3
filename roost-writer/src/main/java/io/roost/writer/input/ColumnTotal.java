package io.roost.writer.input;

import java.util.List;
import java.util.regex.Pattern;

/** Recognises a spreadsheet's total row from the ids above it. Not thread-safe. */
final class ColumnTotal {
  private static final String LABEL_WORDS = "(?i)(grand |sub)?(totals?|sum|count)\\b";
  private static final Pattern LABEL = Pattern.compile(LABEL_WORDS + ".*");
  private static final Pattern EXACT_LABEL = Pattern.compile(LABEL_WORDS + "( of .*|\\W*)");

  private long sum;
  private long rowCount;
  private long previousId;
  private long ambiguousSum;
  private long ambiguousRowCount;

  void addId(long id) {
    sum += id;
    rowCount++;
    previousId = id;
  }

  boolean isRepeatedId(long id) {
    return rowCount > 0 && id == previousId;
  }

  /**
   * Records that the row with {@code id} may be data or a total, so a later total may exclude it.
   */
  void markAmbiguousRow(long id) {
    ambiguousSum += id;
    ambiguousRowCount++;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns whether {@code id} is the sum or number of the earlier ids. */
  boolean isTotal(long id) {
    return id == sum
        || id == rowCount
        || id == sum - ambiguousSum
        || id == rowCount - ambiguousRowCount;
  }

  /** Returns whether consecutive ids, such as 0, 1, 2, could have reached {@code id}. */
  boolean canBeInSequence(long id) {
    return rowCount <= 1 || id == previousId + 1;
  }

  /**
   * The third id of any table numbered from 1 is a sum, so there a label's prefix does not suffice.
   */
  boolean hasLabel(long id, List<String> fields) {
    Pattern label = id == 3 && rowCount == 2 && previousId == 2 ? EXACT_LABEL : LABEL;
    return fields.stream().anyMatch(label.asMatchPredicate());
  }
}
