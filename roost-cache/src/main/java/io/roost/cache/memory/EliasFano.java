package io.roost.cache.memory;

import io.roost.bitmap.Page;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * The cached form of a sparse page: about {@code 2 + log2(ids in range / members)} bits a member,
 * against 16 to 64 in the stored page. It exists only in memory, in native byte order. An instance
 * holds the buffers for one thread's conversions, and {@link EliasFanoProbes} searches the form.
 *
 * <p>A member's value is its offset from the page's first chunk. If many chunks are empty, the form
 * lists the keys of the others, and values count those chunks alone. Each value is split into low
 * bits, which are packed, and a bucket number, which is coded in unary: value {@code i} sets bit
 * {@code bucket + i} of the upper bits, so zero number {@code b} ends bucket {@code b}.
 *
 * <p>The parts, each a whole number of 64-bit words: a header of four 16-bit fields (low bit count,
 * key count, word offsets of the upper and the low bits); the keys; a 16-bit count of the values
 * before every 256th bucket; the upper bits; the low bits and one spare word.
 */
public final class EliasFano {
  static final ValueLayout.OfChar FIELD = ValueLayout.JAVA_CHAR_UNALIGNED;
  static final int SAMPLE_SHIFT = 8;
  private static final int MAX_CARDINALITY = Character.MAX_VALUE;
  private static final int FIELDS_PER_WORD = 4;

  private final int[] values = new int[MAX_CARDINALITY];
  private final long[] words = new long[Page.MAX_LENGTH / Long.BYTES];
  private final MemorySegment buffer = MemorySegment.ofArray(words);

  /** The word offsets of the parts. */
  private record Layout(int lowBitCount, int keyCount, int upperOffset, int lowOffset) {
    static Layout create(int cardinality, int chunkCount, int keyCount) {
      long range = (long) chunkCount << 16;
      int lowBitCount = 63 - Long.numberOfLeadingZeros(range / cardinality);
      int bucketCount = (int) ((range - 1) >>> lowBitCount) + 1;
      int upperOffset =
          getSampleOffset(keyCount) + Math.ceilDiv(bucketCount, FIELDS_PER_WORD << SAMPLE_SHIFT);
      return new Layout(
          lowBitCount,
          keyCount,
          upperOffset,
          upperOffset + Math.ceilDiv(cardinality + bucketCount, Long.SIZE));
    }

    static Layout chooseShortest(int cardinality, int keySpan, int chunkCount) {
      Layout plain = create(cardinality, keySpan, 0);
      Layout keyed = create(cardinality, chunkCount, chunkCount);
      return keyed.getWordCount(cardinality) < plain.getWordCount(cardinality) ? keyed : plain;
    }

    static Layout decodeHeader(long header) {
      return new Layout(
          (char) header, (char) (header >>> 16), (char) (header >>> 32), (char) (header >>> 48));
    }

    long encodeHeader() {
      return lowBitCount
          | ((long) keyCount << 16)
          | ((long) upperOffset << 32)
          | ((long) lowOffset << 48);
    }

    int getWordCount(int cardinality) {
      return lowOffset + Math.ceilDiv(cardinality * lowBitCount, Long.SIZE) + 1;
    }
  }

  /**
   * Returns the length of a page's Elias-Fano form if that saves an eighth, otherwise {@code
   * storedLength}. Passing {@code keySpan} for an unknown {@code chunkCount} gives an upper bound.
   */
  public static int chooseLength(int storedLength, int cardinality, int keySpan, int chunkCount) {
    if (cardinality > MAX_CARDINALITY) {
      return storedLength;
    }
    int length =
        Layout.chooseShortest(cardinality, keySpan, chunkCount).getWordCount(cardinality)
            * Long.BYTES;
    return length < storedLength - storedLength / 8 ? length : storedLength;
  }

  /** Returns the buffer that {@link #encodePage} fills and {@link #decodePage} reads. */
  MemorySegment getBuffer() {
    return buffer;
  }

  /** Converts a verified page for which {@link #chooseLength} chose this form. */
  void encodePage(MemorySegment source, long offset) {
    int cardinality = Page.decodeIds(source, offset, values);
    int firstKey = values[0] >>> 16;
    int chunkCount = Page.getChunkCount(source, offset);
    Layout layout =
        Layout.chooseShortest(
            cardinality, (values[cardinality - 1] >>> 16) - firstKey + 1, chunkCount);
    Arrays.fill(words, 0, layout.getWordCount(cardinality), 0);
    words[0] = layout.encodeHeader();
    // A cold cache spends a third of its thread here. Short loops keep to registers, also in C1.
    for (int chunk = 0, i = 0; chunk < chunkCount; chunk++) {
      int key = Page.getKey(source, offset, chunk);
      if (layout.keyCount != 0) {
        buffer.setAtIndex(FIELD, (long) FIELDS_PER_WORD + chunk, (char) key);
      }
      int end = i + Page.getCardinality(source, offset, chunk);
      subtractBase(values, i, end, (layout.keyCount != 0 ? key - chunk : firstKey) << 16);
      i = end;
    }
    encodeSamples(layout, cardinality);
    encodeBuckets(values, cardinality, layout.lowBitCount, words, layout.upperOffset);
    packLowBits(values, cardinality, layout.lowBitCount, words, layout.lowOffset);
  }

