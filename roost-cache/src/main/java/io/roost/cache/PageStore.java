package io.roost.cache;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Holds the bytes of cached pages. Any thread may read; only the cache thread adds and removes. The
 * cache simulator supplies an implementation that keeps sizes alone.
 */
public interface PageStore {
  /** Returns the largest sum of {@link CachedPage#getCachedLength} that the store can hold. */
  long getCapacityBytes();

  /** Stores the verified page at {@code offset} of {@code source}. The caller has made room. */
  void addPage(CachedPage page, MemorySegment source, long offset);

  void removePage(CachedPage page);

  /** Returns a {@link SegmentCache#probe} result for an id inside the page's key range. */
  byte probe(CachedPage page, int id);

  /** Sets {@code results[i]} as {@link #probe} does, for each non-null {@code pages[i]}. */
  default void probeAll(@Nullable CachedPage[] pages, int[] ids, int count, byte[] results) {
    for (int i = 0; i < count; i++) {
      CachedPage page = pages[i];
      if (page != null) {
        results[i] = probe(page, ids[i]);
      }
    }
  }

  /** Writes the page in its stored form. Returns false if it is not cached. */
  boolean copyPage(CachedPage page, MemorySegment destination);
}
