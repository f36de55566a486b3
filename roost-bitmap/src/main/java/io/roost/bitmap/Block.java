package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;

import java.lang.foreign.MemorySegment;

/**
 * Reads a block in place: a fixed-size part of consecutive pages that answers for its own id range.
 * A page cannot be cut like that, because its index lies before all of its containers.
 *
 * <p>A block is a header, containers in key order, free space, and one index entry per container in
 * descending key order. The containers and entries are those of the pages, except that the first
 * and the last container may be cut between two values, bytes or runs. The caller verifies the
 * bytes.
 */
public final class Block {
  /** 4 KiB, less 32 bytes for the caller's checksum and identity. */
  public static final int LENGTH = 4064;

  static final int CHUNK_COUNT_FIELD = 0;

  /** The bytes of the first container that lie in earlier blocks. */
  static final int SKIPPED_LENGTH_FIELD = 2;

  /** The offset at which the last container ends. */
  static final int END_OFFSET_FIELD = 4;

  static final int HEADER_LENGTH = 8;
  private static final int RUN_LENGTH = 4;

  private Block() {}

  /** Returns whether the block holds {@code id}, which must lie in the block's id range. */
  public static boolean contains(MemorySegment block, int id) {
    int index = findFloorChunk(block, id >>> 16);
    if (index < 0 || getKey(block, index) != id >>> 16) {
      return false;
    }
    int value = id & 0xFFFF;
    int offset = getContainerOffset(block, index);
    int endOffset = getContainerOffset(block, index + 1);
    int skippedLength = getSkippedLength(block, index);
    return switch (getType(block, index)) {
      case BITMAP -> Containers.getBit(block, offset, value - Byte.SIZE * skippedLength) != 0;
      case ARRAY -> {
        int floor = findFloorValue(block, offset, endOffset, Character.BYTES, value);
        yield floor >= offset && block.get(U16, floor) == value;
      }
      case RUN -> {
        int runsOffset = offset + (skippedLength == 0 ? Character.BYTES : 0);
        int floor = findFloorValue(block, runsOffset, endOffset, RUN_LENGTH, value);
        yield floor >= runsOffset
            && value <= block.get(U16, floor) + block.get(U16, (long) floor + Character.BYTES);
      }
    };
  }

  /** Returns the index of the last chunk whose key is at most {@code key}, or -1. */
  static int findFloorChunk(MemorySegment block, int key) {
    int count = block.get(U16, CHUNK_COUNT_FIELD);
    return InterpolationSearch.findFloor(
        block, getEntryOffset(0), -Page.ENTRY_LENGTH, count, key, 0, 0);
  }

  static int getEntryOffset(int index) {
    return LENGTH - Page.ENTRY_LENGTH * (index + 1);
  }

  private static int getKey(MemorySegment block, int index) {
    return block.get(U16, getEntryOffset(index));
  }

  private static int getCardinality(MemorySegment block, int index) {
    return block.get(U16, (long) getEntryOffset(index) + Page.CARDINALITY_FIELD) + 1;
  }

  /** Returns the container's offset in the block, with its {@link Page#RUN_FLAG}. */
  private static int getLocation(MemorySegment block, int index) {
    return block.get(U16, (long) getEntryOffset(index) + Page.LOCATION_FIELD);
  }

  /** Returns the end of all containers for the chunk count. */
  static int getContainerOffset(MemorySegment block, int index) {
    return index == block.get(U16, CHUNK_COUNT_FIELD)
        ? block.get(U16, END_OFFSET_FIELD)
        : getLocation(block, index) & ~Page.RUN_FLAG;
  }

  static int getSkippedLength(MemorySegment block, int index) {
    return index == 0 ? block.get(U16, SKIPPED_LENGTH_FIELD) : 0;
  }

  private static ContainerType getType(MemorySegment block, int index) {
    return ContainerType.of(
        (getLocation(block, index) & Page.RUN_FLAG) != 0, getCardinality(block, index));
  }

  /** Returns the offset of the last field that is at most {@code value}, or a smaller offset. */
  private static int findFloorValue(
      MemorySegment block, int offset, int endOffset, int stride, int value) {
    int count = (endOffset - offset) / stride;
    return offset
        + stride * InterpolationSearch.findFloor(block, offset, stride, count, value, 0, 0);
  }
}
