package io.roost.bitmap;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes each non-empty chunk as its shortest container. The bytes depend only on the chunk's
 * content, not on the form in which it arrives.
 */
final class ContainerEncoder implements ChunkSink {
  /** The destination of the containers. */
  interface Output {
    /** Returns a little-endian buffer at whose position {@code length} bytes will be put. */
    ByteBuffer reserveContainer(int key, ContainerType type, int cardinality, int length)
        throws IOException;
  }

  /** Below this many values, a loop is cheaper than setting up a bulk copy. */
  private static final int MIN_BULK_COPY_COUNT = 16;

  private final Output output;
  private final int minRunCardinality;
  private final long[] scratchWords = new long[Chunks.WORD_COUNT];
  private final char[] scratchValues = new char[Chunks.MAX_ARRAY_CARDINALITY];
  private int previousKey = -1;

  ContainerEncoder(Output output) {
    this(output, 0);
  }

  /** Creates an encoder that uses no run container for fewer than {@code minRunCardinality} ids. */
  ContainerEncoder(Output output, int minRunCardinality) {
    this.output = output;
    this.minRunCardinality = minRunCardinality;
  }

  /** Starts another sequence of ascending keys. */
  void resetKeyOrder() {
    previousKey = -1;
  }

  @Override
  public void writeWords(int key, long[] words) throws IOException {
    if (words.length != Chunks.WORD_COUNT) {
      throw new IllegalArgumentException("words has length " + words.length + ", expected 1024");
    }
    advanceKey(key);
    int cardinality = Chunks.countBits(words);
    if (cardinality == 0) {
      return;
    }
    int runCount = Chunks.countRuns(words);
    ContainerType type = chooseType(cardinality, runCount);
    ByteBuffer buffer =
        output.reserveContainer(key, type, cardinality, type.getLength(cardinality, runCount));
    switch (type) {
      case ARRAY -> putArray(buffer, scratchValues, Chunks.extractValues(words, scratchValues));
      case BITMAP -> putBitmap(buffer, words);
      case RUN -> putRuns(buffer.putChar((char) runCount), words);
    }
  }

  @Override
  public void writeValues(int key, char[] values, int count) throws IOException {
    advanceKey(key);
    if (count == 0) {
      return;
    }
    int runCount = Chunks.countRuns(values, count);
    ContainerType type = chooseType(count, runCount);
    ByteBuffer buffer = output.reserveContainer(key, type, count, type.getLength(count, runCount));
    switch (type) {
      case ARRAY -> putArray(buffer, values, count);
      case BITMAP -> {
        Arrays.fill(scratchWords, 0);
        Chunks.setBits(scratchWords, values, count);
        putBitmap(buffer, scratchWords);
      }
      case RUN -> putRuns(buffer.putChar((char) runCount), values, count);
    }
  }

  private ContainerType chooseType(int cardinality, int runCount) {
    return cardinality >= minRunCardinality
        ? ContainerType.chooseType(cardinality, runCount)
        : ContainerType.of(false, cardinality);
  }

  private void advanceKey(int key) {
    Chunks.checkKeyOrder(previousKey, key);
    previousKey = key;
  }

  private static void putBitmap(ByteBuffer buffer, long[] words) {
    buffer.asLongBuffer().put(words);
    buffer.position(buffer.position() + Chunks.BITMAP_LENGTH);
  }

  private static void putArray(ByteBuffer buffer, char[] values, int count) {
    if (count >= MIN_BULK_COPY_COUNT) {
      buffer.asCharBuffer().put(values, 0, count);
      buffer.position(buffer.position() + 2 * count);
      return;
    }
    for (int i = 0; i < count; i++) {
      buffer.putChar(values[i]);
    }
  }

  private static void putRuns(ByteBuffer buffer, long[] words) {
    long carry = 0;
    int runStart = 0;
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      long word = words[i];
      // A transition is a bit that differs from the bit before it.
      for (long transitions = word ^ ((word << 1) | carry);
          transitions != 0;
          transitions &= transitions - 1) {
        int value = i * Long.SIZE + Long.numberOfTrailingZeros(transitions);
        if (((word >>> value) & 1) != 0) {
          runStart = value;
        } else {
          putRun(buffer, runStart, value - 1);
        }
      }
      carry = word >>> 63;
    }
    if (carry != 0) {
      putRun(buffer, runStart, Character.MAX_VALUE);
    }
  }

  private static void putRuns(ByteBuffer buffer, char[] values, int count) {
    int runStart = values[0];
    for (int i = 1; i < count; i++) {
      if (values[i] != values[i - 1] + 1) {
        putRun(buffer, runStart, values[i - 1]);
        runStart = values[i];
      }
    }
    putRun(buffer, runStart, values[count - 1]);
  }

  private static void putRun(ByteBuffer buffer, int first, int last) {
    buffer.putChar((char) first).putChar((char) (last - first));
  }
}
