package io.roost.bitmap;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Streams a 32-bit portable Roaring bitmap. Not thread-safe.
 *
 * <p>The format's header lists every container's offset before the first container. A cardinality
 * determines the length of a run container only if the chunk is full, so no other chunk uses one.
 */
public final class RoaringEncoder implements ChunkSink {
  private static final int BUFFER_LENGTH = 4 * Chunks.BITMAP_LENGTH;

  private final OutputStream output;
  private final int[] cardinalityByKey;
  private final ByteBuffer buffer = LittleEndian.allocateBuffer(BUFFER_LENGTH);
  private final ContainerEncoder containerEncoder =
      new ContainerEncoder(this::reserveContainer, Chunks.MAX_CARDINALITY);
  private int nextKey;

  /**
   * Writes the header. {@code output} is neither flushed nor closed.
   *
   * @param cardinalityByKey the cardinality of each of the 65,536 chunks; not copied. A chunk that
   *     differs from it, or is missing, causes an {@link IllegalStateException}.
   */
  public RoaringEncoder(OutputStream output, int[] cardinalityByKey) throws IOException {
    if (cardinalityByKey.length != Chunks.KEY_COUNT) {
      throw new IllegalArgumentException(
          "cardinalityByKey has length " + cardinalityByKey.length + ", expected 65536");
    }
    this.output = output;
    this.cardinalityByKey = cardinalityByKey;
    writeHeader();
  }

  /** Writes {@code ids} as a whole bitmap, iterating them twice. */
  public static void encode(IdSet ids, OutputStream output) throws IOException {
    int[] cardinalityByKey = new int[Chunks.KEY_COUNT];
    ids.writeTo(
        new ChunkSink() {
          @Override
          public void writeWords(int key, long[] words) {
            cardinalityByKey[key] = Chunks.countBits(words);
          }

          @Override
          public void writeValues(int key, char[] values, int count) {
            cardinalityByKey[key] = count;
          }
        });
    var encoder = new RoaringEncoder(output, cardinalityByKey);
    ids.writeTo(encoder);
    encoder.finish();
  }

  @Override
  public void writeWords(int key, long[] words) throws IOException {
    containerEncoder.writeWords(key, words);
  }

  @Override
  public void writeValues(int key, char[] values, int count) throws IOException {
    containerEncoder.writeValues(key, values, count);
  }

  /** Checks that every announced chunk arrived, and writes the buffered bytes. */
  public void finish() throws IOException {
    skipEmptyChunks(Chunks.KEY_COUNT);
    drainBuffer();
  }

  private void writeHeader() throws IOException {
    int containerCount = 0;
    var runFlags = new BitSet();
    for (int cardinality : cardinalityByKey) {
      if (cardinality < 0 || cardinality > Chunks.MAX_CARDINALITY) {
        throw new IllegalArgumentException(
            "cardinalityByKey holds " + cardinality + ", expected 0..65536");
      }
      runFlags.set(containerCount, isFull(cardinality));
      containerCount += Integer.signum(cardinality);
    }
    if (runFlags.isEmpty()) {
      buffer.putInt(RoaringHeader.COOKIE_WITHOUT_RUNS).putInt(containerCount);
    } else {
      buffer.putInt(RoaringHeader.COOKIE_WITH_RUNS | (containerCount - 1) << 16);
      buffer.put(Arrays.copyOf(runFlags.toByteArray(), Math.ceilDiv(containerCount, Byte.SIZE)));
    }
    int offset = buffer.position() + containerCount * 2 * Integer.BYTES;
    for (int key = 0; key < Chunks.KEY_COUNT; key++) {
      if (cardinalityByKey[key] > 0) {
        reserveBytes(Integer.BYTES).putChar((char) key).putChar((char) (cardinalityByKey[key] - 1));
      }
    }
    if (RoaringHeader.hasOffsets(!runFlags.isEmpty(), containerCount)) {
      writeOffsets(offset);
    }
  }

  private void writeOffsets(int firstOffset) throws IOException {
    int offset = firstOffset;
    for (int cardinality : cardinalityByKey) {
      if (cardinality > 0) {
        reserveBytes(Integer.BYTES).putInt(offset);
        offset += ContainerType.of(isFull(cardinality), cardinality).getLength(cardinality, 1);
      }
    }
  }

  private static boolean isFull(int cardinality) {
    return cardinality == Chunks.MAX_CARDINALITY;
  }

  private ByteBuffer reserveContainer(int key, ContainerType type, int cardinality, int length)
      throws IOException {
    skipEmptyChunks(key);
    checkCardinality(key, cardinality);
    nextKey = key + 1;
    return reserveBytes(length);
  }

  private void skipEmptyChunks(int endKey) {
    for (; nextKey < endKey; nextKey++) {
      checkCardinality(nextKey, 0);
    }
  }

  private void checkCardinality(int key, int cardinality) {
    if (cardinality != cardinalityByKey[key]) {
      throw new IllegalStateException(
          "chunk %d has %d ids, but cardinalityByKey gives %d"
              .formatted(key, cardinality, cardinalityByKey[key]));
    }
  }

  private ByteBuffer reserveBytes(int length) throws IOException {
    if (buffer.remaining() < length) {
      drainBuffer();
    }
    return buffer;
  }

  private void drainBuffer() throws IOException {
    output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
    buffer.clear();
  }
}
