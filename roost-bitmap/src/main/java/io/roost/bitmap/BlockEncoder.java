package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Cuts verified pages, in key order, into full {@link Block}s. Not thread-safe.
 *
 * <p>Offsets and lengths here count 16-bit fields. It works on arrays, because a sparse page has
 * thousands of chunks, and memory segments are slow in a young JVM, which is when disks fill.
 */
public final class BlockEncoder {
  static final int BLOCK_FIELDS = Block.LENGTH / Character.BYTES;
  static final int HEADER_FIELDS = Block.HEADER_LENGTH / Character.BYTES;
  static final int PAGE_HEADER_FIELDS = Page.HEADER_LENGTH / Character.BYTES;

  /** The key, the cardinality minus 1 and the location. */
  static final int ENTRY_FIELDS = Page.ENTRY_LENGTH / Character.BYTES;

  /** A run count and one run, which is the shortest part of a container that any type allows. */
  private static final int MIN_PART_FIELDS = 3;

  /** Receives a block, whose bytes are valid only during the call. */
  public interface Output {
    /** The block answers for the unsigned ids after those of the last one, up to {@code lastId}. */
    void writeBlock(MemorySegment block, int lastId) throws IOException;
  }

  private final char[] page = new char[Page.MAX_LENGTH / Character.BYTES];
  private final char[] block = new char[BLOCK_FIELDS];
  private final MemorySegment bytes = MemorySegment.ofArray(new byte[Block.LENGTH]);

  /** The end of the block's containers. */
  private int end = HEADER_FIELDS;

  /** The start of the block's last entry. */
  private int entry = BLOCK_FIELDS;

  /** Forgets the pages that {@link #writeBlock} has not yet written. */
  public void clear() {
    end = HEADER_FIELDS;
    entry = BLOCK_FIELDS;
  }

  public void addPage(MemorySegment memory, long offset, Output output) throws IOException {
    int fieldCount = Page.getLength(memory, offset) / Character.BYTES;
    MemorySegment.copy(memory, U16, offset, page, 0, fieldCount);
    int chunkCount = Page.getChunkCount(memory, offset);
    for (int i = 0; i < chunkCount; i++) {
      addChunk(PAGE_HEADER_FIELDS + i * ENTRY_FIELDS, output);
    }
  }

  /** Writes the last block, after at least one page. */
  public void writeBlock(int lastId, Output output) throws IOException {
    block[Block.CHUNK_COUNT_FIELD / Character.BYTES] =
        (char) ((BLOCK_FIELDS - entry) / ENTRY_FIELDS);
    block[Block.END_OFFSET_FIELD / Character.BYTES] = (char) (end * Character.BYTES);
    Arrays.fill(block, end, entry, (char) 0);
    MemorySegment.copy(block, 0, bytes, U16, 0, BLOCK_FIELDS);
    clear();
    output.writeBlock(bytes, lastId);
  }

  private void addChunk(int pageEntry, Output output) throws IOException {
    int cardinality = page[pageEntry + 1] + 1;
    int runFlag = page[pageEntry + 2] & Page.RUN_FLAG;
    int container = page[pageEntry + 2] / Character.BYTES;
    ContainerType type = ContainerType.of(runFlag != 0, cardinality);
    int length = type.getLength(cardinality, page[container]) / Character.BYTES;
    for (int position = 0; position < length; ) {
      if (entry - ENTRY_FIELDS - end < Math.min(MIN_PART_FIELDS, length - position)) {
        int firstValue =
            position == 0 || type == ContainerType.BITMAP
                ? Character.SIZE * position
                : page[container + position];
        writeBlock(((page[pageEntry] << 16) | firstValue) - 1, output);
      }
      if (entry == BLOCK_FIELDS) {
        block[Block.SKIPPED_LENGTH_FIELD / Character.BYTES] = (char) (position * Character.BYTES);
      }
      entry -= ENTRY_FIELDS;
      block[entry] = page[pageEntry];
      block[entry + 1] = page[pageEntry + 1];
      block[entry + 2] = (char) ((end * Character.BYTES) | runFlag);
      int partEnd = Math.min(length, position + entry - end);
      // After the run count, runs start at odd positions.
      partEnd -= runFlag & ~partEnd;
      System.arraycopy(page, container + position, block, end, partEnd - position);
      end += partEnd - position;
      position = partEnd;
    }
  }
}
