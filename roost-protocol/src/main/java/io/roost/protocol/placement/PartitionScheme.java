package io.roost.protocol.placement;

import io.roost.protocol.Arguments;

/**
 * The widths of partitions, which are aligned id ranges. They follow the data and the size of a
 * reader's cache, and never the number of readers.
 *
 * @param sizeShift a partition that is placed by name holds up to 2^sizeShift MiB
 * @param rangeShift a partition that is placed by range spans 2^rangeShift ids
 * @param rangeCount the number of range slots. Partitions beyond it wrap around.
 */
public record PartitionScheme(int sizeShift, int rangeShift, int rangeCount) {
  /** The layout of a small segment, which a client assumes until a reply names another. */
  public static final int SINGLE_PARTITION = 0;

  /** Slots below this number are name slots. The range slots follow them. */
  static final int NAME_SLOT_COUNT = 1 << 16;

  private static final int MAX_RANGE_COUNT = 512;
  private static final int KEY_SHIFT = 16;
  private static final int MEBIBYTE_SHIFT = 20;

  /** Caches fill evenly if each holds at least this many of the largest partitions. */
  private static final int MIN_PARTITIONS_PER_CACHE = 32;

  public PartitionScheme {
    Arguments.checkRange("sizeShift", sizeShift, 0, KEY_SHIFT);
    Arguments.checkRange("rangeShift", rangeShift, KEY_SHIFT, Integer.SIZE);
    Arguments.checkRange("rangeCount", rangeCount, 1, MAX_RANGE_COUNT);
  }

  /** Returns the scheme for caches of {@code cacheBytes} and hot ids in {@code keyCount} chunks. */
  public static PartitionScheme create(long cacheBytes, int keyCount) {
    int keyShift = 0;
    while ((keyCount - 1) >> keyShift >= MAX_RANGE_COUNT) {
      keyShift++;
    }
    return new PartitionScheme(
        Math.min(KEY_SHIFT, floorLog2((cacheBytes / MIN_PARTITIONS_PER_CACHE) >> MEBIBYTE_SHIFT)),
        KEY_SHIFT + keyShift,
        ((keyCount - 1) >> keyShift) + 1);
  }

  public PartitionScheme withCacheBytes(long cacheBytes) {
    return new PartitionScheme(create(cacheBytes, 1).sizeShift, rangeShift, rangeCount);
  }

  /**
   * Returns the layout of an object whose chunk keys lie in {@code firstKey..lastKey}: the byte
   * that clients learn from replies. It is 32 minus the base-2 logarithm of the ids per stored MiB.
   */
  public static int chooseLayout(long objectLength, int firstKey, int lastKey) {
    if (objectLength <= 1 << MEBIBYTE_SHIFT) {
      return SINGLE_PARTITION;
    }
    long idCount = (lastKey - firstKey + 1L) << KEY_SHIFT;
    return Integer.SIZE - floorLog2((idCount << MEBIBYTE_SHIFT) / objectLength);
  }

  /** Returns this scheme with range slots of 2^keyShift chunks, for hot ids in {@code keyCount}. */
  public PartitionScheme withSlotWidth(int keyShift, int keyCount) {
    return new PartitionScheme(
        sizeShift,
        KEY_SHIFT + keyShift,
        Math.min(MAX_RANGE_COUNT, ((keyCount - 1) >> keyShift) + 1));
  }

  /** Returns the base-2 logarithm of the chunks in a range slot. */
  public int getKeyShift() {
    return rangeShift - KEY_SHIFT;
  }

  int getRangeIndex(int id) {
    return (int) (Integer.toUnsignedLong(id) >>> rangeShift) % rangeCount;
  }

  /** Returns the base-2 logarithm of a segment's partition width in ids. */
  int getShift(SegmentRule rule, int layout) {
    return rule.isByRange()
        ? rangeShift
        : Math.max(KEY_SHIFT, Math.min(Integer.SIZE, Integer.SIZE - layout + sizeShift));
  }

  private static int floorLog2(long value) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, value));
  }
}
