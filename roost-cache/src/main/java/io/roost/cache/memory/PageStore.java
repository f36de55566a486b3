package io.roost.cache.memory;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/**
 * Holds the bytes of cached pages. Any thread may read; only the cache thread adds and removes. The
 * cache simulator supplies an implementation that keeps sizes alone.
 */
public interface PageStore {
  byte ABSENT = 0;
  byte PRESENT = 1;
  byte NOT_CACHED = 2;

  /** The cache lines that this many probes load fit into a core's second-level cache. */
  int MAX_PROBE_COUNT = 1024;

  /** Returns the largest sum of {@link StoredPage#getCachedLength} that the store can hold. */
  long getCapacityBytes();

  /** Returns about how much memory the store occupies, garbage included. */
  long getResidentBytes();

  /**
   * Returns the memory above {@code byteCount} to the kernel. Any thread may call it, so a cached
   * page can become {@link #NOT_CACHED} at any time. {@link #setMemoryLimit} must follow: until
   * then the capacity is unchanged, and added pages are not stored.
   */
  default void releaseMemory(long byteCount) {}

  /**
   * Changes the capacity so that the store occupies at most {@code byteCount}, within its minimum
   * and its initial size. {@code evictPage} gets each page in the released memory, and must call
   * {@link #removePage}. The remaining pages may exceed the new capacity.
   */
  void setMemoryLimit(long byteCount, Consumer<StoredPage> evictPage);

  /** Stores the verified page at {@code offset} of {@code source}. The caller has made room. */
  void addPage(StoredPage page, MemorySegment source, long offset);

  void removePage(StoredPage page);

  /**
   * Gives the stored bytes of {@code source} to {@code target}, an identical page that has none.
   */
  void movePage(StoredPage source, StoredPage target);

  /** Returns one of the three constants for an id inside the page's key range. */
  byte probe(StoredPage page, int id);

  /**
   * Sets {@code results[i]} as {@link #probe} does, for at most {@link #MAX_PROBE_COUNT} indexes.
   * Each id's page has the given location and first key, and an id below that is {@link #ABSENT}.
   * Returns false, with arbitrary results, if the ids must be probed singly.
   */
  default boolean probeAll(
      long[] locations, int[] firstKeys, int[] ids, int start, int end, byte[] results) {
    return false;
  }

  /** As {@link #probeAll}, for ids of one chunk of {@code page}. */
  default boolean probeChunk(StoredPage page, int[] ids, int start, int end, byte[] results) {
    return false;
  }

  /** Writes the page in its stored form. Returns false if it is not cached. */
  boolean copyPage(StoredPage page, MemorySegment destination);
}
