package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the {@link DiskIndex}: the runs of one object, in ascending position and without
 * overlap. The runs are immutable and packed. Most objects are one run of all ids, which takes no
 * array.
 */
final class DiskObject {
  private static final int HEAP_BYTES = 56;
  private static final int ARRAY_HEAP_BYTES = 16;
  private static final int RUN_FIELD_COUNT = 6;

  final long segmentHash;
  final long objectHash;

  /** The next entry of the same bucket. */
  volatile @Nullable DiskObject next;

  /**
   * The blocks that probes have read since it was last worth opening. A lost update only delays a
   * promotion.
   */
  char probedBlockCount;

  /** Whether a probe has read it since the filler last cleared this. */
  volatile boolean wasProbed;

  /** The number of the last catalog sweep that needed it. Only the filler uses this. */
  byte sweepNumber;

  /** Whether its removal is scheduled. Only the filler uses this. */
  boolean isRetiring;

  /** {@link #RUN_FIELD_COUNT} for each run, or null for one run of all ids. */
  private final int @Nullable [] runFields;

  private final int onlyFirstBlock;
  private final int onlyCountAndRank;

  DiskObject(ObjectId id, List<BlockRun> runs) {
    segmentHash = id.segmentHash();
    objectHash = id.objectHash();
    onlyFirstBlock = runs.getFirst().firstBlock();
    onlyCountAndRank = packCountAndRank(runs.getFirst());
    if (runs.equals(List.of(createOnlyRun()))) {
      runFields = null;
      return;
    }
    var fields = IntBuffer.allocate(runs.size() * RUN_FIELD_COUNT);
    for (BlockRun run : runs) {
      fields.put((int) (run.sourceHash() >>> Integer.SIZE)).put((int) run.sourceHash());
      fields.put((int) run.firstPosition()).put((int) run.lastPosition());
      fields.put(run.firstBlock()).put(packCountAndRank(run));
    }
    runFields = fields.array();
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

  boolean hasRunUpTo(int maxRank) {
    if (runFields == null) {
      return getRank(onlyCountAndRank) <= maxRank;
    }
    for (int field = RUN_FIELD_COUNT - 1; field < runFields.length; field += RUN_FIELD_COUNT) {
      if (getRank(runFields[field]) <= maxRank) {
        return true;
      }
    }
    return false;
  }

  int getHeapBytes() {
    return HEAP_BYTES
        + (runFields == null ? 0 : ARRAY_HEAP_BYTES + runFields.length * Integer.BYTES);
  }

  @Nullable BlockRun findRun(long position) {
    int low = 0;
    int high = getRunCount() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getRun(middle).lastPosition() < position) {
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
    return runFields == null ? 1 : runFields.length / RUN_FIELD_COUNT;
  }

  private BlockRun getRun(int index) {
    if (runFields == null) {
      return createOnlyRun();
    }
    int field = index * RUN_FIELD_COUNT;
    return createRun(
        ((long) runFields[field] << Integer.SIZE) | Integer.toUnsignedLong(runFields[field + 1]),
        runFields[field + 2],
        runFields[field + 3],
        runFields[field + 4],
        runFields[field + 5]);
  }

  private BlockRun createOnlyRun() {
    return createRun(objectHash, 0, -1, onlyFirstBlock, onlyCountAndRank & Integer.MAX_VALUE);
  }

  /** The sign bit marks a run of the directory. */
  private static int packCountAndRank(BlockRun run) {
    return (run.holdsIds() ? 0 : Integer.MIN_VALUE)
        | (run.rank() << Character.SIZE)
        | run.blockCount();
  }

  private static BlockRun createRun(
      long sourceHash, int firstOffset, int lastOffset, int firstBlock, int countAndRank) {
    long origin = countAndRank < 0 ? BlockRun.DIRECTORY_POSITION : 0;
    return new BlockRun(
        sourceHash,
        origin + Integer.toUnsignedLong(firstOffset),
        origin + Integer.toUnsignedLong(lastOffset),
        firstBlock,
        (char) countAndRank,
        getRank(countAndRank));
  }

  private static int getRank(int countAndRank) {
    return (countAndRank & Integer.MAX_VALUE) >>> Character.SIZE;
  }
}
