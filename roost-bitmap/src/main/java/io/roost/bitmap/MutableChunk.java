package io.roost.bitmap;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One chunk of an {@link IdSetBuilder}: an unsorted list that grows into a bitmap. */
final class MutableChunk {
  /** Appending 128 values touches 4 cache lines. Setting their bits would touch about 80. */
  private static final int MAX_LIST_LENGTH = Chunks.MAX_ARRAY_CARDINALITY;

  /** Longer lists are sorted through a bitmap. */
  private static final int MAX_COMPARISON_SORT_LENGTH = 64;

  private static final char[] NO_VALUES = {};

  private char[] values = NO_VALUES;
  private int valueCount;
  private long @Nullable [] words;

  /** Adds {@code addedValues[start]} up to but excluding {@code addedValues[end]}. */
  void addValues(char[] addedValues, int start, int end) {
    int newCount = valueCount + end - start;
    if (words != null || newCount > MAX_LIST_LENGTH) {
      long[] target = convertToWords();
      for (int i = start; i < end; i++) {
        Chunks.setBit(target, addedValues[i]);
      }
      return;
    }
    if (newCount > values.length) {
      values = Arrays.copyOf(values, computeCapacity(newCount));
    }
    System.arraycopy(addedValues, start, values, valueCount, end - start);
    valueCount = newCount;
  }

  void addWords(long[] addedWords) {
    long[] target = convertToWords();
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      target[i] |= addedWords[i];
    }
  }

  void removeWords(long[] removedWords) {
    if (words == null) {
      valueCount = Kernels.filterValues(values, valueCount, removedWords, true);
      return;
    }
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      words[i] &= ~removedWords[i];
    }
  }

  /** Sorts the list, removes its duplicates and returns the chunk's cardinality. */
  int normalizeValues(long[] scratchWords) {
    if (words != null) {
      return Chunks.countBits(words);
    }
    if (valueCount > MAX_COMPARISON_SORT_LENGTH) {
      Arrays.fill(scratchWords, 0);
      Chunks.setBits(scratchWords, values, valueCount);
      valueCount = Chunks.extractValues(scratchWords, values);
    } else if (valueCount > 1) {
      Arrays.sort(values, 0, valueCount);
      int distinctCount = 1;
      for (int i = 1; i < valueCount; i++) {
        if (values[i] != values[distinctCount - 1]) {
          values[distinctCount++] = values[i];
        }
      }
      valueCount = distinctCount;
    }
    return valueCount;
  }

  /** Writes a normalized chunk. */
  void writeTo(int key, ChunkSink sink) throws IOException {
    if (words == null) {
      sink.writeValues(key, values, valueCount);
    } else {
      sink.writeWords(key, words);
    }
  }

  /** Rounds up to a power of 4. Doubling would leave three times as much garbage. */
  private static int computeCapacity(int count) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
    return 1 << (bitCount + bitCount % 2);
  }

  private long[] convertToWords() {
    if (words == null) {
      words = new long[Chunks.WORD_COUNT];
      Chunks.setBits(words, values, valueCount);
      values = NO_VALUES;
      valueCount = 0;
    }
    return words;
  }
}
