package io.roost.cache.peer;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import java.util.concurrent.CompletableFuture;

/** Supplies buffers from the bounded pool that store reads use. */
public interface BufferAllocator {
  /** Returns {@code length} bytes of arbitrary content, or fails with {@code overloaded}. */
  CompletableFuture<FetchedRange> allocateBuffer(int length, Priority priority);
}
