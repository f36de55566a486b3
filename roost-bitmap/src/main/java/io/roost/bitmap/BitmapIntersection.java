package io.roost.bitmap;

import static io.roost.bitmap.Chunks.WORD_COUNT;
import static io.roost.bitmap.Containers.getWord;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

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

  BitmapIntersection(int capacity) {
    bitmaps = new BoundContainer[capacity + STREAM_COUNT - 1];
    negationMasks = new long[bitmaps.length];
  }

  static boolean isBitmap(EvaluationNode node) {
    return node instanceof OperandNode operand && operand.container.type == ContainerType.BITMAP;
  }

  void clear() {
    bitmapCount = 0;
  }

  boolean isEmpty() {
    return bitmapCount == 0;
  }

  void addIfBitmap(EvaluationNode node, boolean negated) {
    if (isBitmap(node)) {
      for (int i = bitmapCount; i < bitmapCount + STREAM_COUNT; i++) {
        bitmaps[i] = ((OperandNode) node).container;
        negationMasks[i] = Kernels.getNegationMask(negated);
      }
      bitmapCount++;
    }
  }

  /** Returns whether {@link #countBits} covers all {@code nodeCount} nodes that were offered. */
  boolean canCount(int nodeCount) {
    return bitmapCount == nodeCount && bitmapCount <= STREAM_COUNT;
  }

  /** Returns the cardinality of the intersection of one to three bitmaps, without storing it. */
  int countBits() {
    MemorySegment a = bitmaps[0].memory;
    MemorySegment b = bitmaps[1].memory;
    MemorySegment c = bitmaps[2].memory;
    long offsetA = bitmaps[0].offset;
    long offsetB = bitmaps[1].offset;
    long offsetC = bitmaps[2].offset;
    long maskA = negationMasks[0];
    long maskB = negationMasks[1];
    long maskC = negationMasks[2];
    int bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount +=
          Long.bitCount(
              (getWord(a, offsetA, i) ^ maskA)
                  & (getWord(b, offsetB, i) ^ maskB)
                  & (getWord(c, offsetC, i) ^ maskC));
    }
    return bitCount;
  }

  /** Overwrites {@code target} with the intersection, or with its complement if negated. */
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
