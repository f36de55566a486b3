package io.roost.cache.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * Fetches cache lines, for which Java has no instruction. The CPU overlaps only the loads within
 * its window of about 200 instructions, so each further instruction in this loop would add 1 ns to
 * a line's 9. See journal/decisions/batch-evaluator.md.
 */
final class LinePrefetcher {
  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  void loadLines(MemorySegment memory, long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.get(JAVA_BYTE, addresses[i]);
    }
    loadedSum = sum;
  }
}
