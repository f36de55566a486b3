package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the {@link DiskIndex}: the runs of one object, in ascending position and without
 * overlap. The runs are immutable. Most objects are one run of all ids, which takes no array.
 */
final class StoredObject {
  private static final int HEAP_BYTES = 56;
  private static final int ARRAY_HEAP_BYTES = 32;

  final long segmentHash;
  final long objectHash;

  /** The next entry of the same bucket. */
  volatile @Nullable StoredObject next;

  /**
   * The blocks that probes have read since it was last worth opening. A lost update only delays a
   * promotion.
   */
  char probedBlockCount;

  /** The number of the last catalog sweep that needed it. Only the filler uses this. */
  byte sweepNumber;

  /** Whether its removal is scheduled. Only the filler uses this. */
  boolean isRetiring;

  private final @Nullable List<BlockRun> runs;
  private final int firstBlock;
  private final char blockCount;
  private final char rank;

  StoredObject(ObjectId id, List<BlockRun> runs) {
    segmentHash = id.segmentHash();
    objectHash = id.objectHash();
    BlockRun first = runs.getFirst();
    firstBlock = first.firstBlock();
    blockCount = (char) first.blockCount();
    rank = (char) first.rank();
    this.runs = runs.size() == 1 && first.equals(createOnlyRun()) ? null : List.copyOf(runs);
  }

  ObjectId getId() {
    return new ObjectId(segmentHash, objectHash);
  }

  List<BlockRun> getRuns() {
    return runs == null ? List.of(createOnlyRun()) : runs;
  }

  int getHeapBytes() {
    return HEAP_BYTES + (runs == null ? 0 : ARRAY_HEAP_BYTES + runs.size() * BlockRun.HEAP_BYTES);
  }

  @Nullable BlockRun findRun(long position) {
    List<BlockRun> list = getRuns();
    int low = 0;
    int high = list.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (list.get(middle).lastPosition() < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    BlockRun run = list.get(low);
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

  private BlockRun createOnlyRun() {
    return new BlockRun(
        objectHash, 0, BlockRun.DIRECTORY_POSITION - 1, firstBlock, blockCount, rank);
  }
}
