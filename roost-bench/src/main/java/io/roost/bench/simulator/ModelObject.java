package io.roost.bench.simulator;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.CacheSettings;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The page directory that a segment's object would have, derived from chunk cardinalities alone, so
 * that terabytes of objects can be modelled in seconds.
 */
final class ModelObject {
  private static final int HEADER_BYTES = 8;
  private static final int CHUNK_ENTRY_BYTES = 6;
  private static final int SINGLE_RUN_BYTES = 6;
  private static final int DIRECTORY_ENTRY_BYTES = 16;
  private static final int FOOTER_BYTES = 16;
  private static final byte[] DIRECTORY_HEADER = {'R', 'D', 'I', 'R', 1, 0, 0, 0};
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final ObjectDescriptor descriptor;
  final PageDirectory directory;
  private final byte[] directoryBytes;
  private final char[] chunkCounts;

  /** Returns one object per segment, by segment index. */
  static List<ModelObject> createAll(Dataset dataset) {
    return dataset.getSegments().parallelStream().map(ModelObject::new).toList();
  }

  ModelObject(SyntheticSegment segment) {
    var splitter = new PageSplitter(segment);
    splitter.splitChunks(0, splitter.chunkCount);
    directoryBytes = Arrays.copyOf(splitter.entries.array(), splitter.entries.position());
    chunkCounts =
        Arrays.copyOf(splitter.pageChunkCounts.array(), splitter.pageChunkCounts.position());
    var checksum = new CRC32C();
    checksum.update(directoryBytes);
    descriptor =
        new ObjectDescriptor(
            splitter.offset + directoryBytes.length + FOOTER_BYTES,
            splitter.offset,
            directoryBytes.length,
            (int) checksum.getValue(),
            segment.getCardinality(),
            splitter.keys[0],
            splitter.keys[splitter.chunkCount - 1]);
    directory = PageDirectory.parse(descriptor, MemorySegment.ofArray(directoryBytes));
  }

  int getCachedLength(CacheSettings settings, int page) {
    return settings.getCachedLength(
        directory.getLength(page),
        directory.getCardinality(page),
        directory.getLastKey(page) - directory.getFirstKey(page) + 1,
        chunkCounts[page]);
  }

  /** Writes the directory, and for each page a header with its chunk count and no key in range. */
  void readRange(int offset, MemorySegment output) {
    long endOffset = offset + output.byteSize();
    if (endOffset > descriptor.directoryOffset()) {
      output
          .asSlice((long) descriptor.directoryOffset() - offset)
          .copyFrom(MemorySegment.ofArray(directoryBytes));
    }
    int page = 0;
    for (int step = Integer.highestOneBit(chunkCounts.length); step > 0; step >>= 1) {
      page +=
          page + step <= chunkCounts.length && directory.getOffset(page + step) <= offset
              ? step
              : 0;
    }
    for (; page < chunkCounts.length && directory.getOffset(page) < endOffset; page++) {
      long position = (long) directory.getOffset(page) - offset;
      output.set(WORD, position, chunkCounts[page]);
      output.set(WORD, position + HEADER_BYTES, 1);
    }
  }

  private static final class PageSplitter {
    final int[] keys;
    final long[] ranks;
    final int[] byteSums;
    final ByteBuffer entries;
    final CharBuffer pageChunkCounts;
    int chunkCount;
    int offset = HEADER_BYTES;

    PageSplitter(SyntheticSegment segment) {
      long cardinality = segment.getCardinality();
      int firstKey = getKey(segment, 0);
      int keySpan = getKey(segment, cardinality - 1) - firstKey + 1;
      keys = new int[(int) Math.min(cardinality, keySpan)];
      ranks = new long[keys.length + 1];
      byteSums = new int[keys.length + 1];
      entries =
          ByteBuffer.allocate(HEADER_BYTES + keys.length * DIRECTORY_ENTRY_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(DIRECTORY_HEADER);
      pageChunkCounts = CharBuffer.allocate(keys.length);
      boolean fillsEveryChunk = segment.getShape() == Shape.EVEN && cardinality >= 2L * keySpan;
      for (int i = 0; ranks[i] < cardinality; i = ++chunkCount) {
        keys[i] = fillsEveryChunk ? firstKey + i : getKey(segment, ranks[i]);
        ranks[i + 1] =
            fillsEveryChunk
                ? cardinality * (i + 1) / keySpan
                : findChunkEnd(segment, ranks[i], keys[i]);
        long containerBytes =
            segment.getShape() == Shape.RUNS
                ? SINGLE_RUN_BYTES
                : Math.min(Chunks.BITMAP_LENGTH, Character.BYTES * (ranks[i + 1] - ranks[i]));
        byteSums[i + 1] = byteSums[i] + CHUNK_ENTRY_BYTES + (int) containerBytes;
      }
    }

    void splitChunks(int start, int end) {
      int length = (HEADER_BYTES + byteSums[end] - byteSums[start] + Long.BYTES - 1) & -Long.BYTES;
      if (length > Page.MAX_LENGTH) {
        int middleKey = keys[end - 1] & -Integer.highestOneBit(keys[start] ^ keys[end - 1]);
        int found = Arrays.binarySearch(keys, start, end, middleKey);
        int middle = found < 0 ? -found - 1 : found;
        splitChunks(start, middle);
        splitChunks(middle, end);
        return;
      }
      offset += length;
      entries
          .putInt(keys[start] | (keys[end - 1] << 16))
          .putInt(offset)
          .putInt(0)
          .putInt((int) (ranks[end] - ranks[start]));
      pageChunkCounts.put((char) (end - start));
    }

    /** Returns the rank of the first member after the chunk {@code key}, by galloping. */
    private static long findChunkEnd(SyntheticSegment segment, long firstRank, int key) {
      long rank = firstRank;
      boolean isGrowing = true;
      for (long step = 1; step > 0; step = isGrowing ? step * 2 : step / 2) {
        boolean isInside =
            rank + step < segment.getCardinality() && getKey(segment, rank + step) == key;
        rank += isInside ? step : 0;
        isGrowing &= isInside;
      }
      return rank + 1;
    }

    private static int getKey(SyntheticSegment segment, long rank) {
      return (int) (segment.getMember(rank) >>> 16);
    }
  }
}
