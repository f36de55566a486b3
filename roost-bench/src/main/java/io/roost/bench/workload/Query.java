package io.roost.bench.workload;

import java.util.List;

/**
 * An intersection of distinct segments, less one more segment if {@code excludesLast}.
 *
 * @param expression the query in Roost's syntax, with the operands in order
 */
public record Query(String expression, List<SyntheticSegment> operands, boolean excludesLast) {
  /** Returns {@code operands[0] AND operands[1] AND ...}, or a single segment. */
  public static Query createIntersection(SyntheticSegment... operands) {
    List<SyntheticSegment> list = List.of(operands);
    List<String> names = list.stream().map(SyntheticSegment::getName).toList();
    return new Query(String.join(" AND ", names), list, false);
  }

  /** Returns {@code first AND second EXCLUDING excluded}. */
  public static Query createExclusion(
      SyntheticSegment first, SyntheticSegment second, SyntheticSegment excluded) {
    return new Query(
        first.getName() + " AND " + second.getName() + " EXCLUDING " + excluded.getName(),
        List.of(first, second, excluded),
        true);
  }

  /** Returns whether a member of the result must be absent from the operand. */
  public boolean isExcluded(int operandIndex) {
    return excludesLast && operandIndex == operands.size() - 1;
  }

  /** Returns the expected answer of a check on {@code versions}, one per operand. */
  public boolean contains(long[] versions, long id) {
    for (int index = 0; index < operands.size(); index++) {
      if (operands.get(index).contains(versions[index], id) == isExcluded(index)) {
        return false;
      }
    }
    return true;
  }
}
