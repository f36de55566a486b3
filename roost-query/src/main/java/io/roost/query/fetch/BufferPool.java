package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A first-fit allocator over one off-heap block. Not thread-safe.
 *
 * <p>The top eighth is reserved for checks. Long scan reads, which hold their buffers longest,
 * allocate from the bottom and all other reads from the top, so that they do not fragment each
 * other.
 */
final class BufferPool {
  static final int UNIT_LENGTH = 4096;

  private static final int MIN_LONG_READ_LENGTH = 256 << 10;

  private final MemorySegment memory;
  private final BitSet freeUnits = new BitSet();
  private final int unitCount;
  private final int sharedUnitCount;
  private int usedUnitCount;

  BufferPool(long capacityBytes) {
    unitCount = Math.toIntExact(capacityBytes / UNIT_LENGTH);
    sharedUnitCount = unitCount - unitCount / 8;
    // The collector frees it, so a buffer that is abandoned at shutdown cannot pin the whole pool.
    memory = Arena.ofAuto().allocate((long) unitCount * UNIT_LENGTH, UNIT_LENGTH);
    freeUnits.set(0, unitCount);
  }

  /** Returns a buffer of exactly {@code length} bytes, or null if no free range is long enough. */
  @Nullable MemorySegment tryAllocate(int length, Priority priority) {
    int count = Math.ceilDiv(length, UNIT_LENGTH);
    int firstUnit =
        switch (priority) {
          case CHECK -> findHighestRange(count, unitCount);
          case BATCH, PREFETCH -> findHighestRange(count, sharedUnitCount);
          case SCAN ->
              length < MIN_LONG_READ_LENGTH
                  ? findHighestRange(count, sharedUnitCount)
                  : findLowestRange(count, sharedUnitCount);
        };
    if (firstUnit < 0) {
      return null;
    }
    freeUnits.clear(firstUnit, firstUnit + count);
    usedUnitCount += count;
    return memory.asSlice((long) firstUnit * UNIT_LENGTH, length);
  }

  void releaseBuffer(MemorySegment buffer) {
    int firstUnit = (int) ((buffer.address() - memory.address()) / UNIT_LENGTH);
    int count = (int) Math.ceilDiv(buffer.byteSize(), UNIT_LENGTH);
    freeUnits.set(firstUnit, firstUnit + count);
    usedUnitCount -= count;
  }

  long getUsedBytes() {
    return (long) usedUnitCount * UNIT_LENGTH;
  }

  private int findLowestRange(int count, int limit) {
    int start = freeUnits.nextSetBit(0);
    while (start >= 0 && start + count <= limit) {
      int end = freeUnits.nextClearBit(start);
      if (end - start >= count) {
        return start;
      }
      start = freeUnits.nextSetBit(end);
    }
    return -1;
  }

  private int findHighestRange(int count, int limit) {
    int last = freeUnits.previousSetBit(limit - 1);
    while (last >= 0) {
      int precedingUsed = freeUnits.previousClearBit(last);
      if (last - precedingUsed >= count) {
        return last - count + 1;
      }
      last = freeUnits.previousSetBit(precedingUsed);
    }
    return -1;
  }
}
