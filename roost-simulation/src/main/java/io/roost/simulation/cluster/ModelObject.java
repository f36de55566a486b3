package io.roost.simulation.cluster;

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
import java.util.zip.CRC32C;

/**
 * The page directory that a segment's object would have, derived from chunk cardinalities alone, so
 * that terabytes of objects can be modelled in seconds.
 */
public final class ModelObject {
  private static final int HEADER_BYTES = 8;
  private static final int CHUNK_ENTRY_BYTES = 6;
  private static final int DIRECTORY_ENTRY_BYTES = 16;
  private static final int FOOTER_BYTES = 16;
  private static final byte[] DIRECTORY_HEADER = {'R', 'D', 'I', 'R', 1, 0, 0, 0};
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  public final ObjectDescriptor descriptor;
  public final PageDirectory directory;
  private final byte[] directoryBytes;
  private final char[] chunkCounts;

  /** Returns an object with {@code cardinality} ids spread evenly over the first chunks. */
  public static ModelObject createUniform(long cardinality, int keyCount) {
    int chunkCount = (int) Math.min(cardinality, keyCount);
    var builder = new Builder(chunkCount);
    for (long i = 0; i < chunkCount; i++) {
      builder.addChunk(
          (int) (i * keyCount / chunkCount),
          (int) (cardinality * (i + 1) / chunkCount - cardinality * i / chunkCount),
          /* isRun= */ false);
    }
    return builder.build();
  }

  private ModelObject(Builder builder) {
    builder.splitChunks(0, builder.chunkCount);
    directoryBytes = Arrays.copyOf(builder.entries.array(), builder.entries.position());
    chunkCounts =
        Arrays.copyOf(builder.pageChunkCounts.array(), builder.pageChunkCounts.position());
    var checksum = new CRC32C();
    checksum.update(directoryBytes);
    descriptor =
        new ObjectDescriptor(
            builder.offset + directoryBytes.length + FOOTER_BYTES,
            builder.offset,
            directoryBytes.length,
            (int) checksum.getValue(),
            builder.ranks[builder.chunkCount],
            builder.keys[0],
            builder.keys[builder.chunkCount - 1]);
    directory = PageDirectory.parse(descriptor, MemorySegment.ofArray(directoryBytes));
  }

  public int getCachedLength(CacheSettings settings, int page) {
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

  /** Collects chunks in ascending order, and splits them into pages as the encoder does. */
  public static final class Builder {
    private static final int SINGLE_RUN_BYTES = 6;

    private final int[] keys;
    private final long[] ranks;
    private final int[] byteSums;
    private final ByteBuffer entries;
    private final CharBuffer pageChunkCounts;
    private int chunkCount;
    private int offset = HEADER_BYTES;

    public Builder(int maxChunkCount) {
      keys = new int[maxChunkCount];
      ranks = new long[maxChunkCount + 1];
      byteSums = new int[maxChunkCount + 1];
      entries =
          ByteBuffer.allocate(HEADER_BYTES + maxChunkCount * DIRECTORY_ENTRY_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(DIRECTORY_HEADER);
      pageChunkCounts = CharBuffer.allocate(maxChunkCount);
    }

    public void addChunk(int key, int cardinality, boolean isRun) {
      int containerBytes =
          isRun ? SINGLE_RUN_BYTES : Math.min(Chunks.BITMAP_LENGTH, Character.BYTES * cardinality);
      keys[chunkCount] = key;
      ranks[chunkCount + 1] = ranks[chunkCount] + cardinality;
      byteSums[chunkCount + 1] = byteSums[chunkCount] + CHUNK_ENTRY_BYTES + containerBytes;
      chunkCount++;
    }

    /** Call it once, after at least one chunk. */
    public ModelObject build() {
      return new ModelObject(this);
    }

    private void splitChunks(int start, int end) {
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
  }
}
