package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;
import static io.roost.bitmap.LittleEndian.U32;
import static io.roost.bitmap.LittleEndian.U64;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** Reads an encoded container in place, at {@code offset} in {@code memory}. */
final class Containers {
  private static final int RUN_LENGTH = 4;

  private Containers() {}

  static int getValue(MemorySegment memory, long offset, int index) {
    return memory.get(U16, offset + 2L * index);
  }

  static long getWord(MemorySegment memory, long offset, int index) {
    return memory.get(U64, offset + 8L * index);
  }

  /** Returns 1 if the bitmap container holds {@code value}, otherwise 0. */
  static int getBit(MemorySegment memory, long offset, int value) {
    return (memory.get(ValueLayout.JAVA_BYTE, offset + (value >>> 3)) >> (value & 7)) & 1;
  }

  static int getRunCount(MemorySegment memory, long offset) {
    return memory.get(U16, offset);
  }

  static int getRunFirst(MemorySegment memory, long offset, int runIndex) {
    return getValue(memory, offset, 2 * runIndex + 1);
  }

  static int getRunLast(MemorySegment memory, long offset, int runIndex) {
    return getRunFirst(memory, offset, runIndex) + getValue(memory, offset, 2 * runIndex + 2);
  }

  static boolean contains(
      MemorySegment memory, long offset, ContainerType type, int cardinality, int value) {
    if (type == ContainerType.BITMAP) {
      return getBit(memory, offset, value) != 0;
    }
    if (type == ContainerType.ARRAY) {
      int index =
          InterpolationSearch.findFloor(
              memory, offset, Character.BYTES, cardinality, value, 0, cardinality);
      return index >= 0 && getValue(memory, offset, index) == value;
    }
    int runCount = getRunCount(memory, offset);
    int runIndex =
        InterpolationSearch.findFloor(
            memory, offset + Character.BYTES, RUN_LENGTH, runCount, value, 0, runCount);
    return runIndex >= 0 && value <= getRunLast(memory, offset, runIndex);
  }

  /** Overwrites {@code words} with the container's content. */
  static void decodeWords(
      MemorySegment memory, long offset, ContainerType type, int cardinality, long[] words) {
    if (type == ContainerType.BITMAP) {
      MemorySegment.copy(memory, U64, offset, words, 0, Chunks.WORD_COUNT);
    } else {
      Arrays.fill(words, 0);
      setBits(memory, offset, type, cardinality, words);
    }
  }

  /** Adds the container's content to {@code words}. */
  static void setBits(
      MemorySegment memory, long offset, ContainerType type, int cardinality, long[] words) {
    switch (type) {
      case ARRAY -> {
        for (int i = 0; i < cardinality; i++) {
          Chunks.setBit(words, (char) getValue(memory, offset, i));
        }
      }
      case BITMAP -> {
        for (int i = 0; i < Chunks.WORD_COUNT; i++) {
          words[i] |= getWord(memory, offset, i);
        }
      }
      case RUN -> {
        int runCount = getRunCount(memory, offset);
        for (int i = 0; i < runCount; i++) {
          Chunks.setRange(words, getRunFirst(memory, offset, i), getRunLast(memory, offset, i));
        }
      }
    }
  }

  /** Writes the ids of chunk {@code key} from {@code start} on and returns the end index. */
  static int decodeIds(
      MemorySegment memory,
      long offset,
      ContainerType type,
      int cardinality,
      int key,
      int[] ids,
      int start) {
    int baseId = key << 16;
    return switch (type) {
      case ARRAY -> decodeArray(memory, offset, cardinality, baseId, ids, start);
      case BITMAP -> decodeBitmap(memory, offset, baseId, ids, start);
      case RUN -> decodeRuns(memory, offset, baseId, ids, start);
    };
  }

  /**
   * Copies pairs of values to the end of the output and expands them in place, because a new reader
   * runs this in C1, where each access to {@code memory} takes as long as ten values.
   */
  private static int decodeArray(
      MemorySegment memory, long offset, int cardinality, int baseId, int[] ids, int start) {
    int end = start + cardinality;
    int pairCount = cardinality / 2;
    MemorySegment.copy(memory, U32, offset, ids, end - pairCount, pairCount);
    for (int i = 0; i < pairCount; i++) {
      int pair = ids[end - pairCount + i];
      ids[start + 2 * i] = baseId + (char) pair;
      ids[start + 2 * i + 1] = baseId + (pair >>> 16);
    }
    ids[end - 1] = baseId + getValue(memory, offset, cardinality - 1);
    return end;
  }

  private static int decodeBitmap(
      MemorySegment memory, long offset, int baseId, int[] ids, int start) {
    int end = start;
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      end = Chunks.extractWordIds(baseId + i * Long.SIZE, getWord(memory, offset, i), ids, end);
    }
    return end;
  }

  private static int decodeRuns(
      MemorySegment memory, long offset, int baseId, int[] ids, int start) {
    int end = start;
    int runCount = getRunCount(memory, offset);
    for (int i = 0; i < runCount; i++) {
      int last = getRunLast(memory, offset, i);
      for (int value = getRunFirst(memory, offset, i); value <= last; value++) {
        ids[end++] = baseId + value;
      }
    }
    return end;
  }
}
