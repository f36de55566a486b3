package io.roost.protocol;

/**
 * Cuts a segment version into partitions and maps each partition to a placement slot.
 *
 * <p>Most segments are placed by name and id range, in partitions of up to 8 MiB. A large segment
 * is colocated: placed by narrow id range alone, so that one reader owns the same range of all such
 * segments, and checks and intersections among them need no peer. That spreads the segment over
 * every reader, and a reader with a tiny share sees too few checks to learn its popularity. So the
 * size from which a segment is colocated grows with the fleet: 2 MiB a reader, from 64 to 256 MiB.
 *
 * <p>A layout is the byte that clients learn from replies. Its low four bits are 32 minus the
 * base-2 logarithm of the partition width in ids, and its high four bits are the size class.
 */
public final class Partitioning {
  /** The number of placement slots. Rendezvous hashing gives each slot an owner. */
  public static final int SLOT_COUNT = 1 << 16;

  /** The layout of a small segment, which a client assumes until a reply names another. */
  public static final int SINGLE_PARTITION = 0;

  /** The base-2 logarithm of the narrowest partition width, which colocated segments use. */
  public static final int COLOCATED_SHIFT = 21;

  private static final long MAX_PARTITION_BYTES = 8L << 20;
  private static final long MIN_COLOCATED_BYTES_PER_READER = 2L << 20;

  /** An object of this size spans at least 256 colocated partitions, enough for an even load. */
  public static final long MIN_COLOCATED_BYTES = 64L << 20;

  /** Size class 1 starts at {@link #MIN_COLOCATED_BYTES}. The last class is always colocated. */
  private static final long SIZE_CLASS_BYTES = 16L << 20;

  private static final int LAST_SIZE_CLASS = 13;
  private static final int FIELD_BITS = 4;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private Partitioning() {}

  /** Returns the layout of an object whose chunk keys lie in {@code firstKey..lastKey}. */
  public static int chooseLayout(long objectLength, int firstKey, int lastKey) {
    if (objectLength <= MAX_PARTITION_BYTES) {
      return SINGLE_PARTITION;
    }
    long width = ((lastKey - firstKey + 1L) << 16) * MAX_PARTITION_BYTES / objectLength;
    int shift = Math.max(COLOCATED_SHIFT, 63 - Long.numberOfLeadingZeros(width));
    long sizeClass =
        objectLength < MIN_COLOCATED_BYTES
            ? 0
            : Math.min(
                LAST_SIZE_CLASS, 1 + (objectLength - MIN_COLOCATED_BYTES) / SIZE_CLASS_BYTES);
    return (int) (sizeClass << FIELD_BITS) | (Integer.SIZE - shift);
  }

  public static boolean isColocated(int layout, int readerCount) {
    int sizeClass = (layout >> FIELD_BITS) & FIELD_MASK;
    return sizeClass == LAST_SIZE_CLASS
        || (sizeClass > 0
            && MIN_COLOCATED_BYTES + (sizeClass - 1) * SIZE_CLASS_BYTES
                >= readerCount * MIN_COLOCATED_BYTES_PER_READER);
  }

  /** Returns the slot that holds {@code id} in every colocated segment. */
  public static int getColocatedSlot(int id) {
    return id >>> COLOCATED_SHIFT;
  }

  /** Returns the base-2 logarithm of the partition width in ids, at most 32. */
  public static int getShift(int layout, int readerCount) {
    return isColocated(layout, readerCount)
        ? COLOCATED_SHIFT
        : Integer.SIZE - (layout & FIELD_MASK);
  }

  /** Returns the placement slot of the partition that holds the unsigned {@code id}. */
  public static int getSlot(String segment, int layout, int readerCount, int id) {
    int partition = (int) (Integer.toUnsignedLong(id) >>> getShift(layout, readerCount));
    int firstSlot = isColocated(layout, readerCount) ? 0 : (segment.hashCode() * 0x9E3779B9) >>> 16;
    return (firstSlot + partition) & (SLOT_COUNT - 1);
  }
}
