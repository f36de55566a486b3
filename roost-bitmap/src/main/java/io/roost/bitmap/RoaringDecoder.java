package io.roost.bitmap;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Streams a 32-bit portable Roaring bitmap in under 1 MiB of memory.
 *
 * <p>The format has no checksum, so every redundancy in it is validated: key and value order,
 * cardinalities, offsets and the total length. A violation throws {@link CorruptDataException},
 * possibly after the sink has received earlier chunks.
 */
public final class RoaringDecoder {
  /** Opens the same bytes on every call. */
  @FunctionalInterface
  public interface StreamSource {
    InputStream openStream() throws IOException;
  }

  private final RoaringInput input;
  private final ChunkSink sink;
  private final char[] values = new char[Chunks.MAX_ARRAY_CARDINALITY];
  private final long[] words = new long[Chunks.WORD_COUNT];

  private RoaringDecoder(InputStream input, ChunkSink sink) {
    this.input = new RoaringInput(input);
    this.sink = sink;
  }

  /** Reads {@code input} to its end without closing it, and returns the number of ids. */
  public static long decode(InputStream input, ChunkSink sink) throws IOException {
    return new RoaringDecoder(input, sink).decodeContainers();
  }

  /** Reads only the header now. Each iteration of the set decodes and validates a new stream. */
  public static IdSet open(StreamSource source) throws IOException {
    try (InputStream stream = source.openStream()) {
      return new StreamedSet(
          source, RoaringHeader.read(new RoaringInput(stream)).getTotalCardinality());
    }
  }

  private long decodeContainers() throws IOException {
    RoaringHeader header = RoaringHeader.read(input);
    for (int i = 0; i < header.getContainerCount(); i++) {
      header.checkOffset(i, input);
      switch (header.getType(i)) {
        case ARRAY -> decodeArray(header.getKey(i), header.getCardinality(i));
        case BITMAP -> decodeBitmap(header.getKey(i), header.getCardinality(i));
        case RUN -> decodeRuns(header.getKey(i), header.getCardinality(i));
      }
    }
    input.checkEnd();
    return header.getTotalCardinality();
  }

  private void decodeArray(int key, int cardinality) throws IOException {
    input.readBytes(2 * cardinality).asCharBuffer().get(values, 0, cardinality);
    for (int i = 1; i < cardinality; i++) {
      if (values[i] <= values[i - 1]) {
        throw input.createError(
            "value %d follows value %d in key %d"
                .formatted((int) values[i], (int) values[i - 1], key));
      }
    }
    sink.writeValues(key, values, cardinality);
  }

  private void decodeBitmap(int key, int cardinality) throws IOException {
    input.readBytes(Chunks.BITMAP_LENGTH).asLongBuffer().get(words);
    checkCardinality(key, Chunks.countBits(words), cardinality);
    sink.writeWords(key, words);
  }

  private void decodeRuns(int key, int cardinality) throws IOException {
    int runCount = input.readBytes(Character.BYTES).getChar();
    ByteBuffer runs = input.readBytes(4 * runCount);
    Arrays.fill(words, 0);
    int previousLast = -1;
    for (int i = 0; i < runCount; i++) {
      int first = runs.getChar();
      int last = first + runs.getChar();
      if (first <= previousLast || last > Character.MAX_VALUE) {
        throw input.createError(
            "run %d..%d in key %d is outside %d..65535"
                .formatted(first, last, key, previousLast + 1));
      }
      Chunks.setRange(words, first, last);
      previousLast = last;
    }
    checkCardinality(key, Chunks.countBits(words), cardinality);
    if (cardinality <= values.length) {
      // A sink that keeps the chunk would spend 8 KiB on words.
      sink.writeValues(key, values, Chunks.extractValues(words, values));
    } else {
      sink.writeWords(key, words);
    }
  }

  private void checkCardinality(int key, int actual, int expected) {
    if (actual != expected) {
      throw input.createError(
          "key %d holds %d values, but the header gives %d".formatted(key, actual, expected));
    }
  }

  private record StreamedSet(StreamSource source, long cardinality) implements IdSet {
    @Override
    public long getCardinality() {
      return cardinality;
    }

    @Override
    public void writeTo(ChunkSink sink) throws IOException {
      try (InputStream stream = source.openStream()) {
        long decodedCount = decode(stream, sink);
        if (decodedCount != cardinality) {
          throw new CorruptDataException(
              "Roaring bitmap changed from %d to %d ids after it was opened"
                  .formatted(cardinality, decodedCount));
        }
      }
    }
  }
}
