package io.roost.bitmap;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** The per-thread buffers behind {@link Page#encode}. */
final class SinglePageEncoder {
  static final ThreadLocal<SinglePageEncoder> PER_THREAD =
      ThreadLocal.withInitial(SinglePageEncoder::new);

  private final ChunkSplitter splitter = new ChunkSplitter();
  private final PageBuffer buffer = new PageBuffer();
  private final ContainerEncoder encoder = new ContainerEncoder(buffer);

  int encodePage(int[] sortedIds, int count, MemorySegment output) {
    if (count < 1) {
      throw new IllegalArgumentException("count is " + count + ", but a page has at least one id");
    }
    buffer.clear();
    encoder.resetKeyOrder();
    try {
      splitter.writeIds(sortedIds, count, encoder);
    } catch (IOException e) {
      throw new AssertionError("PageBuffer performs no I/O", e);
    }
    return buffer.drainPage(buffer.getChunkCount(), output);
  }
}
