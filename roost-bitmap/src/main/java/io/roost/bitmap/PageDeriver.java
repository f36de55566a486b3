package io.roost.bitmap;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Encodes one page of a set from the pages of another set and the ids that differ. The sets' page
 * boundaries may differ. The caller must verify the result. Not thread-safe.
 */
public final class PageDeriver {
  private final PageDecoder decoder = new PageDecoder();
  private final PageBuffer buffer = new PageBuffer();
  private final ContainerEncoder encoder = new ContainerEncoder(buffer);
  private final ChunkSink inverter = new Inverter();
  private final long[] chunkWords = new long[Chunks.WORD_COUNT];

  private int firstKey;
  private int lastKey;
  private int[] ids = {};
  private int nextIndex;

  /**
   * Inverts the ids in a page's bitmap containers, which is ten times as fast as encoding it again.
   * The caller must verify the result, which is not canonical if a container should change its
   * type.
   *
   * @return false if an id's chunk has no bitmap container. The page is then partly changed.
   */
  public static boolean tryInvertInPlace(byte[] page, int firstKey, int lastKey, InvertedIds ids) {
    MemorySegment memory = MemorySegment.ofArray(page);
    int endIndex = ids.countIdsBelow(lastKey + 1);
    for (int index = ids.countIdsBelow(firstKey); index < endIndex; ) {
      int key = ids.getId(index) >>> 16;
      int chunkIndex = Page.findChunk(memory, 0, key);
      if (chunkIndex < 0 || Page.getType(memory, 0, chunkIndex) != ContainerType.BITMAP) {
        return false;
      }
      int offset = (int) Page.getContainerOffset(memory, 0, chunkIndex);
      int cardinality = Page.getCardinality(memory, 0, chunkIndex);
      for (int id; index < endIndex && (id = ids.getId(index)) >>> 16 == key; index++) {
        int byteIndex = offset + ((id & 0xFFFF) >>> 3);
        page[byteIndex] ^= (byte) (1 << (id & 7));
        cardinality += 2 * ((page[byteIndex] >> (id & 7)) & 1) - 1;
      }
      Page.setCardinality(memory, chunkIndex, cardinality);
    }
    return true;
  }

  /** Starts the page of the chunks {@code pageFirstKey..pageLastKey}. */
  public void beginPage(int pageFirstKey, int pageLastKey, InvertedIds invertedIds) {
    firstKey = pageFirstKey;
    lastKey = pageLastKey;
    ids = invertedIds.streamIds(firstKey, lastKey).toArray();
    nextIndex = 0;
    buffer.clear();
    encoder.resetKeyOrder();
  }

  /**
   * Adds the other set's next page that overlaps the key range.
   *
   * @throws IllegalArgumentException if the result exceeds one page
   */
  public void addSourcePage(MemorySegment page) throws IOException {
    decoder.writePage(page, 0, inverter);
  }

  /**
   * Writes the page to {@code output}, which holds {@link Page#MAX_LENGTH} bytes, and returns its
   * length, or 0 if it has no ids.
   *
   * @throws IllegalArgumentException if the result exceeds one page
   */
  public int finishPage(MemorySegment output) throws IOException {
    writeNewChunksBefore(lastKey + 1);
    return buffer.getChunkCount() == 0 ? 0 : buffer.drainPage(buffer.getChunkCount(), output);
  }

  /** Writes the chunks that the source lacks, and returns whether the chunk {@code key} differs. */
  private boolean writeNewChunksBefore(int key) throws IOException {
    while (getNextKey() < key) {
      Arrays.fill(chunkWords, 0);
      writeInvertedChunk(getNextKey());
    }
    return getNextKey() == key;
  }

  private void writeInvertedChunk(int key) throws IOException {
    while (getNextKey() == key) {
      int value = ids[nextIndex++] & 0xFFFF;
      chunkWords[value >>> 6] ^= 1L << value;
    }
    encoder.writeWords(key, chunkWords);
  }

  private int getNextKey() {
    return nextIndex < ids.length ? ids[nextIndex] >>> 16 : Integer.MAX_VALUE;
  }

  private final class Inverter implements ChunkSink {
    @Override
    public void writeWords(int key, long[] words) throws IOException {
      if (key < firstKey || key > lastKey) {
        return;
      }
      if (writeNewChunksBefore(key)) {
        System.arraycopy(words, 0, chunkWords, 0, chunkWords.length);
        writeInvertedChunk(key);
      } else {
        encoder.writeWords(key, words);
      }
    }

    @Override
    public void writeValues(int key, char[] values, int count) throws IOException {
      if (key < firstKey || key > lastKey) {
        return;
      }
      if (writeNewChunksBefore(key)) {
        Arrays.fill(chunkWords, 0);
        Chunks.setBits(chunkWords, values, count);
        writeInvertedChunk(key);
      } else {
        encoder.writeValues(key, values, count);
      }
    }
  }
}
