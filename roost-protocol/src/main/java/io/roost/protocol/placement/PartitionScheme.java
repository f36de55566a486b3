package io.roost.protocol.placement;

import io.roost.protocol.Arguments;
import java.util.Arrays;
import java.util.Objects;

/**
 * The widths of partitions, which are aligned id ranges. Immutable.
 *
 * <p>For placement by range, the ids are cut into {@code rangeCount} ranges, which repeat beyond
 * the last one. A range is one slot, or if it is hot, 2^splitShift slots of equal width.
 */
public final class PartitionScheme {
  /** The layout of a small segment that spans many ids. */
  public static final int SINGLE_PARTITION = 0;

  /** What a client assumes until a reply names a layout: a small segment, local if any is. */
  public static final int ASSUMED_LAYOUT = ~0;

  public static final int MAX_RANGE_COUNT = 512;

  private static final int KEY_SHIFT = 16;
  private static final int MEBIBYTE_SHIFT = 20;

  /** Caches fill evenly if each holds at least this many of the largest partitions. */
  private static final int MIN_PARTITIONS_PER_CACHE = 32;

  // A negative layout combines one of 11 densities with a span of 2^4 to 2^14 chunks.
  private static final int DENSITY_COUNT = 11;
  private static final int MIN_SPAN_SHIFT = 4;
  private static final int MAX_SPAN_SHIFT = MIN_SPAN_SHIFT + DENSITY_COUNT - 1;

  /** A partition that is placed by name holds up to 2^sizeShift MiB. */
  final int sizeShift;

  /** A range spans 2^rangeShift ids. */
  final int rangeShift;

  /** Segments that span up to 2^localShift chunks are placed by range. 0 means none. */
  final int localShift;

  /** By range. */
  final byte[] splitShifts;

  /** The first slot of each range, and then the number of slots. */
  final int[] firstSlots;

  public PartitionScheme(int sizeShift, int rangeShift, int rangeCount) {
    this(sizeShift, rangeShift, 0, new byte[rangeCount]);
  }

  PartitionScheme(int sizeShift, int rangeShift, int localShift, byte[] splitShifts) {
    Arguments.checkRange("sizeShift", sizeShift, 0, KEY_SHIFT);
    Arguments.checkRange("rangeShift", rangeShift, KEY_SHIFT, Integer.SIZE);
    Arguments.checkRange("rangeCount", splitShifts.length, 1, MAX_RANGE_COUNT);
    this.sizeShift = sizeShift;
    this.rangeShift = rangeShift;
    this.localShift = localShift;
    this.splitShifts = splitShifts;
    firstSlots = new int[splitShifts.length + 1];
    for (int range = 0; range < splitShifts.length; range++) {
      Arguments.checkRange("splitShift", splitShifts[range], 0, rangeShift - KEY_SHIFT);
      firstSlots[range + 1] = firstSlots[range] + (1 << splitShifts[range]);
    }
    Arguments.checkRange("the number of slots", getSlotCount(), 1, 1 << KEY_SHIFT);
  }

  /** Returns the scheme for caches of {@code cacheBytes} and hot ids in {@code keyCount} chunks. */
  public static PartitionScheme create(long cacheBytes, int keyCount) {
    return new PartitionScheme(0, KEY_SHIFT, 1)
        .withCacheBytes(cacheBytes)
        .withRanges(keyCount, MAX_RANGE_COUNT);
  }

  public PartitionScheme withCacheBytes(long cacheBytes) {
    int shift = floorLog2((cacheBytes / MIN_PARTITIONS_PER_CACHE) >> MEBIBYTE_SHIFT);
    return new PartitionScheme(Math.min(KEY_SHIFT, shift), rangeShift, localShift, splitShifts);
  }

  /**
   * Returns this scheme with up to {@code maxCount} unsplit ranges over {@code keyCount} chunks.
   */
  public PartitionScheme withRanges(int keyCount, int maxCount) {
    int keyShift = ceilLog2((keyCount - 1) / Math.min(maxCount, MAX_RANGE_COUNT) + 1);
    return new PartitionScheme(
        sizeShift, KEY_SHIFT + keyShift, localShift, new byte[((keyCount - 1) >> keyShift) + 1]);
  }

  public PartitionScheme withoutRefinement() {
    return new PartitionScheme(sizeShift, rangeShift, splitShifts.length);
  }

  /** Returns this scheme with placement by range for segments of up to {@code keySpan} chunks. */
  public PartitionScheme withLocalSpan(int keySpan) {
    return new PartitionScheme(sizeShift, rangeShift, floorLog2(keySpan), splitShifts);
  }

  /**
   * Returns this scheme with ranges split until no slot has over {@code maxShare} of {@code load}.
   * An earlier split is undone only if that leaves a margin, so that noise moves no slot.
   */
  public PartitionScheme withSplits(RangeLoad load, double maxShare) {
    int keyShift = rangeShift - KEY_SHIFT;
    byte[] shifts = splitShifts.clone();
    for (int range = 0; range < shifts.length; range++) {
      while (shifts[range] > 0 && findMaxShare(load, range, shifts[range] - 1) < maxShare / 2) {
        shifts[range]--;
      }
      while (shifts[range] < keyShift && findMaxShare(load, range, shifts[range]) > maxShare) {
        shifts[range]++;
      }
    }
    return new PartitionScheme(sizeShift, rangeShift, localShift, shifts);
  }

