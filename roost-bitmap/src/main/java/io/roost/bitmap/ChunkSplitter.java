package io.roost.bitmap;

import java.io.IOException;
import java.util.Arrays;

/** Splits ascending ids into chunks, through reused buffers. Not thread-safe. */
final class ChunkSplitter {
  private final char[] values = new char[Chunks.MAX_ARRAY_CARDINALITY];
  private final long[] words = new long[Chunks.WORD_COUNT];

  /** Writes the first {@code count} ids, strictly ascending as unsigned numbers, to the sink. */
  void writeIds(int[] sortedIds, int count, ChunkSink sink) throws IOException {
    int end = 0;
    while (end < count) {
      int start = end;
      int key = sortedIds[start] >>> 16;
      do {
        // The index wraps only for a chunk that is written as words.
        values[(end - start) & (Chunks.MAX_ARRAY_CARDINALITY - 1)] = (char) sortedIds[end];
        end++;
      } while (end < count && sortedIds[end] >>> 16 == key);
      if (end - start <= values.length) {
        sink.writeValues(key, values, end - start);
      } else {
        Arrays.fill(words, 0);
        for (int i = start; i < end; i++) {
          Chunks.setBit(words, (char) sortedIds[i]);
        }
        sink.writeWords(key, words);
      }
    }
  }
}
