package io.roost.bitmap;

import static io.roost.bitmap.Chunks.WORD_COUNT;
import static io.roost.bitmap.Containers.getWord;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The AND of a node's bitmap containers, each optionally complemented. By De Morgan's law it also
 * serves for OR.
 *
 * <p>These containers usually come from DRAM, and one sequential stream does not keep enough loads
 * in flight to use a core's bandwidth. So each loop reads three containers at once. A short group
 * repeats its last container, which changes no result and costs only L1 hits.
 */
final class BitmapIntersection {
  private static final int STREAM_COUNT = 3;

  private final BoundContainer[] bitmaps;
  private final long[] negationMasks;
  private int bitmapCount;
  private int nodeCount;
  private @Nullable BoundContainer excludedArray;

  BitmapIntersection(int capacity) {
    bitmaps = new BoundContainer[capacity + STREAM_COUNT - 1];
    negationMasks = new long[bitmaps.length];
  }

  static boolean isBitmap(EvaluationNode node) {
    return node instanceof OperandNode operand && operand.container.type == ContainerType.BITMAP;
  }

  void clear() {
    bitmapCount = 0;
    nodeCount = 0;
    excludedArray = null;
  }

  boolean isEmpty() {
    return bitmapCount == 0;
  }

  /** Adds a node. Negated nodes must follow all others. */
  void addNode(EvaluationNode node, boolean negated) {
    nodeCount++;
    if (isBitmap(node)) {
      for (int i = bitmapCount; i < bitmapCount + STREAM_COUNT; i++) {
        bitmaps[i] = ((OperandNode) node).container;
        negationMasks[i] = Kernels.getNegationMask(negated);
      }
      bitmapCount++;
    } else if (negated && node instanceof OperandNode operand && operand.isSparse()) {
      excludedArray = operand.container;
    }
  }

  /** Returns whether the added nodes are up to three bitmaps, or two and a complemented array. */
  boolean canCount() {
    int arrayCount = excludedArray == null ? 0 : 1;
    return bitmapCount > 0 && bitmapCount + arrayCount == nodeCount && nodeCount <= STREAM_COUNT;
  }

  /** Returns the cardinality of the intersection of all added nodes, without storing it. */
  int countBits() {
    BoundContainer a = bitmaps[0];
    BoundContainer b = bitmaps[1];
    BoundContainer c = bitmaps[2];
    // The probes come first, so that their instructions overlap the cache misses.
    int excludedCount =
        excludedArray == null
            ? 0
            : BitmapCounts.countValuesInBoth(
                excludedArray, a, negationMasks[0], b, negationMasks[1]);
    int negatedCount = (int) -(negationMasks[0] + negationMasks[1] + negationMasks[2]);
    int bitCount =
        switch (negatedCount) {
          case 0 -> BitmapCounts.countAnd(a, b, c);
          case 1 -> BitmapCounts.countAndExcludingLast(a, b, c);
          case 2 -> BitmapCounts.countFirstExcludingRest(a, b, c);
          default -> Chunks.MAX_CARDINALITY - BitmapCounts.countOr(a, b, c);
        };
    return bitCount - excludedCount;
  }

  /**
   * Overwrites {@code target} with the intersection of the bitmaps alone, or with its complement if
   * negated.
   */
  void writeWords(long[] target, boolean negated) {
    long resultMask = Kernels.getNegationMask(negated);
    Arrays.fill(target, ~resultMask);
    for (int first = 0; first < bitmapCount; first += STREAM_COUNT) {
      intersectGroup(target, resultMask, first);
    }
  }

  private void intersectGroup(long[] target, long resultMask, int first) {
    MemorySegment a = bitmaps[first].memory;
    MemorySegment b = bitmaps[first + 1].memory;
    MemorySegment c = bitmaps[first + 2].memory;
    long offsetA = bitmaps[first].offset;
    long offsetB = bitmaps[first + 1].offset;
    long offsetC = bitmaps[first + 2].offset;
    long maskA = negationMasks[first];
    long maskB = negationMasks[first + 1];
    long maskC = negationMasks[first + 2];
    for (int i = 0; i < WORD_COUNT; i++) {
      long word =
          (getWord(a, offsetA, i) ^ maskA)
              & (getWord(b, offsetB, i) ^ maskB)
              & (getWord(c, offsetC, i) ^ maskC);
      target[i] = ((target[i] ^ resultMask) & word) ^ resultMask;
    }
  }
}
