package io.roost.bitmap;

import static io.roost.bitmap.Chunks.WORD_COUNT;
import static io.roost.bitmap.Containers.getValue;
import static io.roost.bitmap.LittleEndian.U64;

import java.lang.foreign.MemorySegment;

/**
 * Counts over bitmap containers that store no result.
 *
 * <p>Each combination of complements has its own loop. Masks would add instructions per cache line,
 * which leaves fewer loads from DRAM in flight (journal/decisions/count-kernels.md).
 */
final class BitmapCounts {
  private BitmapCounts() {}

  static int countAnd(BoundContainer first, BoundContainer second, BoundContainer third) {
    MemorySegment a = sliceBitmap(first);
    MemorySegment b = sliceBitmap(second);
    MemorySegment c = sliceBitmap(third);
    int bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount += Long.bitCount(getWord(a, i) & getWord(b, i) & getWord(c, i));
    }
    return bitCount;
  }

  static int countAndExcludingLast(
      BoundContainer first, BoundContainer second, BoundContainer third) {
    MemorySegment a = sliceBitmap(first);
    MemorySegment b = sliceBitmap(second);
    MemorySegment c = sliceBitmap(third);
    int bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount += Long.bitCount(getWord(a, i) & getWord(b, i) & ~getWord(c, i));
    }
    return bitCount;
  }

  static int countFirstExcludingRest(
      BoundContainer first, BoundContainer second, BoundContainer third) {
    MemorySegment a = sliceBitmap(first);
    MemorySegment b = sliceBitmap(second);
    MemorySegment c = sliceBitmap(third);
    int bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount += Long.bitCount(getWord(a, i) & ~(getWord(b, i) | getWord(c, i)));
    }
    return bitCount;
  }

  static int countOr(BoundContainer first, BoundContainer second, BoundContainer third) {
    MemorySegment a = sliceBitmap(first);
    MemorySegment b = sliceBitmap(second);
    MemorySegment c = sliceBitmap(third);
    int bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount += Long.bitCount(getWord(a, i) | getWord(b, i) | getWord(c, i));
    }
    return bitCount;
  }

  /** Counts the values of {@code array} that are in both bitmaps, each XORed with its mask. */
  static int countValuesInBoth(
      BoundContainer array,
      BoundContainer first,
      long firstMask,
      BoundContainer second,
      long secondMask) {
    MemorySegment a = sliceBitmap(first);
    MemorySegment b = sliceBitmap(second);
    MemorySegment memory = array.memory;
    long offset = array.offset;
    long matchCount = 0;
    for (int i = 0, count = array.cardinality; i < count; i++) {
      int value = getValue(memory, offset, i);
      long word = (getWord(a, value >>> 6) ^ firstMask) & (getWord(b, value >>> 6) ^ secondMask);
      matchCount += (word >>> value) & 1;
    }
    return (int) matchCount;
  }

  /** The constant length lets the JIT remove the bounds checks, and the slice itself. */
  private static MemorySegment sliceBitmap(BoundContainer bitmap) {
    return bitmap.memory.asSlice(bitmap.offset, Chunks.BITMAP_LENGTH);
  }

  private static long getWord(MemorySegment bitmap, int index) {
    return bitmap.get(U64, 8L * index);
  }
}
