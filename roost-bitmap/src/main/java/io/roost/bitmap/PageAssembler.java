package io.roost.bitmap;

import java.lang.foreign.MemorySegment;

/**
 * Restores a page from the {@link Block}s that hold its chunks. The caller must verify the result.
 * Not thread-safe.
 */
public final class PageAssembler {
  private final PageBuffer buffer = new PageBuffer();

  public void beginPage() {
    buffer.clear();
  }

  /**
   * Adds what the next block holds of the chunks {@code firstKey..lastKey}.
   *
   * @throws RuntimeException if the result exceeds one page
   */
  public void addBlock(MemorySegment block, int firstKey, int lastKey) {
    int start = Block.findFloorChunk(block, firstKey - 1) + 1;
    int end = Block.findFloorChunk(block, lastKey) + 1;
    int offset = Block.getContainerOffset(block, start);
    for (int i = start; i < end; i++) {
      if (Block.getSkippedLength(block, i) == 0) {
        buffer.addEntry(
            Block.getKey(block, i),
            Block.getCardinality(block, i),
            Block.getLocation(block, i) - offset);
      }
    }
    buffer.addContainers(block.asSlice(offset, Block.getContainerOffset(block, end) - offset));
  }

  /**
   * Writes the page to {@code output}, which holds {@link Page#MAX_LENGTH} bytes, and returns its
   * length, or 0 if it has no ids.
   *
   * @throws RuntimeException if the result exceeds one page
   */
  public int finishPage(MemorySegment output) {
    return buffer.getChunkCount() == 0 ? 0 : buffer.drainPage(buffer.getChunkCount(), output);
  }
}
