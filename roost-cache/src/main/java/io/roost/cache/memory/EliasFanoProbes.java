package io.roost.cache.memory;

import static io.roost.cache.memory.EliasFano.FIELD;
import static io.roost.cache.memory.EliasFano.SAMPLE_SHIFT;
import static io.roost.cache.memory.PageStore.MAX_PROBE_COUNT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.stream.IntStream;

/**
 * Searches pages in their {@link EliasFano} form. A position is the address of a bit. On arbitrary
 * bytes every method terminates, with an arbitrary result or a {@link RuntimeException}.
 *
 * <p>A probe has four dependent loads: the header, a sample, the upper bits and the low bits. An
 * instance holds one thread's batch of probes, and runs each of these steps in a loop of its own,
 * so that the DRAM misses of different probes overlap. See journal/decisions/batch-evaluator.md.
 */
final class EliasFanoProbes {
  /** A search reads, but ignores, up to this many bytes after a page. */
  static final int PADDING_BYTES = 64;

  private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED;
  private static final int SAMPLE_MASK = (1 << SAMPLE_SHIFT) - 1;
  private static final long NO_VALUE = -1;

  /** The bits that one load yields at any position. */
  private static final int LOAD_BIT_COUNT = 56;

  /** By field width, the word in which the lowest bit of every field is set. */
  private static final long[] FIELD_ONES =
      IntStream.range(0, Long.SIZE).mapToLong(EliasFanoProbes::repeatOne).toArray();

  // By probe.
  final int[] rows = new int[MAX_PROBE_COUNT];
  final long[] addresses = new long[MAX_PROBE_COUNT];
  final int[] firstKeys = new int[MAX_PROBE_COUNT];
  private final long[] headers = new long[MAX_PROBE_COUNT];
  private final long[] values = new long[MAX_PROBE_COUNT];
  private final long[] positions = new long[MAX_PROBE_COUNT];
  private final int[] bucketSizes = new int[MAX_PROBE_COUNT];

  private final long[] lineAddresses = new long[2 * MAX_PROBE_COUNT];
  private final LinePrefetcher prefetcher = new LinePrefetcher();

  /** Tests an id inside the page's key range. */
  static boolean contains(MemorySegment memory, long address, int firstKey, int id) {
    long header = memory.get(WORD, address);
    long value = findValue(memory, address, header, firstKey, id);
    if (value == NO_VALUE) {
      return false;
    }
    int lowBitCount = getLowBitCount(header);
    int bucket = (int) (value >>> lowBitCount);
    long end =
        selectZero(memory, readSample(memory, address, header, bucket), bucket & SAMPLE_MASK);
    int endRank = (int) (end - getUpperPosition(address, header)) - bucket;
    int size = countOnesBefore(memory, end, endRank);
    long position = getLowPosition(address, header, endRank - size);
    return size > 0 && matchLowBits(memory, position, size, lowBitCount, value) != 0;
  }

  /** Sets the results at the first {@code count} of {@link #rows}. */
  void probeAll(MemorySegment memory, int count, int[] ids, byte[] results) {
    prefetcher.loadLines(memory, addresses, count);
    readHeaders(memory, count, ids);
    prefetcher.loadLines(memory, lineAddresses, count);
    prefetcher.loadLines(memory, lineAddresses, readSamples(memory, count));
    prefetcher.loadLines(memory, lineAddresses, findBuckets(memory, count));
    matchBuckets(memory, count, results);
  }

  /** Sets the values, and the line addresses of their samples. */
  private void readHeaders(MemorySegment memory, int count, int[] ids) {
    for (int i = 0; i < count; i++) {
      long header = memory.get(WORD, addresses[i]);
      long value = findValue(memory, addresses[i], header, firstKeys[i], ids[rows[i]]);
      headers[i] = header;
      values[i] = value;
      lineAddresses[i] = getSampleAddress(addresses[i], header, getBucket(header, value));
    }
  }

  /** Sets the positions in the upper bits, and returns the number of their line addresses. */
  private int readSamples(MemorySegment memory, int count) {
    int lineCount = 0;
    for (int i = 0; i < count; i++) {
      int bucket = getBucket(headers[i], values[i]);
      long position = readSample(memory, addresses[i], headers[i], bucket);
      positions[i] = position;
      // A bucket takes up to two bits on average, and selectZero reads 32 bytes at a time.
      lineCount = addLines(lineCount, position >>> 3, ((bucket & SAMPLE_MASK) >>> 2) | 31);
    }
    return lineCount;
  }

