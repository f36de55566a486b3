package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Cuts verified pages, in key order, into full {@link Block}s. Not thread-safe. */
public final class BlockEncoder {
  /** A run count and one run, which is the shortest part of a container that any type allows. */
  private static final int MIN_PART_LENGTH = Character.BYTES + Block.RUN_LENGTH;

  /** Receives a block, whose bytes are valid only during the call. */
  public interface Output {
    /** The block answers for the unsigned ids after those of the last one, up to {@code lastId}. */
    void writeBlock(MemorySegment block, int lastId) throws IOException;
  }

  private final MemorySegment block = MemorySegment.ofArray(new byte[Block.LENGTH]);
  private final Output output;
  private int chunkCount;
  private int endOffset = Block.HEADER_LENGTH;

  public BlockEncoder(Output output) {
    this.output = output;
  }

  public void addPage(MemorySegment memory, long offset) throws IOException {
    int count = Page.getChunkCount(memory, offset);
    for (int i = 0; i < count; i++) {
      ContainerType type = Page.getType(memory, offset, i);
      int cardinality = Page.getCardinality(memory, offset, i);
      long container = Page.getContainerOffset(memory, offset, i);
      int length = type.getLength(cardinality, Containers.getRunCount(memory, container));
      int key = Page.getKey(memory, offset, i);
      for (int position = 0; position < length; ) {
        if (getFreeLength() < Math.min(MIN_PART_LENGTH, length - position)) {
          writeBlock(((key << 16) | getFirstValue(memory, container, type, position)) - 1);
        }
        int end = Math.min(length, position + getFreeLength());
        if (type == ContainerType.RUN) {
          end -= (end - Character.BYTES) % Block.RUN_LENGTH;
        }
        addEntry(key, type, cardinality, position);
        MemorySegment.copy(memory, container + position, block, endOffset, end - position);
        endOffset += end - position;
        position = end;
      }
    }
  }

  /** Writes the last block, after at least one page. */
  public void writeBlock(int lastId) throws IOException {
    block.set(U16, Block.CHUNK_COUNT_FIELD, (char) chunkCount);
    block.set(U16, Block.END_OFFSET_FIELD, (char) endOffset);
    block.asSlice(endOffset, getFreeLength() + Page.ENTRY_LENGTH).fill((byte) 0);
    output.writeBlock(block, lastId);
    chunkCount = 0;
    endOffset = Block.HEADER_LENGTH;
  }

  /** Returns the bytes that one more container may take, an even number. */
  private int getFreeLength() {
    return Block.getEntryOffset(chunkCount) - endOffset;
  }

  private void addEntry(int key, ContainerType type, int cardinality, int skippedLength) {
    if (chunkCount == 0) {
      block.set(U16, Block.SKIPPED_LENGTH_FIELD, (char) skippedLength);
    }
    long entry = Block.getEntryOffset(chunkCount++);
    int runFlag = type == ContainerType.RUN ? Page.RUN_FLAG : 0;
    block.set(U16, entry, (char) key);
    block.set(U16, entry + Page.CARDINALITY_FIELD, (char) (cardinality - 1));
    block.set(U16, entry + Page.LOCATION_FIELD, (char) (endOffset | runFlag));
  }

  /** Returns the lowest value for which a container's bytes from {@code position} on answer. */
  private static int getFirstValue(
      MemorySegment memory, long container, ContainerType type, int position) {
    return position == 0 || type == ContainerType.BITMAP
        ? Byte.SIZE * position
        : memory.get(U16, container + position);
  }
}
