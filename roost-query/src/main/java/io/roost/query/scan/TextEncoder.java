package io.roost.query.scan;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/** Writes ids as decimal lines. Neighbouring ids share all but their last four digits. */
final class TextEncoder implements ChunkSink {
  private static final int SUFFIX_COUNT = 10_000;

  /** Room for the two 8-byte stores of one line. */
  private static final int LINE_CAPACITY = 16;

  /** Four digits and a line feed for each suffix, as little-endian bytes. */
  private static final long[] SUFFIXES =
      LongStream.range(0, SUFFIX_COUNT).map(n -> packDigits(n, 4) | ((long) '\n' << 32)).toArray();

  private final OutputStream output;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10).order(ByteOrder.LITTLE_ENDIAN);
  private int length;
  private long prefixBaseId;
  private long prefix;
  private int prefixLength;

  TextEncoder(OutputStream output) {
    this.output = output;
  }

  @Override
  public void writeWords(int key, long[] words) throws IOException {
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      long baseId = ((long) key << 16) + (long) i * Long.SIZE;
      for (long word = words[i]; word != 0; word &= word - 1) {
        writeLine(baseId + Long.numberOfTrailingZeros(word));
      }
    }
  }

  @Override
  public void writeValues(int key, char[] values, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      writeLine(((long) key << 16) + values[i]);
    }
  }

  void flushBuffer() throws IOException {
    output.write(buffer.array(), buffer.arrayOffset(), length);
    length = 0;
  }

  private void writeLine(long id) throws IOException {
    if (length > buffer.capacity() - LINE_CAPACITY) {
      flushBuffer();
    }
    if (id - prefixBaseId >= SUFFIX_COUNT) {
      long quotient = id / SUFFIX_COUNT;
      prefixBaseId = quotient * SUFFIX_COUNT;
      prefixLength = countDigits(quotient);
      prefix = packDigits(quotient, prefixLength);
    }
    int leadingZeroCount = prefixLength == 0 ? 4 - countDigits(id) : 0;
    long suffix = SUFFIXES[(int) (id - prefixBaseId)] >>> (leadingZeroCount * Byte.SIZE);
    buffer.putLong(length, prefix).putLong(length + prefixLength, suffix);
    length += prefixLength + 5 - leadingZeroCount;
  }

  private static int countDigits(long value) {
    return value < 10 ? 1 : 1 + countDigits(value / 10);
  }

  private static long packDigits(long value, int digitCount) {
    long packed = 0;
    long remaining = value;
    for (int i = 0; i < digitCount; i++) {
      packed = (packed << Byte.SIZE) | ('0' + remaining % 10);
      remaining /= 10;
    }
    return packed;
  }
}
