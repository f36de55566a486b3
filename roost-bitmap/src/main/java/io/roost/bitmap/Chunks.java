package io.roost.bitmap;

import java.util.Objects;

/**
 * Operations on a chunk held on the heap, as 1,024 bitmap words or as ascending 16-bit values.
 * Value {@code v} is bit {@code v % 64} of word {@code v / 64}.
 */
public final class Chunks {
  /** The number of chunk keys. */
  public static final int KEY_COUNT = 1 << 16;

  /** The cardinality of a full chunk. */
  public static final int MAX_CARDINALITY = 1 << 16;

  public static final int WORD_COUNT = MAX_CARDINALITY / Long.SIZE;
  public static final int BITMAP_LENGTH = WORD_COUNT * Long.BYTES;
  public static final int MAX_ARRAY_CARDINALITY = BITMAP_LENGTH / Character.BYTES;

  private static final int VALUES_PER_STEP = 6;

  private Chunks() {}

  /** Returns the number of set bits. */
  public static int countBits(long[] words) {
    long bitCount = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      bitCount += Long.bitCount(words[i]);
    }
    return (int) bitCount;
  }

  /**
   * Writes the set bits to {@code values} in ascending order and returns their number. Later
   * elements of {@code values} may be overwritten.
   */
  public static int extractValues(long[] words, char[] values) {
    int count = 0;
    int i = 0;
    // A loop that ends at a word's last bit mispredicts a branch for almost every word. So while
    // capacity remains, extract a fixed number per step and let the next word overwrite the
    // surplus.
    for (; i < WORD_COUNT && count + Long.SIZE + VALUES_PER_STEP <= values.length; i++) {
      long word = words[i];
      for (int next = count; word != 0; next += VALUES_PER_STEP) {
        for (int j = 0; j < VALUES_PER_STEP; j++) {
          values[next + j] = (char) (i * Long.SIZE + Long.numberOfTrailingZeros(word));
          word &= word - 1;
        }
      }
      count += Long.bitCount(words[i]);
    }
    for (; i < WORD_COUNT; i++) {
      for (long word = words[i]; word != 0; word &= word - 1) {
        values[count++] = (char) (i * Long.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
    return count;
  }

  static int extractWordIds(int baseId, long word, int[] ids, int start) {
    int end = start;
    for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
      ids[end++] = baseId + Long.numberOfTrailingZeros(remaining);
    }
    return end;
  }

  /** Sets the bits of the first {@code count} values, which may be in any order. */
  public static void setBits(long[] words, char[] values, int count) {
    for (int i = 0; i < count; i++) {
      setBit(words, values[i]);
    }
  }

  static void setBit(long[] words, char value) {
    words[value >>> 6] |= 1L << value;
  }

  /** Sets the bits {@code first..last}, both inclusive, where {@code first <= last}. */
  public static void setRange(long[] words, int first, int last) {
    int lastWord = last >>> 6;
    long mask = -1L << first;
    for (int i = first >>> 6; i < lastWord; i++) {
      words[i] |= mask;
      mask = -1L;
    }
    words[lastWord] |= mask & (-1L >>> ~last);
  }

  static int countRuns(long[] words) {
    long runCount = Long.bitCount(words[0] & ~(words[0] << 1));
    for (int i = 1; i < WORD_COUNT; i++) {
      runCount += Long.bitCount(words[i] & ~((words[i] << 1) | (words[i - 1] >>> 63)));
    }
    return (int) runCount;
  }

  /** Returns the number of runs, and throws unless the values are strictly ascending. */
  static int countRuns(char[] values, int count) {
    Objects.checkFromIndexSize(0, count, values.length);
    int runCount = Math.min(count, 1);
    for (int i = 1; i < count; i++) {
      int gap = values[i] - values[i - 1] - 1;
      if (gap < 0) {
        throw new IllegalArgumentException(
            "values must be strictly ascending, but %d follows %d"
                .formatted((int) values[i], (int) values[i - 1]));
      }
      runCount += -gap >>> 31;
    }
    return runCount;
  }

  /** Throws unless {@code key} is a chunk key above {@code previousKey}. */
  static void checkKeyOrder(int previousKey, int key) {
    if (key <= previousKey || key >= KEY_COUNT) {
      throw new IllegalArgumentException(
          "chunk keys must ascend: key is %d, expected %d..65535".formatted(key, previousKey + 1));
    }
  }
}
