package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;
import static io.roost.bitmap.LittleEndian.U32;

import java.lang.foreign.MemorySegment;

/**
 * Reads a page in place, at {@code offset} in {@code memory}: a header, one index entry per
 * non-empty chunk, then those chunks' containers. See docs/format.md.
 *
 * <p>The accessors do not allocate, and their results are meaningful only for bytes that passed
 * {@link #verify}. On any other bytes, even ones that change during the call, they terminate with
 * an arbitrary result or a {@link RuntimeException}, so a cache may read optimistically and
 * validate afterwards.
 */
public final class Page {
  /** The largest page in bytes: four bitmap containers and their index, with a little to spare. */
  public static final int MAX_LENGTH = 4 * Chunks.BITMAP_LENGTH + 64;

  static final int ALIGNMENT = 8;
  static final int HEADER_LENGTH = 8;
  static final int LAST_KEY_FIELD = 2;
  static final int LENGTH_FIELD = 4;

  static final int ENTRY_LENGTH = 6;
  static final int CARDINALITY_FIELD = 2;
  static final int LOCATION_FIELD = 4;

  /** Container offsets are even, so bit 0 of a location marks a run container. */
  static final int RUN_FLAG = 1;

  /** The most chunks in one page. */
  public static final int MAX_CHUNK_COUNT =
      (MAX_LENGTH - HEADER_LENGTH) / (ENTRY_LENGTH + Character.BYTES);

  private Page() {}

  /**
   * Verifies a page against the {@code length} and {@code checksum} from its directory.
   *
   * @throws CorruptDataException if the page is truncated or its checksum differs
   */
  public static void verify(MemorySegment memory, long offset, int length, int checksum) {
    if (memory.byteSize() - offset < length) {
      throw new CorruptDataException(
          "page has %d bytes, expected %d".formatted(memory.byteSize() - offset, length));
    }
    Checksums.verifyChecksum("page", memory.asSlice(offset, length), checksum);
  }

  /** Returns whether the page holds the unsigned {@code id}, which may be outside its key range. */
  public static boolean contains(MemorySegment memory, long offset, int id) {
    return contains(memory, offset, findChunk(memory, offset, id >>> 16), id);
  }

  /** As above, given the result of {@link #findChunk} for the id. */
  public static boolean contains(MemorySegment memory, long offset, int chunkIndex, int id) {
    return chunkIndex >= 0
        && Containers.contains(
            memory,
            getContainerOffset(memory, offset, chunkIndex),
            getType(memory, offset, chunkIndex),
            getCardinality(memory, offset, chunkIndex),
            id & 0xFFFF);
  }

  /** Returns the offset of a byte of the page that {@link #contains} is likely to read. */
  public static long estimateOffset(MemorySegment memory, long offset, int chunkIndex, int id) {
    if (chunkIndex < 0) {
      return offset;
    }
    int searchedBytes =
        switch (getType(memory, offset, chunkIndex)) {
          case BITMAP -> Chunks.BITMAP_LENGTH;
          case ARRAY -> Character.BYTES * getCardinality(memory, offset, chunkIndex);
          case RUN -> 0;
        };
    return getContainerOffset(memory, offset, chunkIndex)
        + ((searchedBytes * (id & 0xFFFF)) >>> 16);
  }

  /** Returns the index of chunk {@code key}, or {@code -(insertion index) - 1} if it is absent. */
  public static int findChunk(MemorySegment memory, long offset, int key) {
    int chunkCount = getChunkCount(memory, offset);
    int firstKey = getKey(memory, offset, 0);
    int lastKey = memory.get(U16, offset + LAST_KEY_FIELD);
    if (key < firstKey || key > lastKey) {
      return key < firstKey ? -1 : -chunkCount - 1;
    }
    int keySpan = lastKey - firstKey + 1;
    if (keySpan == chunkCount) {
      return key - firstKey;
    }
    int density = (chunkCount << 16) / keySpan;
    int index =
        InterpolationSearch.findFloor(
            memory, offset + HEADER_LENGTH, ENTRY_LENGTH, chunkCount, key, firstKey, density);
    return getKey(memory, offset, index) == key ? index : -index - 2;
  }

  /** Returns the page's size in bytes, a multiple of 8. */
  public static int getLength(MemorySegment memory, long offset) {
    return memory.get(U32, offset + LENGTH_FIELD);
  }

  /** Returns the number of chunks, at least 1. */
  public static int getChunkCount(MemorySegment memory, long offset) {
    return memory.get(U16, offset);
  }

  public static int getKey(MemorySegment memory, long offset, int chunkIndex) {
    return memory.get(U16, offset + getEntryOffset(chunkIndex));
  }

  /** Returns the number of ids in a chunk, 1..65536. */
  public static int getCardinality(MemorySegment memory, long offset, int chunkIndex) {
    return memory.get(U16, offset + getEntryOffset(chunkIndex) + CARDINALITY_FIELD) + 1;
  }

  static void setCardinality(MemorySegment page, int chunkIndex, int cardinality) {
    page.set(U16, getEntryOffset(chunkIndex) + CARDINALITY_FIELD, (char) (cardinality - 1));
  }

  public static ContainerType getType(MemorySegment memory, long offset, int chunkIndex) {
    return ContainerType.of(
        (getLocation(memory, offset, chunkIndex) & RUN_FLAG) != 0,
        getCardinality(memory, offset, chunkIndex));
  }

  /** Returns the offset of a chunk's container from the start of {@code memory}. */
  public static long getContainerOffset(MemorySegment memory, long offset, int chunkIndex) {
    return offset + (getLocation(memory, offset, chunkIndex) & ~RUN_FLAG);
  }

  /** Overwrites the 1,024 {@code words} with a chunk's content. */
  public static void decodeWords(MemorySegment memory, long offset, int chunkIndex, long[] words) {
    Containers.decodeWords(
        memory,
        getContainerOffset(memory, offset, chunkIndex),
        getType(memory, offset, chunkIndex),
        getCardinality(memory, offset, chunkIndex),
        words);
  }

  /**
   * Writes the page's ids to {@code ids} in ascending unsigned order and returns their number,
   * which is {@link PageDirectory#getCardinality}.
   */
  public static int decodeIds(MemorySegment memory, long offset, int[] ids) {
    int chunkCount = getChunkCount(memory, offset);
    int idCount = 0;
    for (int i = 0; i < chunkCount; i++) {
      idCount =
          Containers.decodeIds(
              memory,
              getContainerOffset(memory, offset, i),
              getType(memory, offset, i),
              getCardinality(memory, offset, i),
              getKey(memory, offset, i),
              ids,
              idCount);
    }
    return idCount;
  }

  /**
   * Writes the page of the first {@code count} ids to the start of {@code output} and returns its
   * length. The result of {@link #decodeIds} yields the identical page. Each calling thread keeps
   * about 90 KiB of buffers.
   *
   * @throws IllegalArgumentException if there are no ids, they are not strictly ascending as
   *     unsigned numbers, or they exceed one page
   */
  public static int encode(int[] sortedIds, int count, MemorySegment output) {
    return SinglePageEncoder.PER_THREAD.get().encodePage(sortedIds, count, output);
  }

  /** Returns the offset of an index entry. The containers follow the last one. */
  public static int getEntryOffset(int chunkIndex) {
    return HEADER_LENGTH + ENTRY_LENGTH * chunkIndex;
  }

  private static int getLocation(MemorySegment memory, long offset, int chunkIndex) {
    return memory.get(U16, offset + getEntryOffset(chunkIndex) + LOCATION_FIELD);
  }
}
