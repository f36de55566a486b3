package io.roost.writer.input;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Recognises a spreadsheet's total row from the ids above it. Not thread-safe. */
final class ColumnTotal {
  private static final Pattern LABEL = Pattern.compile("(?i)(grand |sub)?(totals?|sum|count)\\b.*");

  /** A label that is unlikely to be a name such as {@code Total Wine}. */
  private static final Pattern EXACT_LABEL =
      Pattern.compile("(?i)(grand |sub)(totals?|sum|count)\\b.*|(totals?|sum|count)( of .*|\\W*)");

  private static final Pattern MEAN_LABEL = Pattern.compile("(?i)(average|avg|mean)( of .*|\\W*)");

  /** A sum below this may be an id of a small table, such as 1, 2, 4, 7. */
  static final int MIN_UNLABELLED_SUM = 1000;

  /** Fewer ids may add up by their pattern, such as 1000, 2000, 3000. */
  static final int MIN_UNLABELLED_ID_COUNT = 3;

  private static final int MAX_STATISTIC_ROW_COUNT = 16;

  /** The values of the fields of these names after some row. */
  private record Prefix(long sum, long rowCount, long changeCount) {}

  private long sum;
  private long rowCount;
  private long previousId;
  private long minId = Long.MAX_VALUE;

  /** The number of ids that differ from their predecessor. A leading 0 does not count. */
  private long changeCount;

  /**
   * The rows above each of the last rows, while those are labelled as statistics. Any of them may
   * be data, such as a user named Max.
   */
  private final Deque<Prefix> prefixes = new ArrayDeque<>();

  private long ambiguousSum;
  private long ambiguousRowCount;

  /** The values of {@link #sum} and {@link #rowCount} after the last ambiguous row. */
  private long groupStartSum;

  private long groupStartRowCount;

  void addId(long id, boolean hasStatisticLabel) {
    if (hasStatisticLabel) {
      if (prefixes.size() == MAX_STATISTIC_ROW_COUNT) {
        prefixes.removeFirst();
      }
      prefixes.addLast(new Prefix(sum, rowCount, changeCount));
    } else if (!prefixes.isEmpty()) {
      prefixes.clear();
    }
    sum += id;
    rowCount++;
    minId = Math.min(minId, id);
    changeCount += id == previousId ? 0 : 1;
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
        || (!prefixes.isEmpty() && hasPrefix(prefix -> id == prefix.sum || id == prefix.rowCount))
        || id == sum - ambiguousSum
        || id == rowCount - ambiguousRowCount
        || id == sum - groupStartSum
        || id == rowCount - groupStartRowCount;
  }

  /** Returns whether {@code id} is the sum of the earlier ids, and is unlikely to be by chance. */
  boolean isUnlabelledSum(long id) {
    return id >= MIN_UNLABELLED_SUM
        && hasPrefix(prefix -> id == prefix.sum && prefix.changeCount >= MIN_UNLABELLED_ID_COUNT);
  }

  /** Returns whether {@code id} is the number of earlier ids, and under a tenth of each of them. */
  boolean isUnlabelledCount(long id) {
    return id >= MIN_UNLABELLED_ID_COUNT
        && minId > 10 * id
        && hasPrefix(prefix -> id == prefix.rowCount);
  }

  /** Returns whether the row is labelled as a mean, and {@code id} is the rounded mean. */
  boolean isMean(long id, List<String> fields) {
    return hasPrefix(prefix ->
        prefix.rowCount > 1 && Math.abs(id - (double) prefix.sum / prefix.rowCount) < 1)
        && fields.stream().anyMatch(MEAN_LABEL.asMatchPredicate());
  }

  /** Tests all rows so far, and each of {@link #prefixes}. */
  private boolean hasPrefix(Predicate<Prefix> predicate) {
    return predicate.test(new Prefix(sum, rowCount, changeCount))
        || (!prefixes.isEmpty() && prefixes.stream().anyMatch(predicate));
  }

  /** Returns whether consecutive ids, such as 0, 1, 2, could have reached {@code id}. */
  boolean canBeInSequence(long id) {
    return rowCount <= 1 || id == previousId + 1;
  }

  static boolean hasLabel(List<String> fields) {
    return fields.stream().anyMatch(LABEL.asMatchPredicate());
  }

  static boolean hasSummaryLabel(List<String> fields) {
    return hasLabel(fields) || StatisticLabels.hasLabel(fields);
  }

  static boolean hasExactLabel(List<String> fields) {
    return fields.stream().anyMatch(EXACT_LABEL.asMatchPredicate());
  }
}
