package io.roost.cache.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ContainerType;
import io.roost.bitmap.Page;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Answers many ids of one chunk from a bitmap, which it decodes once if the page has none. One
 * thread owns an instance. The caller validates the page's location afterwards.
 */
final class ChunkProbes {
  /** Decoding this many members costs about as much as one search. */
  private static final int MAX_MEMBERS_PER_ID = 8;

  private final long[] words = new long[Chunks.WORD_COUNT];

  /** Returns false if searching for each id is cheaper. */
  boolean probeChunk(
      MemorySegment memory,
      StoredPage page,
      long address,
      int[] ids,
      int start,
      int end,
      byte[] results) {
    if (page.isEliasFano()) {
      if (!decodeRange(memory, page, address, ids, start, end)) {
        return false;
      }
    } else {
      int chunk = Page.findChunk(memory, address, ids[start] >>> 16);
      if (chunk < 0) {
        Arrays.fill(results, start, end, PageStore.ABSENT);
        return true;
      }
      long containerAddress = Page.getContainerOffset(memory, address, chunk);
      if (Page.getType(memory, address, chunk) == ContainerType.BITMAP) {
        testBitmap(memory, containerAddress, ids, start, end, results);
        return true;
      }
      // An array has a member in two bytes, and a run container a run in four.
      int containerBytes = page.storedLength / Page.getChunkCount(memory, address);
      if (containerBytes / 2 + Chunks.WORD_COUNT / 8 > MAX_MEMBERS_PER_ID * (end - start)) {
        return false;
      }
      Page.decodeWords(memory, address, chunk, words);
    }
    for (int i = start; i < end; i++) {
      results[i] = (byte) (words[(char) ids[i] >>> 6] >>> ids[i] & 1);
    }
    return true;
  }

  private boolean decodeRange(
      MemorySegment memory, StoredPage page, long address, int[] ids, int start, int end) {
    int firstId = Integer.MAX_VALUE;
    int lastId = Integer.MIN_VALUE;
    for (int i = start; i < end; i++) {
      firstId = Math.min(firstId, ids[i]);
      lastId = Math.max(lastId, ids[i]);
    }
    long pageIdCount = (page.lastKey - page.firstKey + 1L) << 16;
    if ((long) page.cardinality * (lastId - firstId)
        > pageIdCount * MAX_MEMBERS_PER_ID * (end - start)) {
      return false;
    }
    for (int i = start; i < end; i++) {
      words[(char) ids[i] >>> 6] = 0;
    }
    EliasFanoProbes.setMemberBits(memory, address, page, firstId, lastId, words);
    return true;
  }

  private static void testBitmap(
      MemorySegment memory, long address, int[] ids, int start, int end, byte[] results) {
    for (int i = start; i < end; i++) {
      int value = (char) ids[i];
      results[i] = (byte) (memory.get(JAVA_BYTE, address + (value >>> 3)) >> (value & 7) & 1);
    }
  }
}
