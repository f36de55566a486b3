package io.roost.protocol;

/**
 * Cuts a segment version into partitions and maps each partition to a placement slot.
 *
 * <p>A layout is one byte that clients learn from replies: the base-2 logarithm of the partition
 * width in ids, and a flag for colocated segments. Colocated segments are placed by id range alone,
 * so that one reader owns the same range of all of them.
 */
public final class Partitioning {
  /** The number of placement slots. Rendezvous hashing gives each slot an owner. */
  public static final int SLOT_COUNT = 1 << 16;

  /** The layout of a small segment, which a client assumes until a reply names another. */
  public static final int SINGLE_PARTITION = 32;

  private static final int COLOCATED_FLAG = 0x40;
  private static final int MIN_SHIFT = 21;

  /** The layout of every colocated segment. */
  public static final int COLOCATED = COLOCATED_FLAG | MIN_SHIFT;

  /** An object of this size spans at least 256 colocated partitions, enough for an even load. */
  private static final long MIN_COLOCATED_BYTES = 64L << 20;

  private static final long MAX_PARTITION_BYTES = 2L << 20;

  private Partitioning() {}

  /** Returns the layout of an object whose chunk keys lie in {@code firstKey..lastKey}. */
  public static int chooseLayout(long objectLength, int firstKey, int lastKey) {
    if (objectLength <= MAX_PARTITION_BYTES) {
      return SINGLE_PARTITION;
    }
    if (objectLength >= MIN_COLOCATED_BYTES) {
      return COLOCATED;
    }
    long width = ((lastKey - firstKey + 1L) << 16) * MAX_PARTITION_BYTES / objectLength;
    return Math.max(MIN_SHIFT, 63 - Long.numberOfLeadingZeros(width));
  }

  /** Returns the base-2 logarithm of the partition width in ids, at most 32. */
  public static int getShift(int layout) {
    return layout & (COLOCATED_FLAG - 1);
  }

  /** Returns the placement slot of the partition that holds the unsigned {@code id}. */
  public static int getSlot(String segment, int layout, int id) {
    int partition = (int) (Integer.toUnsignedLong(id) >>> getShift(layout));
    int firstSlot = (layout & COLOCATED_FLAG) != 0 ? 0 : (segment.hashCode() * 0x9E3779B9) >>> 16;
    return (firstSlot + partition) & (SLOT_COUNT - 1);
  }
}
