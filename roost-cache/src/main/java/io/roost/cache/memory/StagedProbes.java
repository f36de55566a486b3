package io.roost.cache.memory;

import static io.roost.cache.memory.PageStore.ABSENT;
import static io.roost.cache.memory.PageStore.MAX_PROBE_COUNT;
import static io.roost.cache.memory.PageStore.NOT_CACHED;
import static io.roost.cache.memory.PageStore.PRESENT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.roost.bitmap.Page;
import java.lang.foreign.MemorySegment;

/**
 * One thread's batch of probes, grouped by the form of their pages, so that each group can fetch
 * its cache lines together. The caller validates the locations afterwards.
 */
final class StagedProbes {
  final ChunkProbes chunkProbes = new ChunkProbes();

  private final LinePrefetcher prefetcher = new LinePrefetcher();

  private final int[] bitmapRows = new int[MAX_PROBE_COUNT];
  private final long[] bitmapAddresses = new long[MAX_PROBE_COUNT];
  private int bitmapCount;

  private final EliasFanoProbes sparse = new EliasFanoProbes();
  private int sparseCount;

  // The pages in their stored form, with any containers.
  private final int[] storedRows = new int[MAX_PROBE_COUNT];
  private final long[] storedAddresses = new long[MAX_PROBE_COUNT];
  private final long[] containerAddresses = new long[MAX_PROBE_COUNT];
  private final int[] chunkIndexes = new int[MAX_PROBE_COUNT];
  private int storedCount;

  /** Sets the results that need no page bytes, and groups the other probes. */
  void groupProbes(
      long regionBytes,
      long[] locations,
      int[] firstKeys,
      int[] ids,
      int start,
      int end,
      byte[] results) {
    int bitmapIndex = 0;
    int sparseIndex = 0;
    int storedIndex = 0;
    for (int i = start; i < end; i++) {
      long address = Locations.getAddress(locations[i], regionBytes);
      int form = Locations.getForm(locations[i]);
      if (ids[i] >>> 16 < firstKeys[i]) {
        results[i] = ABSENT;
      } else if (form == Locations.ELIAS_FANO_FORM) {
        sparse.rows[sparseIndex] = i;
        sparse.firstKeys[sparseIndex] = firstKeys[i];
        sparse.addresses[sparseIndex++] = address;
      } else if (form > Locations.STORED_FORM) {
        bitmapRows[bitmapIndex] = i;
        bitmapAddresses[bitmapIndex++] =
            Locations.getBitmapByteAddress(address, form, firstKeys[i], ids[i]);
      } else if (locations[i] == StoredPage.NO_LOCATION) {
        results[i] = NOT_CACHED;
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
    prefetcher.loadLines(memory, bitmapAddresses, bitmapCount);
    for (int i = 0; i < bitmapCount; i++) {
      int row = bitmapRows[i];
      results[row] = (byte) ((memory.get(JAVA_BYTE, bitmapAddresses[i]) >> (ids[row] & 7)) & 1);
    }
  }

  private void probeStoredPages(MemorySegment memory, int[] ids, byte[] results) {
    prefetcher.loadLines(memory, storedAddresses, storedCount);
    for (int i = 0; i < storedCount; i++) {
      int id = ids[storedRows[i]];
      chunkIndexes[i] = Page.findChunk(memory, storedAddresses[i], id >>> 16);
      containerAddresses[i] = Page.estimateOffset(memory, storedAddresses[i], chunkIndexes[i], id);
    }
    prefetcher.loadLines(memory, containerAddresses, storedCount);
    for (int i = 0; i < storedCount; i++) {
      int row = storedRows[i];
      results[row] =
          Page.contains(memory, storedAddresses[i], chunkIndexes[i], ids[row]) ? PRESENT : ABSENT;
    }
  }
}