  /** Replaces each position by that of the bucket's low bits, and counts their lines. */
  private int findBuckets(MemorySegment memory, int count) {
    int lineCount = 0;
    for (int i = 0; i < count; i++) {
      long header = headers[i];
      int bucket = getBucket(header, values[i]);
      long end = selectZero(memory, positions[i], bucket & SAMPLE_MASK);
      int endRank = (int) (end - getUpperPosition(addresses[i], header)) - bucket;
      int size = countOnesBefore(memory, end, endRank) & ~(int) (values[i] >> 63);
      bucketSizes[i] = size;
      // An empty bucket needs no low bits, so it reads the first word of the memory instead.
      positions[i] = getLowPosition(addresses[i], header, endRank - size) & (-size >> 31);
      lineCount = addLines(lineCount, positions[i] >>> 3, Long.BYTES - 1);
    }
    return lineCount;
  }

  /** Appends the lines of two bytes at most 63 apart, and returns the new {@code lineCount}. */
  private int addLines(int lineCount, long address, int distance) {
    lineAddresses[lineCount] = address;
    lineAddresses[lineCount + 1] = address + distance;
    return lineCount + 1 + (int) (((address & 63) + distance) >>> 6);
  }

  private void matchBuckets(MemorySegment memory, int count, byte[] results) {
    for (int i = 0; i < count; i++) {
      results[rows[i]] =
          (byte)
              matchLowBits(
                  memory, positions[i], bucketSizes[i], getLowBitCount(headers[i]), values[i]);
    }
  }

  /**
   * Sets the bits of the members from {@code firstId} to {@code lastId}, which lie in one chunk of
   * the page, in that chunk's {@code words}. It may set those of other members of the chunk too.
   */
  static void setMemberBits(
      MemorySegment memory, long address, StoredPage page, int firstId, int lastId, long[] words) {
    long header = memory.get(WORD, address);
    long firstValue = findValue(memory, address, header, page.firstKey, firstId);
    if (firstValue == NO_VALUE) {
      return;
    }
    long lastValue = firstValue + (lastId - firstId);
    int lowBitCount = getLowBitCount(header);
    int bucket = (int) (firstValue >>> lowBitCount);
    long end =
        selectZero(memory, readSample(memory, address, header, bucket), bucket & SAMPLE_MASK);
    long upperPosition = getUpperPosition(address, header);
    int endRank = (int) (end - upperPosition) - bucket;
    int rank = endRank - countOnesBefore(memory, end, endRank);
    long lowPosition = getLowPosition(address, header, rank);
    long lowMask = (1L << lowBitCount) - 1;
    int wordIndex = (bucket + rank) >>> 6;
    long word = memory.get(WORD, (upperPosition >>> 3) + 8L * wordIndex) & (-1L << (bucket + rank));
    for (; rank < page.cardinality; rank++, word &= word - 1, lowPosition += lowBitCount) {
      while (word == 0) {
        word = memory.get(WORD, (upperPosition >>> 3) + 8L * ++wordIndex);
      }
      long highBits = (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word) - rank;
      long value = highBits << lowBitCount | (readBits(memory, lowPosition) & lowMask);
      if (value > lastValue) {
        return;
      } else if (value >= firstValue) {
        words[(char) value >>> 6] |= 1L << value;
      }
    }
  }

  /** Returns the value of {@code id}, or {@link #NO_VALUE} if the page lists keys but not its. */
  private static long findValue(
      MemorySegment memory, long address, long header, int firstKey, int id) {
    int keyCount = getKeyCount(header);
    if (keyCount == 0) {
      return Integer.toUnsignedLong(id - (firstKey << 16));
    }
    int key = id >>> 16;
    int chunk = 0;
    for (int remaining = keyCount; remaining > 1; ) {
      int half = remaining >>> 1;
      chunk += half & ((EliasFano.getKey(memory, address, chunk + half) - key - 1) >> 31);
      remaining -= half;
    }
    return (long) chunk << 16 | (char) id | -(EliasFano.getKey(memory, address, chunk) ^ key) >> 31;
  }

  /** Returns the bucket of {@code value}, or 0 for {@link #NO_VALUE}. */
  private static int getBucket(long header, long value) {
    return (int) ((value & ~(value >> 63)) >>> getLowBitCount(header));
  }