  private static void subtractBase(int[] values, int start, int end, int base) {
    for (int i = start; i < end; i++) {
      values[i] -= base;
    }
  }

  private void encodeSamples(Layout layout, int cardinality) {
    int firstField = getSampleOffset(layout.keyCount) * FIELDS_PER_WORD;
    for (int field = firstField, low = 0; field < layout.upperOffset * FIELDS_PER_WORD; field++) {
      long minValue = (long) (field - firstField) << SAMPLE_SHIFT << layout.lowBitCount;
      for (int high = cardinality; low < high; ) {
        int middle = (low + high) >>> 1;
        if (Integer.toUnsignedLong(values[middle]) < minValue) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      buffer.setAtIndex(FIELD, field, (char) low);
    }
  }

  private static void encodeBuckets(
      int[] values, int count, int lowBitCount, long[] words, int upperOffset) {
    long word = 0;
    for (int i = 0, previousIndex = 0; i < count; i++) {
      int position = (int) (Integer.toUnsignedLong(values[i]) >>> lowBitCount) + i;
      int wordIndex = position >>> 6;
      // The mask clears the word without a branch when the index has grown.
      word = (word & ~((previousIndex - wordIndex) >> 31)) | (1L << position);
      words[upperOffset + wordIndex] = word;
      previousIndex = wordIndex;
    }
  }

  private static void packLowBits(
      int[] values, int count, int bitCount, long[] words, int lowOffset) {
    long mask = (1L << bitCount) - 1;
    long word = 0;
    int wordIndex = lowOffset;
    for (int i = 0, usedBitCount = 0; i < count; i++) {
      long low = values[i] & mask;
      word |= low << usedBitCount;
      usedBitCount += bitCount;
      if (usedBitCount >= Long.SIZE) {
        words[wordIndex++] = word;
        usedBitCount -= Long.SIZE;
        word = low >>> (bitCount - usedBitCount);
      }
    }
    words[wordIndex] = word;
  }

  /** Writes the stored page whose Elias-Fano form is in the buffer. */
  void decodePage(int firstKey, int cardinality, MemorySegment destination) {
    Layout layout = Layout.decodeHeader(words[0]);
    // Scans of cached sparse pages spend most of their time here. Short loops keep to registers.
    decodeBuckets(words, layout.upperOffset, values, cardinality);
    appendLowBits(words, layout.lowOffset, layout.lowBitCount, values, cardinality);
    if (layout.keyCount == 0) {
      for (int i = 0; i < cardinality; i++) {
        values[i] += firstKey << 16;
      }
    } else {
      for (int i = 0; i < cardinality; i++) {
        values[i] = (getKey(buffer, 0, values[i] >>> 16) << 16) | (char) values[i];
      }
    }
    var _ = Page.encode(values, cardinality, destination);
  }

  private static void decodeBuckets(long[] words, int upperOffset, int[] values, int count) {
    for (int wordIndex = 0, start = 0; start < count; wordIndex++) {
      long word = words[upperOffset + wordIndex];
      int end = start + Long.bitCount(word);
      for (int i = start; i < end; i++, word &= word - 1) {
        values[i] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word) - i;
      }
      start = end;
    }
  }

  private static void appendLowBits(
      long[] words, int lowOffset, int bitCount, int[] values, int count) {
    int groupSize = Long.SIZE / Math.max(1, bitCount);
    long mask = (1L << bitCount) - 1;
    for (int start = 0; start < count; start += groupSize) {
      int position = lowOffset * Long.SIZE + start * bitCount;
      long bits =
          (words[position >>> 6] >>> position) | (words[(position >>> 6) + 1] << 1 << ~position);
      for (int i = start; i < Math.min(count, start + groupSize); i++, bits >>>= bitCount) {
        values[i] = (int) (((long) values[i] << bitCount) | (bits & mask));
      }
    }
  }

  static int getKey(MemorySegment memory, long address, int chunk) {
    return memory.get(FIELD, address + Long.BYTES + (long) chunk * Character.BYTES);
  }

  static int getSampleOffset(int keyCount) {
    return 1 + (keyCount + FIELDS_PER_WORD - 1) / FIELDS_PER_WORD;
  }
}
