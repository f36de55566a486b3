package io.roost.query.scan.result;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPage;
import io.roost.query.scan.execution.LocalScan;
import io.roost.query.scan.execution.ResultChunk;
import io.roost.query.scan.plan.ResultEstimate;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Builds one {@link ResultPage} of at most {@code maxIds} ids and {@code maxBytes} bytes. */
public final class PageCollector implements ChunkSink {
  /** The factor by which the scanned range, and the buffer, grow when they prove too small. */
  private static final int GROWTH_FACTOR = 8;

  /** Reading this much takes less time than the round trip of a second pass. */
  private static final long MAX_SINGLE_PASS_BYTES = 1 << 20;

  private final int maxBytes;
  private ByteBuffer chunks = ByteBuffer.allocate(0);
  private int remainingIdCount;
  private long nextId = ResultPage.NO_NEXT_ID;

  public PageCollector(int maxIds, int maxBytes) {
    this.maxBytes = (int) Math.min(maxBytes, getMaxPageBytes(maxIds));
    this.remainingIdCount = maxIds;
  }

  /** Returns the size of the sparsest page of {@code idCount} ids. */
  public static long getMaxPageBytes(int idCount) {
    long headerBytes = (long) ResultPage.CHUNK_HEADER_LENGTH * Math.min(idCount, Chunks.KEY_COUNT);
    return headerBytes + (long) idCount * Character.BYTES;
  }

  public int getMaxBytes() {
    return maxBytes;
  }

  /** Returns the number of chunk keys that the page is expected to span. */
  public long estimateKeyCount(ResultEstimate estimate) {
    double idsPerChunk = estimate.density() * Chunks.MAX_CARDINALITY;
    int chunkLength = ResultPage.getChunkLength((int) idsPerChunk);
    return 2
        + (long) Math.min(1.25 * remainingIdCount / idsPerChunk, (double) maxBytes / chunkLength);
  }

  /**
   * Scans from the start of {@code range} until the page is full. The first pass covers only as
   * many chunks as the page is expected to need, so that a short page reads little.
   */
  public ResultPage collectPage(LocalScan scan, IdRange range, ResultEstimate estimate)
      throws InterruptedException, ExecutionException, IOException {
    long keyCount = estimateKeyCount(estimate);
    if (scan.sumObjectLengths() <= MAX_SINGLE_PASS_BYTES) {
      keyCount = Chunks.KEY_COUNT;
    }
    long key = range.getFirstKey();
    while (key <= range.getLastKey() && !isFull()) {
      scan.visitChunks(
          List.of(range.clipToKeys(key, key + keyCount - 1)),
          chunk -> {
            chunk.writeIds(range, this);
            return !isFull();
          });
      key += keyCount;
      keyCount *= GROWTH_FACTOR;
    }
    return new ResultPage(chunks.flip(), nextId);
  }

  @Override
  public void writeWords(int key, long[] words) {
    int cardinality = Chunks.countBits(words);
    int count = startChunk(key, cardinality);
    int endValue = Chunks.MAX_CARDINALITY;
    if (count < cardinality) {
      endValue = ResultChunk.selectBit(words, count);
      nextId = ((long) key << 16) + endValue;
    }
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      int bitCount = Math.max(0, endValue - i * Long.SIZE);
      long word = bitCount >= Long.SIZE ? words[i] : words[i] & ((1L << bitCount) - 1);
      if (count > ResultPage.MAX_ARRAY_CARDINALITY) {
        chunks.putLong(word);
      } else {
        for (; word != 0; word &= word - 1) {
          chunks.putChar((char) (i * Long.SIZE + Long.numberOfTrailingZeros(word)));
        }
      }
    }
  }

  @Override
  public void writeValues(int key, char[] values, int cardinality) {
    if (cardinality > ResultPage.MAX_ARRAY_CARDINALITY) {
      long[] words = new long[Chunks.WORD_COUNT];
      Chunks.setBits(words, values, cardinality);
      writeWords(key, words);
      return;
    }
    int count = startChunk(key, cardinality);
    if (count < cardinality) {
      nextId = ((long) key << 16) + values[count];
    }
    for (int i = 0; i < count; i++) {
      chunks.putChar(values[i]);
    }
  }

  /** The page is full only once an id did not fit, so a page with a next id is never the last. */
  private boolean isFull() {
    return nextId != ResultPage.NO_NEXT_ID;
  }

  /** Returns how many of a chunk's ids fit, and writes the chunk's header unless none does. */
  private int startChunk(int key, int cardinality) {
    int count = Math.min(cardinality, remainingIdCount);
    int endOffset = chunks.position() + ResultPage.getChunkLength(count);
    if (count == 0 || endOffset > maxBytes) {
      return 0;
    }
    if (endOffset > chunks.capacity()) {
      int capacity = endOffset * GROWTH_FACTOR;
      chunks =
          ByteBuffer.allocate(capacity > maxBytes / 4 ? maxBytes : capacity)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(chunks.flip());
    }
    chunks.putChar((char) key).putChar((char) (count - 1));
    remainingIdCount -= count;
    return count;
  }
}
