package io.roost.writer.input;

import java.util.List;
import java.util.regex.Pattern;

/** Recognises a spreadsheet's total row from the ids above it. Not thread-safe. */
final class ColumnTotal {
  private static final Pattern LABEL = Pattern.compile("(?i)(grand |sub)?(totals?|sum|count)\\b.*");

  private long sum;
  private long rowCount;
  private long previousId;

  void addId(long id) {
    sum += id;
    rowCount++;
    previousId = id;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns whether {@code id} is the sum or number of the earlier ids. */
  boolean isTotal(long id) {
    return id == sum || id == rowCount;
  }

  /** Returns whether consecutive ids, such as 0, 1, 2, could have reached {@code id}. */
  boolean canBeInSequence(long id) {
    return rowCount <= 1 || id == previousId + 1;
  }

  static boolean hasLabel(List<String> fields) {
    return fields.stream().anyMatch(LABEL.asMatchPredicate());
  }
}
