package io.roost.query.scan.result;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Writes ids as decimal lines. Neighbouring ids share all but their last four digits.
 *
 * <p>A chunk has up to 704 KiB of text, but each call writes at most one buffer. After each chunk,
 * call {@link #encodePendingIds} until it returns false.
 */
final class TextEncoder implements ChunkSink {
  private static final int SUFFIX_COUNT = 10_000;

  /** Room for the two 8-byte stores of one line. */
  private static final int LINE_CAPACITY = 16;

  /** Four digits and a line feed for each suffix, as little-endian bytes. */
  private static final long[] SUFFIXES =
      LongStream.range(0, SUFFIX_COUNT).map(n -> packDigits(n, 4) | ((long) '\n' << 32)).toArray();

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final OutputStream output;
  private final byte[] buffer = new byte[64 << 10];
  private final long[] pendingWords = new long[Chunks.WORD_COUNT];
  private int nextWordIndex = Chunks.WORD_COUNT;
  private int pendingKey;
  private int length;
  private long prefixBaseId;
  private long prefix;
  private int prefixLength;

  TextEncoder(OutputStream output) {
    this.output = output;
  }

  @Override
  public void writeWords(int key, long[] words) {
    System.arraycopy(words, 0, pendingWords, 0, Chunks.WORD_COUNT);
    pendingKey = key;
    nextWordIndex = 0;
  }

  /** Encodes up to one buffer of the last chunk. Returns false if nothing was left. */
  boolean encodePendingIds() throws IOException {
    if (nextWordIndex == Chunks.WORD_COUNT) {
      return false;
    }
    int maxLength = buffer.length - Long.SIZE * LINE_CAPACITY;
    if (length > maxLength) {
      flushBuffer();
    }
    for (; nextWordIndex < Chunks.WORD_COUNT && length <= maxLength; nextWordIndex++) {
      long baseId = ((long) pendingKey << 16) + (long) nextWordIndex * Long.SIZE;
      if (prefixLength > 0 && baseId - prefixBaseId <= SUFFIX_COUNT - Long.SIZE) {
        writeLinesWithPrefix((int) (baseId - prefixBaseId), pendingWords[nextWordIndex]);
        continue;
      }
      for (long word = pendingWords[nextWordIndex]; word != 0; word &= word - 1) {
        writeLine(baseId + Long.numberOfTrailingZeros(word));
      }
    }
    return true;
  }

  @Override
  public void writeValues(int key, char[] values, int count) throws IOException {
    if (count > buffer.length / LINE_CAPACITY) {
      Arrays.fill(pendingWords, 0);
      for (int i = 0; i < count; i++) {
        pendingWords[values[i] / Long.SIZE] |= 1L << values[i];
      }
      writeWords(key, pendingWords);
      return;
    }
    for (int i = 0; i < count; i++) {
      writeLine(((long) key << 16) + values[i]);
    }
  }

  void flushBuffer() throws IOException {
    output.write(buffer, 0, length);
    length = 0;
  }

  /** Writes a word whose ids all have the current prefix and fit in the buffer. */
  private void writeLinesWithPrefix(int baseSuffix, long word) {
    int offset = length;
    for (long bits = word; bits != 0; bits &= bits - 1) {
      LONG_VIEW.set(buffer, offset, prefix);
      LONG_VIEW.set(
          buffer, offset + prefixLength, SUFFIXES[baseSuffix + Long.numberOfTrailingZeros(bits)]);
      offset += prefixLength + 5;
    }
    length = offset;
  }

  private void writeLine(long id) throws IOException {
    if (length > buffer.length - LINE_CAPACITY) {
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
    LONG_VIEW.set(buffer, length, prefix);
    LONG_VIEW.set(buffer, length + prefixLength, suffix);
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
