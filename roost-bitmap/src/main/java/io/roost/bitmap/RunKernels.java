package io.roost.bitmap;

import static io.roost.bitmap.Containers.getRunCount;
import static io.roost.bitmap.LittleEndian.U16;

import java.lang.foreign.MemorySegment;

/** Merges of run containers, which cost their number of runs instead of a pass over all words. */
final class RunKernels {
  private RunKernels() {}

  /**
   * Copies the first value and the length minus one of each run to {@code target}, where merges
   * read them faster, and returns the number of elements. A run container is under 8 KiB.
   */
  static int copyRuns(BoundContainer runs, char[] target) {
    int length = 2 * getRunCount(runs.memory, runs.offset);
    MemorySegment.copy(runs.memory, U16, runs.offset + Character.BYTES, target, 0, length);
    return length;
  }

  /** Returns the cardinality of the intersection of two results of {@link #copyRuns}. */
  static int countIntersection(char[] left, int leftLength, char[] right, int rightLength) {
    int count = 0;
    for (int i = 0, j = 0; i < leftLength && j < rightLength; ) {
      int leftLast = left[i] + left[i + 1];
      int rightLast = right[j] + right[j + 1];
      if (leftLast < right[j]) {
        i += 2;
      } else if (rightLast < left[i]) {
        j += 2;
      } else {
        count += Math.min(leftLast, rightLast) - Math.max(left[i], right[j]) + 1;
        i += leftLast <= rightLast ? 2 : 0;
        j += rightLast <= leftLast ? 2 : 0;
      }
    }
    return count;
  }

  /** Returns how many of the ascending {@code values} lie in a result of {@link #copyRuns}. */
  static int countValuesInRuns(char[] values, int valueCount, char[] runs, int runsLength) {
    int count = 0;
    for (int i = 0, j = 0; i < valueCount && j < runsLength; j += 2) {
      int first = runs[j];
      int last = first + runs[j + 1];
      for (; i < valueCount && values[i] <= last; i++) {
        count += values[i] >= first ? 1 : 0;
      }
    }
    return count;
  }
}
