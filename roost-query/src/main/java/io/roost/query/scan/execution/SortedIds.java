package io.roost.query.scan.execution;

import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Operator;
import java.util.Arrays;
import java.util.List;

/**
 * Set algebra on strictly ascending arrays, which are never modified. An element is an id with its
 * top bit inverted, so that signed comparison gives the ids' order.
 */
final class SortedIds {
  private SortedIds() {}

  static int toElement(int id) {
    return id ^ Integer.MIN_VALUE;
  }

  static int[] evaluateNode(Expression.Node node, int[][] operands) {
    return switch (node) {
      case Expression.Operand(int index) -> operands[index];
      case BucketRange _ -> throw new IllegalArgumentException("BUCKET is not a small operand");
      case Expression.Operation(var operator, var nodes) -> evaluateAll(operator, nodes, operands);
    };
  }

  static long[] countRanges(int[] elements, List<IdRange> ranges) {
    long[] counts = new long[ranges.size()];
    for (int i = 0; i < counts.length; i++) {
      int first = Arrays.binarySearch(elements, toElement((int) ranges.get(i).from()));
      int last = Arrays.binarySearch(elements, toElement((int) ranges.get(i).to()));
      counts[i] = (last < 0 ? -last - 1L : last + 1L) - (first < 0 ? -first - 1 : first);
    }
    return counts;
  }

  /** Merges by halves, so that an id of an n-way union is copied log n times and not n times. */
  private static int[] evaluateAll(
      Operator operator, List<Expression.Node> nodes, int[][] operands) {
    if (nodes.size() == 1) {
      return evaluateNode(nodes.getFirst(), operands);
    }
    boolean isExclusion = operator == Operator.EXCLUDING;
    int splitIndex = isExclusion ? 1 : nodes.size() / 2;
    Operator innerOperator = isExclusion ? Operator.OR : operator;
    return mergeArrays(
        operator,
        evaluateAll(innerOperator, nodes.subList(0, splitIndex), operands),
        evaluateAll(innerOperator, nodes.subList(splitIndex, nodes.size()), operands));
  }

  private static int[] mergeArrays(Operator operator, int[] left, int[] right) {
    boolean keepsLeftOnly = operator != Operator.AND;
    boolean keepsRightOnly = operator == Operator.OR || operator == Operator.XOR;
    boolean keepsCommon = operator == Operator.OR || operator == Operator.AND;
    int[] result = new int[left.length + (keepsRightOnly ? right.length : 0)];
    int keepMask = (keepsCommon ? 1 : 0) | (keepsLeftOnly ? 2 : 0) | (keepsRightOnly ? 4 : 0);
    int count = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      // Without branches, which random ids would mispredict half of the time.
      long difference = (long) left[leftIndex] - right[rightIndex];
      int isLess = (int) (difference >>> 63);
      int isGreater = (int) (-difference >>> 63);
      result[count] = left[leftIndex] - ((int) difference & -isGreater);
      count += (keepMask >> (isLess + 2 * isGreater)) & 1;
      leftIndex += 1 - isGreater;
      rightIndex += 1 - isLess;
    }
    while (keepsLeftOnly && leftIndex < left.length) {
      result[count++] = left[leftIndex++];
    }
    while (keepsRightOnly && rightIndex < right.length) {
      result[count++] = right[rightIndex++];
    }
    return count == result.length ? result : Arrays.copyOf(result, count);
  }
}
