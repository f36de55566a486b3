package io.roost.bitmap;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One chunk of an {@link IdSetBuilder}: an unsorted list that grows into a bitmap. The list is
 * stored in blocks, so that its growth leaves almost no garbage in the old generation.
 */
final class MutableChunk {
  /** Appending 128 values touches 4 cache lines. Setting their bits would touch about 80. */
  private static final int MAX_LIST_LENGTH = Chunks.MAX_ARRAY_CARDINALITY;

  private static final int BLOCK_LENGTH = 512;

  /** Longer lists are sorted through a bitmap. */
  private static final int MAX_COMPARISON_SORT_LENGTH = 64;

  private static final char[] NO_VALUES = {};
  private static final char[][] NO_BLOCKS = {};

  /** One thread's temporary arrays. */
  static final class Scratch {
    private final long[] words = new long[Chunks.WORD_COUNT];
    private final char[] values = new char[MAX_LIST_LENGTH];
  }

  private char[] firstBlock = NO_VALUES;
  private char[][] laterBlocks = NO_BLOCKS;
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
    for (int next = start; next < end; ) {
      int offset = valueCount % BLOCK_LENGTH;
      int count = Math.min(end - next, BLOCK_LENGTH - offset);
      char[] block = reserveBlock(valueCount / BLOCK_LENGTH, offset + count);
      System.arraycopy(addedValues, next, block, offset, count);
      valueCount += count;
      next += count;
    }
  }

  void addWords(long[] addedWords) {
    long[] target = convertToWords();
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      target[i] |= addedWords[i];
    }
  }

  void removeWords(long[] removedWords) {
    if (words == null) {
      char[] values = copyValues(new char[valueCount]);
      replaceValues(values, Kernels.filterValues(values, valueCount, removedWords, true));
      return;
    }
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      words[i] &= ~removedWords[i];
    }
  }

  /** Sorts the list, removes its duplicates and returns the chunk's cardinality. */
  int normalizeValues(Scratch scratch) {
    if (words != null) {
      return Chunks.countBits(words);
    }
    if (valueCount > MAX_COMPARISON_SORT_LENGTH) {
      Arrays.fill(scratch.words, 0);
      Chunks.setBits(scratch.words, copyValues(scratch.values), valueCount);
      replaceValues(scratch.values, Chunks.extractValues(scratch.words, scratch.values));
    } else if (valueCount > 1) {
      Arrays.sort(firstBlock, 0, valueCount);
      int distinctCount = 1;
      for (int i = 1; i < valueCount; i++) {
        if (firstBlock[i] != firstBlock[distinctCount - 1]) {
          firstBlock[distinctCount++] = firstBlock[i];
        }
      }
      valueCount = distinctCount;
    }
    return valueCount;
  }

  /** Writes a normalized chunk. */
  void writeTo(int key, ChunkSink sink, Scratch scratch) throws IOException {
    if (words == null) {
      sink.writeValues(key, copyValues(scratch.values), valueCount);
    } else {
      sink.writeWords(key, words);
    }
  }

  private char[] reserveBlock(int index, int minLength) {
    if (index == 0 && firstBlock.length < minLength) {
      int length = minLength > BLOCK_LENGTH / 4 ? BLOCK_LENGTH : 2 * minLength;
      firstBlock = Arrays.copyOf(firstBlock, length);
    } else if (index > laterBlocks.length) {
      laterBlocks = Arrays.copyOf(laterBlocks, index);
      laterBlocks[index - 1] = new char[BLOCK_LENGTH];
    }
    return getBlock(index);
  }

  private char[] getBlock(int index) {
    return index == 0 ? firstBlock : laterBlocks[index - 1];
  }

  /** Copies the list to {@code target} and returns {@code target}. */
  private char[] copyValues(char[] target) {
    for (int start = 0; start < valueCount; start += BLOCK_LENGTH) {
      int count = Math.min(valueCount - start, BLOCK_LENGTH);
      System.arraycopy(getBlock(start / BLOCK_LENGTH), 0, target, start, count);
    }
    return target;
  }

  private void replaceValues(char[] values, int count) {
    valueCount = 0;
    addValues(values, 0, count);
  }

  private long[] convertToWords() {
    if (words == null) {
      words = new long[Chunks.WORD_COUNT];
      Chunks.setBits(words, copyValues(new char[valueCount]), valueCount);
      firstBlock = NO_VALUES;
      laterBlocks = NO_BLOCKS;
      valueCount = 0;
    }
    return words;
  }
}
