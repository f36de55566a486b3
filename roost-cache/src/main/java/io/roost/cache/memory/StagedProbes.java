package io.roost.cache.memory;

import static io.roost.cache.memory.PageStore.ABSENT;
import static io.roost.cache.memory.PageStore.MAX_PROBE_COUNT;
import static io.roost.cache.memory.PageStore.NOT_CACHED;
import static io.roost.cache.memory.PageStore.PRESENT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.roost.bitmap.Page;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * One thread's batch of probes, grouped by the form of their pages. Java has no prefetch
 * instruction, so every load that may miss the CPU's caches runs in a loop that is short enough for
 * dozens of them to be in flight. The caller validates the locations afterwards.
 */
final class StagedProbes {
  final ChunkProbes chunkProbes = new ChunkProbes();

  private final long[] locations = new long[MAX_PROBE_COUNT];

  private final int[] bitmapRows = new int[MAX_PROBE_COUNT];
  private final long[] bitmapAddresses = new long[MAX_PROBE_COUNT];
  private int bitmapCount;

  private final EliasFanoProbes sparse = new EliasFanoProbes();
  private int sparseCount;

  // The pages in their stored form, with any containers.
  private final int[] storedRows = new int[MAX_PROBE_COUNT];
  private final long[] storedAddresses = new long[MAX_PROBE_COUNT];
  private final long[] containerAddresses = new long[MAX_PROBE_COUNT];
  private int storedCount;

  /** Keeps the compiler from removing the loads that only fetch a cache line. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  /** Sets the results that need no page bytes, and returns the locations from index 0. */
  long[] locatePages(@Nullable StoredPage[] pages, int[] ids, int start, int end, byte[] results) {
    long[] pageLocations = locations;
    for (int i = start; i < end; i++) {
      StoredPage page = pages[i];
      pageLocations[i - start] = page == null ? StoredPage.NO_LOCATION : page.location;
    }
    groupProbes(pages, ids, start, end, results);
    return pageLocations;
  }

  private void groupProbes(
      @Nullable StoredPage[] pages, int[] ids, int start, int end, byte[] results) {
    int bitmapIndex = 0;
    int sparseIndex = 0;
    int storedIndex = 0;
    for (int i = start; i < end; i++) {
      StoredPage page = pages[i];
      if (page == null) {
        continue;
      }
      long location = locations[i - start];
      long address = location & PageArena.ADDRESS_MASK;
      if (ids[i] >>> 16 < page.firstKey) {
        results[i] = ABSENT;
      } else if (location == StoredPage.NO_LOCATION) {
        results[i] = NOT_CACHED;
      } else if (page.bitmapOffset != 0) {
        bitmapRows[bitmapIndex] = i;
        bitmapAddresses[bitmapIndex++] = page.getBitmapByteAddress(address, ids[i]);
      } else if (page.isEliasFano()) {
        sparse.rows[sparseIndex] = i;
        sparse.firstKeys[sparseIndex] = page.firstKey;
        sparse.addresses[sparseIndex++] = address;
      } else {
        storedRows[storedIndex] = i;
        storedAddresses[storedIndex++] = address;
      }
    }
    bitmapCount = bitmapIndex;
    sparseCount = sparseIndex;
    storedCount = storedIndex;
  }

  /** Sets the remaining results. On recycled memory it may throw a {@link RuntimeException}. */
  void probePages(MemorySegment memory, int[] ids, byte[] results) {
    if (bitmapCount > 0) {
      probeBitmaps(memory, ids, results);
    }
    if (sparseCount > 0) {
      sparse.probeAll(memory, sparseCount, ids, results);
    }
    if (storedCount > 0) {
      probeStoredPages(memory, ids, results);
    }
  }

  private void probeBitmaps(MemorySegment memory, int[] ids, byte[] results) {
    long[] bytes = bitmapAddresses;
    for (int i = 0; i < bitmapCount; i++) {
      bytes[i] = memory.get(JAVA_BYTE, bytes[i]);
    }
    for (int i = 0; i < bitmapCount; i++) {
      int row = bitmapRows[i];
      results[row] = (byte) (bytes[i] >> (ids[row] & 7) & 1);
    }
  }

  private void probeStoredPages(MemorySegment memory, int[] ids, byte[] results) {
    prefetchBytes(memory, storedAddresses);
    for (int i = 0; i < storedCount; i++) {
      containerAddresses[i] = Page.estimateOffset(memory, storedAddresses[i], ids[storedRows[i]]);
    }
    prefetchBytes(memory, containerAddresses);
    for (int i = 0; i < storedCount; i++) {
      int row = storedRows[i];
      results[row] = Page.contains(memory, storedAddresses[i], ids[row]) ? PRESENT : ABSENT;
    }
  }

  private void prefetchBytes(MemorySegment memory, long[] addresses) {
    int sum = 0;
    for (int i = 0; i < storedCount; i++) {
      sum += memory.get(JAVA_BYTE, addresses[i]);
    }
    prefetchedSum = sum;
  }
}