  private double findMaxShare(RangeLoad load, int range, int splitShift) {
    int width = 1 << (rangeShift - KEY_SHIFT - splitShift);
    double maxShare = 0;
    for (int slot = range << splitShift; slot < (range + 1) << splitShift; slot++) {
      maxShare = Math.max(maxShare, sumShares(load.probes(), slot * width, width));
      if (hasLocalSegments()) {
        maxShare = Math.max(maxShare, sumShares(load.bytes(), slot * width, width));
      }
    }
    return maxShare;
  }

  private double sumShares(KeyDistribution load, int firstKey, int width) {
    if (load.equals(KeyDistribution.UNIFORM)) {
      // It stands for an unknown load, which has no ids beyond the ranges.
      return (double) width / getKeyCount();
    }
    double share = 0;
    for (int key = firstKey; key < 1 << KEY_SHIFT; key += getKeyCount()) {
      share += load.getShare(key, key + width - 1);
    }
    return share;
  }

  /** Returns each slot's share of {@code load}. */
  double[] getSlotShares(KeyDistribution load) {
    return Arrays.stream(listFirstKeys())
        .mapToDouble(key -> sumShares(load, key, 1 << (getSlotShift(key << KEY_SHIFT) - KEY_SHIFT)))
        .toArray();
  }

  /** Returns the first chunk key of each slot. */
  int[] listFirstKeys() {
    int[] keys = new int[getSlotCount()];
    for (int slot = 1; slot < keys.length; slot++) {
      keys[slot] = keys[slot - 1] + (1 << (getSlotShift(keys[slot - 1] << KEY_SHIFT) - KEY_SHIFT));
    }
    return keys;
  }

  /**
   * Returns the layout of an object whose chunk keys lie in {@code firstKey..lastKey}: the signed
   * byte that clients learn from replies. Its density is 32 minus the base-2 logarithm of the ids
   * per stored MiB, or 0 up to 1 MiB. An object that spans over 2^14 chunks has that as its layout.
   */
  public static int chooseLayout(long objectLength, int firstKey, int lastKey) {
    long idCount = (lastKey - firstKey + 1L) << KEY_SHIFT;
    int density =
        objectLength <= 1 << MEBIBYTE_SHIFT
            ? SINGLE_PARTITION
            : Math.min(
                DENSITY_COUNT - 1,
                Integer.SIZE - floorLog2((idCount << MEBIBYTE_SHIFT) / objectLength));
    int spanShift = Math.max(MIN_SPAN_SHIFT, ceilLog2(lastKey - firstKey + 1));
    return spanShift > MAX_SPAN_SHIFT
        ? density
        : ~((spanShift - MIN_SPAN_SHIFT) * DENSITY_COUNT + density);
  }

  /** Returns whether a segment with {@code layout} and no rule is placed by range. */
  public boolean isLocal(int layout) {
    return layout < 0 && ~layout / DENSITY_COUNT + MIN_SPAN_SHIFT <= localShift;
  }

  public boolean hasLocalSegments() {
    return localShift > 0;
  }

  /** Returns whether release 0cd6bf2 would place some segment otherwise. */
  public boolean isRefined() {
    return localShift > 0 || getSlotCount() > splitShifts.length;
  }

  /** Returns the number of chunks after which the ranges repeat. */
  public int getKeyCount() {
    return splitShifts.length << (rangeShift - KEY_SHIFT);
  }

  /** Returns the number of chunks in a range. */
  int getRangeWidth() {
    return 1 << (rangeShift - KEY_SHIFT);
  }

  int getSlotCount() {
    return firstSlots[splitShifts.length];
  }

  int getSlot(int id) {
    int range = getRange(id);
    int shift = splitShifts[range];
    return firstSlots[range] + ((id >>> (rangeShift - shift)) & ((1 << shift) - 1));
  }

  /** Returns the base-2 logarithm of the ids in the slot of {@code id}. */
  int getSlotShift(int id) {
    return rangeShift - splitShifts[getRange(id)];
  }

  /** Returns the base-2 logarithm of the ids in a partition that is placed by name. */
  int getNameShift(int layout) {
    int density = layout < 0 ? ~layout % DENSITY_COUNT : layout;
    return Math.max(KEY_SHIFT, Math.min(Integer.SIZE, Integer.SIZE - density + sizeShift));
  }

  private int getRange(int id) {
    return (int) (Integer.toUnsignedLong(id) >>> rangeShift) % splitShifts.length;
  }

  private static int floorLog2(long value) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, value));
  }

  private static int ceilLog2(int value) {
    return floorLog2(2L * value - 1);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionScheme scheme
        && sizeShift == scheme.sizeShift
        && rangeShift == scheme.rangeShift
        && localShift == scheme.localShift
        && Arrays.equals(splitShifts, scheme.splitShifts);
  }

  @Override
  public int hashCode() {
    return Objects.hash(sizeShift, rangeShift, localShift, Arrays.hashCode(splitShifts));
  }

  /** Topology ids hash this text, so it equals that of release 0cd6bf2 unless refined. */
  @Override
  public String toString() {
    return "PartitionScheme[sizeShift=%s, rangeShift=%s, rangeCount=%s]"
            .formatted(sizeShift, rangeShift, splitShifts.length)
        + (isRefined() ? " with " + getSlotCount() + " slots, hash " + hashCode() : "");
  }
}
