package io.roost.bitmap;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Writes the chunks of verified pages to a sink, through reused buffers. Not thread-safe. */
public final class PageDecoder {
  private final char[] values = new char[Chunks.MAX_ARRAY_CARDINALITY];
  private final long[] words = new long[Chunks.WORD_COUNT];

  /** Writes every chunk of the page at {@code offset} in {@code memory}. */
  public void writePage(MemorySegment memory, long offset, ChunkSink sink) throws IOException {
    int chunkCount = Page.getChunkCount(memory, offset);
    for (int i = 0; i < chunkCount; i++) {
      int key = Page.getKey(memory, offset, i);
      if (Page.getType(memory, offset, i) == ContainerType.ARRAY) {
        int count = Page.getCardinality(memory, offset, i);
        long containerOffset = Page.getContainerOffset(memory, offset, i);
        MemorySegment.copy(memory, LittleEndian.U16, containerOffset, values, 0, count);
        sink.writeValues(key, values, count);
      } else {
        Page.decodeWords(memory, offset, i, words);
        sink.writeWords(key, words);
      }
    }
  }
}
