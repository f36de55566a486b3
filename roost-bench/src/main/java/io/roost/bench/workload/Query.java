package io.roost.bench.workload;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * An intersection or a union of distinct segments, less the last {@code excludedCount} operands.
 *
 * @param expression the query in Roost's syntax, with the operands in order
 */
public record Query(
    String expression, List<SyntheticSegment> operands, boolean isUnion, int excludedCount) {
  /** Returns {@code operands[0] AND operands[1] AND ...}, or a single segment. */
  public static Query createIntersection(SyntheticSegment... operands) {
    List<SyntheticSegment> list = List.of(operands);
    return new Query(joinNames(list, " AND "), list, false, 0);
  }

  /** Returns {@code first AND second EXCLUDING excluded}. */
  public static Query createExclusion(
      SyntheticSegment first, SyntheticSegment second, SyntheticSegment excluded) {
    return new Query(
        first.getName() + " AND " + second.getName() + " EXCLUDING " + excluded.getName(),
        List.of(first, second, excluded),
        false,
        1);
  }

  /** Returns the union of {@code included}, less each of {@code excluded}. */
  public static Query createUnion(
      List<SyntheticSegment> included, List<SyntheticSegment> excluded) {
    String union = "(" + joinNames(included, " OR ") + ")";
    return new Query(
        excluded.isEmpty() ? union : union + " EXCLUDING " + joinNames(excluded, " EXCLUDING "),
        Stream.concat(included.stream(), excluded.stream()).toList(),
        true,
        excluded.size());
  }

  private static String joinNames(List<SyntheticSegment> segments, String operator) {
    return segments.stream().map(SyntheticSegment::getName).collect(joining(operator));
  }

  /** Returns the number of operands before the excluded ones. */
  public int getIncludedCount() {
    return operands.size() - excludedCount;
  }

  /** Returns whether a member of the result must be absent from the operand. */
  public boolean isExcluded(int operandIndex) {
    return operandIndex >= getIncludedCount();
  }

  /** Returns the expected answer of a check on {@code versions}, one per operand. */
  public boolean contains(long[] versions, long id) {
    int includedCount = getIncludedCount();
    boolean isIncluded =
        isUnion
            ? hasOperandWith(true, 0, includedCount, versions, id)
            : !hasOperandWith(false, 0, includedCount, versions, id);
    return isIncluded && !hasOperandWith(true, includedCount, operands.size(), versions, id);
  }

  private boolean hasOperandWith(
      boolean membership, int fromIndex, int toIndex, long[] versions, long id) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (operands.get(index).contains(versions[index], id) == membership) {
        return true;
      }
    }
    return false;
  }
}
