package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.disk.ObjectTable.Slab;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A short-lived view of an entry of the {@link ObjectTable}: a snapshot of one object's runs, in
 * ascending position and without overlap. Most objects are one run of all ids and perhaps a block
 * of directory after it, which fit in 64 bits.
 *
 * <p>The usage fields are the entry's own. Once it was removed, they may be another object's, which
 * at worst advances a promotion or delays a retirement.
 */
final class DiskObject {
  private static final int RUN_FIELD_COUNT = 6;

  // Where the fields of inlineRuns start. The first block takes the bits below the first of them.
  private static final int BLOCK_COUNT_SHIFT = 30;
  private static final int RANK_SHIFT = 37;
  private static final int DIRECTORY_RANK_SHIFT = 45;
  private static final int DIRECTORY_LENGTH_SHIFT = 53;

  final long segmentHash;
  final long objectHash;

  private final Slab slab;
  private final int offset;
  private final long inlineRuns;

  /** {@link #RUN_FIELD_COUNT} for each run, or null if {@link #inlineRuns} holds them. */
  private final int @Nullable [] runFields;

  DiskObject(
      Slab slab,
      int offset,
      long segmentHash,
      long objectHash,
      long inlineRuns,
      int @Nullable [] runFields) {
    this.slab = slab;
    this.offset = offset;
    this.segmentHash = segmentHash;
    this.objectHash = objectHash;
    this.inlineRuns = inlineRuns;
    this.runFields = runFields;
  }

  /** Returns 0 unless 64 bits can hold {@code runs}, of which there is at least one. */
  static long packInlineRuns(ObjectId id, List<BlockRun> runs) {
    BlockRun ids = runs.getFirst();
    BlockRun last = runs.getLast();
    long packed =
        ids.firstBlock()
            | ((long) ids.blockCount() << BLOCK_COUNT_SHIFT)
            | ((long) ids.rank() << RANK_SHIFT);
    if (runs.size() > 1) {
      packed |= (long) last.rank() << DIRECTORY_RANK_SHIFT;
      packed |= (last.lastPosition() - last.firstPosition() + 1) << DIRECTORY_LENGTH_SHIFT;
    }
    boolean isLossless =
        runs.size() == countInlineRuns(packed)
            && ids.equals(unpackInlineRun(id.objectHash(), packed, 0))
            && last.equals(unpackInlineRun(id.objectHash(), packed, runs.size() - 1));
    return isLossless ? packed : 0;
  }

  static int[] packRunFields(List<BlockRun> runs) {
    var fields = IntBuffer.allocate(runs.size() * RUN_FIELD_COUNT);
    for (BlockRun run : runs) {
      fields.put((int) (run.sourceHash() >>> Integer.SIZE)).put((int) run.sourceHash());
      fields.put((int) run.firstPosition()).put((int) run.lastPosition());
      fields.put(run.firstBlock()).put(packCountAndRank(run));
    }
    return fields.array();
  }

  static int findLowestRank(long inlineRuns, int @Nullable [] runFields) {
    if (runFields == null) {
      int rank = getBits(inlineRuns, RANK_SHIFT, DIRECTORY_RANK_SHIFT);
      return countInlineRuns(inlineRuns) == 1
          ? rank
          : Math.min(rank, getBits(inlineRuns, DIRECTORY_RANK_SHIFT, DIRECTORY_LENGTH_SHIFT));
    }
    int rank = Integer.MAX_VALUE;
    for (int field = RUN_FIELD_COUNT - 1; field < runFields.length; field += RUN_FIELD_COUNT) {
      rank = Math.min(rank, unpackRank(runFields[field]));
    }
    return rank;
  }

  /**
   * Counts a probe's blocks, and returns true each time that the total has exceeded {@code
   * maxCount}. Any thread may call it, and a lost update only delays that.
   */
  boolean recordProbe(int blockCount, int maxCount) {
    int count = slab.probedBlockCounts[offset] + blockCount;
    slab.probedBlockCounts[offset] = (char) (count > maxCount ? 0 : count);
    slab.probedFlags[offset] = true;
    return count > maxCount;
  }

  /** Returns whether a probe has read it since {@link #markRetiring}. */
  boolean wasProbed() {
    return slab.probedFlags[offset];
  }

  /** Returns whether its removal is scheduled. */
  boolean isRetiring() {
    return slab.retiringFlags[offset];
  }

  void markRetiring() {
    slab.retiringFlags[offset] = true;
    slab.probedFlags[offset] = false;
  }

  /** Returns the number of the last catalog sweep that needed it. */
  byte getSweepNumber() {
    return slab.sweepNumbers[offset];
  }

