package io.roost.cache.disk;

/**
 * Adjacent blocks that hold a range of an object's positions. A position below {@link
 * #DIRECTORY_POSITION} is an unsigned id, and the later ones are the bytes of the page directory. A
 * run without blocks states that its range has no members.
 *
 * @param sourceHash the object that the blocks were cut from. It is an ancestor of the run's own
 *     object if their pages in this range are equal. The blocks may then reach beyond the range.
 * @param rank the {@link VersionShare#getRank} of the range, or 0 until it has been ranked
 */
record BlockRun(
    long sourceHash,
    long firstPosition,
    long lastPosition,
    int firstBlock,
    int blockCount,
    int rank) {
  static final long DIRECTORY_POSITION = 1L << Integer.SIZE;

  static long getFirstPosition(int key) {
    return (long) key << Character.SIZE;
  }

  static long getLastPosition(int key) {
    return getFirstPosition(key + 1) - 1;
  }

  static int getKey(long position) {
    return (int) (position >>> Character.SIZE);
  }

  boolean holdsIds() {
    return firstPosition < DIRECTORY_POSITION;
  }

  int getEndBlock() {
    return firstBlock + blockCount;
  }

  BlockRun withRank(int newRank) {
    return newRank == rank
        ? this
        : new BlockRun(sourceHash, firstPosition, lastPosition, firstBlock, blockCount, newRank);
  }

  boolean sharesBlocks(BlockRun other) {
    return sourceHash == other.sourceHash
        && firstBlock < other.getEndBlock()
        && other.firstBlock < getEndBlock();
  }
}
