package io.roost.bitmap;

/**
 * Counts the intersection of two containers. Their union, difference and XOR follow from it and
 * from the stored cardinalities, so a chunk with two operands never builds a result.
 */
final class PairCounts {
  private PairCounts() {}

  /** Overwrites {@code values} and the scratch of the operands, which must not contain it. */
  static int countIntersection(OperandNode left, OperandNode right, char[] values) {
    BoundContainer a = left.container;
    BoundContainer b = right.container;
    if (a.type.compareTo(b.type) > 0 || (a.type == b.type && a.cardinality > b.cardinality)) {
      return countIntersection(right, left, values);
    }
    if (a.getUpperBound() < b.getLowerBound() || b.getUpperBound() < a.getLowerBound()) {
      return 0;
    }
    char[] runs = right.scratch.getValues();
    return switch (a.type) {
      case ARRAY ->
          b.type == ContainerType.RUN
              ? RunKernels.countValuesInRuns(
                  values, left.writeValues(values), runs, RunKernels.copyRuns(b, runs))
              : right.filterValues(values, left.writeValues(values), false);
      case BITMAP ->
          b.type == ContainerType.BITMAP
              ? BitmapCounts.countAnd(a, b, b)
              : countBitsInRuns(left, right);
      case RUN ->
          RunKernels.countIntersection(
              values, RunKernels.copyRuns(a, values), runs, RunKernels.copyRuns(b, runs));
    };
  }

  private static int countBitsInRuns(OperandNode bitmap, OperandNode runs) {
    long[] words = runs.materializeWords();
    bitmap.filterWords(words, false);
    return Chunks.countBits(words);
  }
}
