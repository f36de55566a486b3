package io.roost.bitmap;

import static io.roost.bitmap.Chunks.WORD_COUNT;
import static io.roost.bitmap.Containers.getValue;
import static io.roost.bitmap.Containers.getWord;

import java.lang.foreign.MemorySegment;

/**
 * The inner loops of {@link ChunkEvaluator}. Word loops have a shape that the JIT vectorizes, and
 * value loops have no data-dependent branch.
 */
final class Kernels {
  private Kernels() {}

  /** Returns the mask whose XOR complements a word if {@code negated}. */
  static long getNegationMask(boolean negated) {
    return negated ? -1L : 0L;
  }

  static void filterWordsByBitmap(long[] target, BoundContainer bitmap, long negationMask) {
    MemorySegment memory = bitmap.memory;
    long offset = bitmap.offset;
    for (int i = 0; i < WORD_COUNT; i++) {
      target[i] &= getWord(memory, offset, i) ^ negationMask;
    }
  }

  static void toggleBitmap(long[] target, BoundContainer bitmap) {
    MemorySegment memory = bitmap.memory;
    long offset = bitmap.offset;
    for (int i = 0; i < WORD_COUNT; i++) {
      target[i] ^= getWord(memory, offset, i);
    }
  }

  static void toggleArray(long[] target, BoundContainer array) {
    MemorySegment memory = array.memory;
    long offset = array.offset;
    for (int i = 0, count = array.cardinality; i < count; i++) {
      int value = getValue(memory, offset, i);
      target[value >>> 6] ^= 1L << value;
    }
  }

  static void clearArray(long[] target, BoundContainer array) {
    MemorySegment memory = array.memory;
    long offset = array.offset;
    for (int i = 0, count = array.cardinality; i < count; i++) {
      int value = getValue(memory, offset, i);
      target[value >>> 6] &= ~(1L << value);
    }
  }

  static int filterValues(char[] values, int count, long[] words, boolean negated) {
    int negation = negated ? 1 : 0;
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      char value = values[i];
      values[keptCount] = value;
      keptCount += ((int) (words[value >>> 6] >>> value) & 1) ^ negation;
    }
    return keptCount;
  }

  static int filterValuesBySubset(
      char[] values, int count, char[] subset, int subsetCount, boolean negated) {
    int negation = negated ? 1 : 0;
    int keptCount = 0;
    for (int i = 0, j = 0; i < count; i++) {
      int match = (((values[i] ^ subset[j]) - 1) & (j - subsetCount)) >>> 31;
      values[keptCount] = values[i];
      keptCount += match ^ negation;
      j += match;
    }
    return keptCount;
  }

  static int filterValuesByBitmap(
      char[] values, int count, BoundContainer bitmap, boolean negated) {
    MemorySegment memory = bitmap.memory;
    long offset = bitmap.offset;
    int negation = negated ? 1 : 0;
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      char value = values[i];
      values[keptCount] = value;
      keptCount += Containers.getBit(memory, offset, value) ^ negation;
    }
    return keptCount;
  }

  /** Searches for each value, which is fastest when the container is far larger than the list. */
  static int filterValuesBySearch(
      char[] values, int count, BoundContainer filter, boolean negated) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (Containers.contains(
              filter.memory, filter.offset, filter.type, filter.cardinality, values[i])
          != negated) {
        values[keptCount++] = values[i];
      }
    }
    return keptCount;
  }
}
