package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;
import static io.roost.bitmap.LittleEndian.U32;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/** Holds encoded containers, at most one page of them, until they are written as pages. */
final class PageBuffer implements ContainerEncoder.Output {
  private final ByteBuffer containers = LittleEndian.allocateBuffer(Page.MAX_LENGTH);
  private final char[] keys = new char[Page.MAX_CHUNK_COUNT];
  private final char[] cardinalitiesMinusOne = new char[Page.MAX_CHUNK_COUNT];

  /** Each container's offset in {@link #containers}, with its run flag. */
  private final char[] locations = new char[Page.MAX_CHUNK_COUNT];

  private int chunkCount;

  int getChunkCount() {
    return chunkCount;
  }

  int getKey(int chunkIndex) {
    return keys[chunkIndex];
  }

  int getCardinality(int chunkIndex) {
    return cardinalitiesMinusOne[chunkIndex] + 1;
  }

  boolean hasCapacity(int containerLength) {
    return Page.getEntryOffset(chunkCount + 1) + containers.position() + containerLength
        <= Page.MAX_LENGTH;
  }

  @Override
  public ByteBuffer reserveContainer(int key, ContainerType type, int cardinality, int length) {
    if (!hasCapacity(length)) {
      throw new IllegalArgumentException(
          "chunk %d does not fit in a page of %d bytes".formatted(key, Page.MAX_LENGTH));
    }
    keys[chunkCount] = (char) key;
    cardinalitiesMinusOne[chunkCount] = (char) (cardinality - 1);
    locations[chunkCount] =
        (char) (containers.position() | (type == ContainerType.RUN ? Page.RUN_FLAG : 0));
    chunkCount++;
    return containers;
  }

  void clear() {
    chunkCount = 0;
    containers.clear();
  }

  /** Moves the first {@code count} chunks to {@code output} as a page and returns its length. */
  int drainPage(int count, MemorySegment output) {
    int containersLength =
        count == chunkCount ? containers.position() : locations[count] & ~Page.RUN_FLAG;
    int containersOffset = Page.getEntryOffset(count);
    int end = containersOffset + containersLength;
    int length = (end + Page.ALIGNMENT - 1) & -Page.ALIGNMENT;
    output.set(U16, 0, (char) count);
    output.set(U16, Page.LAST_KEY_FIELD, keys[count - 1]);
    output.set(U32, Page.LENGTH_FIELD, length);
    for (int i = 0; i < count; i++) {
      long entry = Page.getEntryOffset(i);
      output.set(U16, entry, keys[i]);
      output.set(U16, entry + Page.CARDINALITY_FIELD, cardinalitiesMinusOne[i]);
      output.set(U16, entry + Page.LOCATION_FIELD, (char) (locations[i] + containersOffset));
    }
    containers.flip();
    MemorySegment.copy(
        MemorySegment.ofBuffer(containers), 0, output, containersOffset, containersLength);
    for (int i = end; i < length; i++) {
      output.set(ValueLayout.JAVA_BYTE, i, (byte) 0);
    }

    containers.position(containersLength).compact();
    chunkCount -= count;
    for (int i = 0; i < chunkCount; i++) {
      keys[i] = keys[count + i];
      cardinalitiesMinusOne[i] = cardinalitiesMinusOne[count + i];
      locations[i] = (char) (locations[count + i] - containersLength);
    }
    return length;
  }
}
