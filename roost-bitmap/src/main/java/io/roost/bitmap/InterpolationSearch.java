package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;

import java.lang.foreign.MemorySegment;

/**
 * Searches ascending 16-bit fields while touching few cache lines.
 *
 * <p>Two interpolation steps land within a few elements of the target on evenly spread data.
 * Galloping from there bounds the cost at about twice a binary search on any other data, sorted or
 * not.
 */
final class InterpolationSearch {
  private InterpolationSearch() {}

  /**
   * Returns the index of the last field that is at most {@code target}, or -1 if there is none.
   *
   * @param stride the distance between fields in bytes
   * @param origin the expected value of the first field
   * @param density the expected number of fields per 65,536 values
   */
  static int findFloor(
      MemorySegment memory,
      long offset,
      int stride,
      int count,
      int target,
      int origin,
      long density) {
    int index = clampIndex(((target - origin) * density) >> 16, count);
    int error = target - memory.get(U16, offset + (long) index * stride);
    index = clampIndex(index + ((error * density) >> 16), count);

    // Invariant: field[low] <= target < field[high], with virtual fields at -1 and count.
    int low = -1;
    int high = count;
    for (long step = 1; high - low > 1; step <<= 1) {
      if (memory.get(U16, offset + (long) index * stride) <= target) {
        low = index;
        index += (int) Math.min(step, (high - low) >> 1);
      } else {
        high = index;
        index -= (int) Math.min(step, (high - low) >> 1);
      }
    }
    return low;
  }

  private static int clampIndex(long index, int count) {
    return Math.max(0, Math.min((int) index, count - 1));
  }
}
