package io.roost.cache.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * The first position and the reference count of every block, off the heap, and the allocation of
 * free blocks. Confined to the filler's thread, except for {@link #findBlock} and the getters.
 * Their result is arbitrary for a run that is being freed, and its blocks then fail verification.
 */
final class BlockTable {
  static final int BYTES_PER_BLOCK = Integer.BYTES + 1;

  /** A count that reaches this stays there, and its block is allocated until the next start. */
  private static final int MAX_REFERENCE_COUNT = 0xFF;

  private static final int MAX_SEARCHED_RANGES = 64;

  /** Free, adjacent blocks. */
  record FreeRange(int firstBlock, int blockCount) {}

  private final MemorySegment firstPositions;
  private final MemorySegment referenceCounts;
  private final BitSet usedBlocks = new BitSet();
  private volatile int usedCount;
  private int searchStart;

  BlockTable(int maxBlockCount) {
    firstPositions = Arena.ofAuto().allocate(JAVA_INT, maxBlockCount);
    referenceCounts = Arena.ofAuto().allocate(maxBlockCount);
  }

  int getUsedCount() {
    return usedCount;
  }

  /** Returns the number after that of the last used block. */
  int getEndBlock() {
    return usedBlocks.length();
  }

  /** Returns the low 32 bits of the block's first position. */
  int getFirstPosition(int block) {
    return firstPositions.getAtIndex(JAVA_INT, block);
  }

  void setFirstPosition(int block, int position) {
    firstPositions.setAtIndex(JAVA_INT, block, position);
  }

  /** Returns the block of {@code run} that holds {@code position}. */
  int findBlock(BlockRun run, long position) {
    int low = run.firstBlock();
    int high = run.getEndBlock() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Integer.compareUnsigned(getFirstPosition(middle), (int) position) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Returns the end of the block of {@code run} that holds {@code position}. The search has seen
   * that the next block starts later, so it is at least {@code position} even after a stale log.
   */
  long getLastPosition(BlockRun run, long position) {
    int nextBlock = findBlock(run, position) + 1;
    return nextBlock < run.getEndBlock()
        ? Math.min(run.lastPosition(), Integer.toUnsignedLong(getFirstPosition(nextBlock)) - 1)
        : run.lastPosition();
  }

  /** Returns the part of {@code run} within a range that overlaps it. */
  BlockRun clipRun(BlockRun run, long firstPosition, long lastPosition) {
    long first = Math.max(firstPosition, run.firstPosition());
    long last = Math.min(lastPosition, run.lastPosition());
    int firstBlock = findBlock(run, first);
    int count = run.blockCount() == 0 ? 0 : findBlock(run, last) - firstBlock + 1;
    return new BlockRun(run.sourceHash(), first, last, firstBlock, count, run.rank());
  }

  /** Adds 1 or -1 to the reference counts of adjacent blocks. */
  void addReferences(int firstBlock, int blockCount, int difference) {
    int count = usedCount;
    for (int block = firstBlock; block < firstBlock + blockCount; block++) {
      int references = Byte.toUnsignedInt(referenceCounts.get(JAVA_BYTE, block));
      if (references < MAX_REFERENCE_COUNT) {
        referenceCounts.set(JAVA_BYTE, block, (byte) (references + difference));
        if (references == 0 || references + difference == 0) {
          usedBlocks.flip(block);
          count += difference;
        }
      }
    }
    usedCount = count;
  }

  /**
   * Returns up to {@code count} free blocks below {@code capacity}, within one stripe: the next
   * range that is long enough, or else the end of the files, or else the longest range that it saw.
   * So the files grow only when that avoids a short run.
   */
  FreeRange findFreeRange(int count, int capacity) {
    int endBlock = Math.min(getEndBlock(), capacity);
    int bestStart = 0;
    int bestCount = 0;
    for (int i = 0; i < MAX_SEARCHED_RANGES && usedCount < endBlock && bestCount < count; i++) {
      int start = usedBlocks.nextClearBit(searchStart);
      if (start >= endBlock) {
        searchStart = 0;
        continue;
      }
      int freeCount = countFreeBlocks(start, count, capacity);
      searchStart = start + freeCount;
      if (freeCount > bestCount) {
        bestStart = start;
        bestCount = freeCount;
      }
    }
    return bestCount < count && endBlock < capacity
        ? new FreeRange(endBlock, countFreeBlocks(endBlock, count, capacity))
        : new FreeRange(bestStart, bestCount);
  }

  private int countFreeBlocks(int start, int count, int capacity) {
    int limit = Math.min(Math.min(start + count, capacity), BlockFiles.getStripeEnd(start));
    int end = start;
    while (end < limit && !usedBlocks.get(end)) {
      end++;
    }
    return end - start;
  }
}
