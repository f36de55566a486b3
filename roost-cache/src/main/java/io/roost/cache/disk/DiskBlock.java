package io.roost.cache.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.roost.bitmap.Block;
import io.roost.bitmap.CorruptDataException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * The unit of allocation, direct I/O and verification: a header, and a {@link Block} or a part of a
 * page directory. The header binds the content to the object whose verified bytes it was cut from,
 * to its positions in that object and to its number on disk, all under one CRC32C.
 */
final class DiskBlock {
  static final int LENGTH = 4096;

  private static final int NUMBER_FIELD = 4;
  private static final int OBJECT_HASH_FIELD = 8;
  private static final int FIRST_POSITION_FIELD = 16;
  private static final int LAST_POSITION_FIELD = 24;

  private DiskBlock() {}

  static MemorySegment allocateBlocks(int count) {
    return Arena.ofAuto().allocate((long) count * LENGTH, LENGTH);
  }

  static MemorySegment getBlocks(MemorySegment buffer, int index, int count) {
    return buffer.asSlice((long) index * LENGTH, (long) count * LENGTH);
  }

  static MemorySegment getContent(MemorySegment block) {
    return block.asSlice(LENGTH - Block.LENGTH, Block.LENGTH);
  }

  static long getFirstPosition(MemorySegment block) {
    return block.get(JAVA_LONG, FIRST_POSITION_FIELD);
  }

  static long getLastPosition(MemorySegment block) {
    return block.get(JAVA_LONG, LAST_POSITION_FIELD);
  }

  static void setPositions(MemorySegment block, long firstPosition, long lastPosition) {
    block.set(JAVA_LONG, FIRST_POSITION_FIELD, firstPosition);
    block.set(JAVA_LONG, LAST_POSITION_FIELD, lastPosition);
  }

  /** Completes the header of a block that has its content and positions. */
  static void sealBlock(MemorySegment block, int number, long objectHash) {
    block.set(JAVA_INT, NUMBER_FIELD, number);
    block.set(JAVA_LONG, OBJECT_HASH_FIELD, objectHash);
    block.set(JAVA_INT, 0, computeChecksum(block.asSlice(NUMBER_FIELD)));
  }

  /** Throws a {@code CorruptDataException} unless this is block {@code number} of {@code run}. */
  static void verifyBlock(
      MemorySegment block, int number, BlockRun run, long firstPosition, long lastPosition) {
    if (block.get(JAVA_INT, 0) != computeChecksum(block.asSlice(NUMBER_FIELD))) {
      throw new CorruptDataException("block " + number + " has a wrong checksum");
    }
    if (block.get(JAVA_INT, NUMBER_FIELD) != number
        || block.get(JAVA_LONG, OBJECT_HASH_FIELD) != run.sourceHash()
        || getFirstPosition(block) > firstPosition
        || getLastPosition(block) < lastPosition) {
      throw new CorruptDataException(
          "block " + number + " holds another object or range, or was written to another offset");
    }
  }

  static int computeChecksum(MemorySegment bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.asByteBuffer());
    return (int) checksum.getValue();
  }
}
