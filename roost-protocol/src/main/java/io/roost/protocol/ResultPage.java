package io.roost.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.function.ObjIntConsumer;

/**
 * Consecutive ids of a query result, in compact form. Immutable.
 *
 * <p>The encoding is a sequence of chunks with ascending keys. Each has a 16-bit key and a 16-bit
 * cardinality minus one, then ascending 16-bit values for a cardinality of up to 4,096 and 1,024
 * bitmap words otherwise. All fields are little-endian.
 */
public final class ResultPage {
  /** The next id of a page that completes the requested range. */
  public static final long NO_NEXT_ID = -1;

  /** The largest page. Larger ones would let a few iterators fill a reader's connection buffers. */
  public static final int MAX_REQUEST_BYTES = 512 << 10;

  public static final int CHUNK_HEADER_LENGTH = 4;
  public static final int MAX_ARRAY_CARDINALITY = 4096;

  /** The length of the largest chunk, and so the smallest {@code maxBytes} of a page request. */
  public static final int MAX_CHUNK_LENGTH = CHUNK_HEADER_LENGTH + 8192;

  private final ByteBuffer chunks;
  private final long nextId;
  private final int idCount;

  /**
   * Wraps the remaining bytes of {@code chunks} without copying them.
   *
   * @throws RoostException {@code internal} if a chunk is truncated or the keys do not ascend
   */
  public ResultPage(ByteBuffer chunks, long nextId) {
    this.chunks = chunks.slice().order(ByteOrder.LITTLE_ENDIAN);
    this.nextId = nextId;
    this.idCount = countIds(this.chunks);
  }

  /** Returns the encoded length of a chunk, including its header. */
  public static int getChunkLength(int cardinality) {
    return Math.min(CHUNK_HEADER_LENGTH + cardinality * Character.BYTES, MAX_CHUNK_LENGTH);
  }

  /** Returns the first id of the next page, or {@link #NO_NEXT_ID}. */
  public long getNextId() {
    return nextId;
  }

  public int getIdCount() {
    return idCount;
  }

  /** Returns a view of the encoded chunks. The caller must not modify its content. */
  public ByteBuffer getChunks() {
    return chunks.duplicate().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the ids in ascending order. */
  public PrimitiveIterator.OfLong iterator() {
    return new IdIterator(chunks);
  }

  /** Passes each chunk to the consumer for its form, with its key. */
  public void forEachChunk(
      ObjIntConsumer<char[]> valuesConsumer, ObjIntConsumer<long[]> wordsConsumer) {
    for (ByteBuffer rest = getChunks(); rest.hasRemaining(); ) {
      int offset = rest.position();
      int key = rest.getChar();
      int cardinality = rest.getChar() + 1;
      if (cardinality > MAX_ARRAY_CARDINALITY) {
        long[] words = new long[(MAX_CHUNK_LENGTH - CHUNK_HEADER_LENGTH) / Long.BYTES];
        rest.asLongBuffer().get(words);
        wordsConsumer.accept(words, key);
      } else {
        char[] values = new char[cardinality];
        rest.asCharBuffer().get(values);
        valuesConsumer.accept(values, key);
      }
      rest.position(offset + getChunkLength(cardinality));
    }
  }

  private static int countIds(ByteBuffer chunks) {
    long idCount = 0;
    int previousKey = -1;
    int offset = 0;
    while (offset + CHUNK_HEADER_LENGTH <= chunks.limit() && chunks.getChar(offset) > previousKey) {
      previousKey = chunks.getChar(offset);
      int cardinality = chunks.getChar(offset + Character.BYTES) + 1;
      idCount += cardinality;
      offset += getChunkLength(cardinality);
    }
    if (offset != chunks.limit() || idCount > Integer.MAX_VALUE) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "result page of %d bytes is malformed after chunk key %d"
              .formatted(chunks.limit(), previousKey));
    }
    return (int) idCount;
  }

  /** Treats an array value as a word with one bit, so that both forms share one short fast path. */
  private static final class IdIterator implements PrimitiveIterator.OfLong {
    private final ByteBuffer chunks;
    private int offset;
    private int chunkEndOffset;
    private boolean bitmap;
    private long chunkBaseId;
    private long wordBaseId;
    private long word;

    IdIterator(ByteBuffer chunks) {
      this.chunks = chunks;
    }

    @Override
    public boolean hasNext() {
      return word != 0 || loadWord();
    }

    @Override
    public long nextLong() {
      if (!hasNext()) {
        throw new NoSuchElementException("the result page has no more ids");
      }
      long id = wordBaseId + Long.numberOfTrailingZeros(word);
      word &= word - 1;
      return id;
    }

    private boolean loadWord() {
      while (word == 0 && offset < chunks.limit()) {
        if (offset == chunkEndOffset) {
          startChunk();
        }
        if (bitmap) {
          word = chunks.getLong(offset);
          wordBaseId += Long.SIZE;
          offset += Long.BYTES;
        } else {
          word = 1;
          wordBaseId = chunkBaseId + chunks.getChar(offset);
          offset += Character.BYTES;
        }
      }
      return word != 0;
    }

    private void startChunk() {
      int cardinality = chunks.getChar(offset + Character.BYTES) + 1;
      bitmap = cardinality > MAX_ARRAY_CARDINALITY;
      chunkBaseId = (long) chunks.getChar(offset) << 16;
      wordBaseId = chunkBaseId - Long.SIZE;
      chunkEndOffset = offset + getChunkLength(cardinality);
      offset += CHUNK_HEADER_LENGTH;
    }
  }
}
