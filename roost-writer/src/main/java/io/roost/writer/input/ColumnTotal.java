package io.roost.writer.input;

import java.util.List;
import java.util.regex.Pattern;

/** Recognises a spreadsheet's total row from the ids above it. Not thread-safe. */
final class ColumnTotal {
  private static final Pattern LABEL = Pattern.compile("(?i)(grand |sub)?(totals?|sum|count)\\b.*");

  /** A label that is unlikely to be a name such as {@code Total Wine}. */
  private static final Pattern EXACT_LABEL =
      Pattern.compile("(?i)(grand |sub)(totals?|sum|count)\\b.*|(totals?|sum|count)( of .*|\\W*)");

  private static final Pattern STATISTIC_LABEL =
      Pattern.compile("(?i)(average|avg|mean|median|min(imum)?|max(imum)?|distinct|unique)\\b.*");

  private long sum;
  private long rowCount;
  private long previousId;
  private long ambiguousSum;
  private long ambiguousRowCount;

  /** The values of {@link #sum} and {@link #rowCount} after the last ambiguous row. */
  private long groupStartSum;

  private long groupStartRowCount;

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
    groupStartSum = sum + id;
    groupStartRowCount = rowCount + 1;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns whether {@code id} is the sum or number of the earlier ids. */
  boolean isTotal(long id) {
    return id == sum
        || id == rowCount
        || id == sum - ambiguousSum
        || id == rowCount - ambiguousRowCount
        || id == sum - groupStartSum
        || id == rowCount - groupStartRowCount;
  }

  /** Returns whether consecutive ids, such as 0, 1, 2, could have reached {@code id}. */
  boolean canBeInSequence(long id) {
    return rowCount <= 1 || id == previousId + 1;
  }

  static boolean hasLabel(List<String> fields) {
    return fields.stream().anyMatch(LABEL.asMatchPredicate());
  }

  static boolean hasSummaryLabel(List<String> fields) {
    return hasLabel(fields) || fields.stream().anyMatch(STATISTIC_LABEL.asMatchPredicate());
  }

  static boolean hasExactLabel(List<String> fields) {
    return fields.stream().anyMatch(EXACT_LABEL.asMatchPredicate());
  }
}