  /** Returns the position in the upper bits of the last sampled bucket up to {@code bucket}. */
  private static long readSample(MemorySegment memory, long address, long header, int bucket) {
    return getUpperPosition(address, header)
        + (bucket & ~SAMPLE_MASK)
        + memory.get(FIELD, getSampleAddress(address, header, bucket));
  }

  private static long getSampleAddress(long address, long header, int bucket) {
    return address
        + 8L * EliasFano.getSampleOffset(getKeyCount(header))
        + 2L * (bucket >>> SAMPLE_SHIFT);
  }

  /**
   * Returns the position of the zero bit that has {@code rank} zero bits before it from {@code
   * start}. It branches once for four words, because the CPU cannot predict their number.
   */
  private static long selectZero(MemorySegment memory, long start, int rank) {
    long address = start >>> 3;
    long zeros = ~memory.get(WORD, address) & (-1L << (start & 7));
    for (int remaining = rank; ; zeros = ~memory.get(WORD, address += 32)) {
      int count1 = Long.bitCount(zeros);
      int count2 = count1 + Long.bitCount(~memory.get(WORD, address + 8));
      int count3 = count2 + Long.bitCount(~memory.get(WORD, address + 16));
      int count4 = count3 + Long.bitCount(~memory.get(WORD, address + 24));
      if (remaining < count4) {
        // Each mask is -1 if the bit lies after that many words.
        int mask1 = (count1 - 1 - remaining) >> 31;
        int mask2 = (count2 - 1 - remaining) >> 31;
        int mask3 = (count3 - 1 - remaining) >> 31;
        remaining -= Math.max(count1 & mask1, Math.max(count2 & mask2, count3 & mask3));
        address -= 8L * (mask1 + mask2 + mask3);
        long word = ~memory.get(WORD, address) & (zeros | mask1);
        return 8 * address + Long.numberOfTrailingZeros(Long.expand(1L << remaining, word));
      }
      remaining -= count4;
    }
  }

  /** Returns the number of consecutive ones before {@code end}, at most {@code maxCount}. */
  private static int countOnesBefore(MemorySegment memory, long end, int maxCount) {
    int count = 0;
    int runLength;
    do {
      long bits = readBits(memory, end - count - LOAD_BIT_COUNT);
      runLength = Long.numberOfLeadingZeros(~(bits << (Long.SIZE - LOAD_BIT_COUNT)));
      count += runLength;
    } while (runLength == LOAD_BIT_COUNT && count < maxCount);
    return Math.min(count, maxCount);
  }

  /** Returns 1 if one of {@code count} ascending fields has the low bits of {@code value}. */
  private static int matchLowBits(
      MemorySegment memory, long position, int count, int width, long value) {
    long mask = (1L << width) - 1;
    long expected = value & mask;
    while ((long) count * width > LOAD_BIT_COUNT) {
      int half = count >>> 1;
      long middle = position + (long) half * width;
      boolean isInUpperHalf = (readBits(memory, middle) & mask) <= expected;
      position = isInUpperHalf ? middle : position;
      count = isInUpperHalf ? count - half : half;
    }
    // Subtracting 1 from every field sets the top bit of the lowest field that is 0.
    long ones = FIELD_ONES[width];
    long differences = readBits(memory, position) ^ (expected * ones);
    long matches =
        (differences - ones) & ~differences & (ones << (width - 1)) & ((1L << (count * width)) - 1);
    return (int) (-(width == 0 ? count : matches) >>> 63);
  }

  private static long readBits(MemorySegment memory, long position) {
    return memory.get(WORD, position >>> 3) >>> (position & 7);
  }

  private static int getLowBitCount(long header) {
    return (int) header & 63;
  }

  private static int getKeyCount(long header) {
    return (char) (header >>> 16);
  }

  private static long getUpperPosition(long address, long header) {
    return 8 * address + (long) (char) (header >>> 32) * Long.SIZE;
  }

  private static long getLowPosition(long address, long header, int rank) {
    return 8 * address + (header >>> 48) * Long.SIZE + (long) rank * getLowBitCount(header);
  }

  private static long repeatOne(int width) {
    long ones = 0;
    for (int bit = 0; width > 0 && bit < Long.SIZE; bit += width) {
      ones |= 1L << bit;
    }
    return ones;
  }
}