  void setSweepNumber(byte sweepNumber) {
    slab.sweepNumbers[offset] = sweepNumber;
  }

  ObjectId getId() {
    return new ObjectId(segmentHash, objectHash);
  }

  List<BlockRun> getRuns() {
    List<BlockRun> runs = new ArrayList<>(getRunCount());
    for (int i = 0; i < getRunCount(); i++) {
      runs.add(getRun(i));
    }
    return runs;
  }

  @Nullable BlockRun findRun(long position) {
    int low = 0;
    int high = getRunCount() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLastPosition(middle) < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    BlockRun run = getRun(low);
    return run.firstPosition() <= position && position <= run.lastPosition() ? run : null;
  }

  boolean holdsRange(long firstPosition, long lastPosition) {
    for (long position = firstPosition; position <= lastPosition; ) {
      BlockRun run = findRun(position);
      if (run == null) {
        return false;
      }
      position = run.lastPosition() + 1;
    }
    return true;
  }

  boolean holdsKeys(int firstKey, int lastKey) {
    return holdsRange(BlockRun.getFirstPosition(firstKey), BlockRun.getLastPosition(lastKey));
  }

  /** Returns whether {@link RangeReader#readDirectory} needs nothing but the disk. */
  boolean holdsDirectory(ObjectDescriptor object) {
    return RangeReader.isDirectoryStored(object)
        ? holdsRange(
            BlockRun.DIRECTORY_POSITION, BlockRun.DIRECTORY_POSITION + object.directoryLength() - 1)
        : holdsKeys(object.firstKey(), object.lastKey());
  }

  private int getRunCount() {
    return runFields == null ? countInlineRuns(inlineRuns) : runFields.length / RUN_FIELD_COUNT;
  }

  /** Allocates nothing for an array of runs, which a search may visit many of. */
  private long getLastPosition(int index) {
    int field = index * RUN_FIELD_COUNT;
    return runFields == null
        ? getRun(index).lastPosition()
        : unpackPosition(runFields[field + 3], runFields[field + 5]);
  }

  private BlockRun getRun(int index) {
    if (runFields == null) {
      return unpackInlineRun(objectHash, inlineRuns, index);
    }
    int field = index * RUN_FIELD_COUNT;
    return createRun(
        ((long) runFields[field] << Integer.SIZE) | Integer.toUnsignedLong(runFields[field + 1]),
        runFields[field + 2],
        runFields[field + 3],
        runFields[field + 4],
        runFields[field + 5]);
  }

  private static int countInlineRuns(long packed) {
    return packed >>> DIRECTORY_LENGTH_SHIFT == 0 ? 1 : 2;
  }

  private static BlockRun unpackInlineRun(long objectHash, long packed, int index) {
    int firstBlock = getBits(packed, 0, BLOCK_COUNT_SHIFT);
    int blockCount = getBits(packed, BLOCK_COUNT_SHIFT, RANK_SHIFT);
    if (index == 0) {
      int rank = getBits(packed, RANK_SHIFT, DIRECTORY_RANK_SHIFT);
      return new BlockRun(
          objectHash, 0, BlockRun.DIRECTORY_POSITION - 1, firstBlock, blockCount, rank);
    }
    return new BlockRun(
        objectHash,
        BlockRun.DIRECTORY_POSITION,
        BlockRun.DIRECTORY_POSITION + (packed >>> DIRECTORY_LENGTH_SHIFT) - 1,
        firstBlock + blockCount,
        1,
        getBits(packed, DIRECTORY_RANK_SHIFT, DIRECTORY_LENGTH_SHIFT));
  }

  private static int getBits(long packed, int startBit, int endBit) {
    return (int) (packed >>> startBit) & ((1 << (endBit - startBit)) - 1);
  }

  /** The sign bit marks a run of the directory. */
  private static int packCountAndRank(BlockRun run) {
    return (run.holdsIds() ? 0 : Integer.MIN_VALUE)
        | (run.rank() << Character.SIZE)
        | run.blockCount();
  }

  private static BlockRun createRun(
      long sourceHash, int firstOffset, int lastOffset, int firstBlock, int countAndRank) {

    return new BlockRun(
        sourceHash,
        unpackPosition(firstOffset, countAndRank),
        unpackPosition(lastOffset, countAndRank),
        firstBlock,
        (char) countAndRank,
        unpackRank(countAndRank));
  }

  private static long unpackPosition(int offset, int countAndRank) {
    return (countAndRank < 0 ? BlockRun.DIRECTORY_POSITION : 0) + Integer.toUnsignedLong(offset);
  }

  private static int unpackRank(int countAndRank) {
    return (countAndRank & Integer.MAX_VALUE) >>> Character.SIZE;
  }
}
