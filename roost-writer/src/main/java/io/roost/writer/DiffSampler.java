package io.roost.writer;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the smallest ids that a set adds to and removes from a base version. */
final class DiffSampler implements ChunkSink {
  private static final int SAMPLE_SIZE = 20;
  private static final long[] NO_WORDS = new long[Chunks.WORD_COUNT];

  final List<Long> addedIds = new ArrayList<>();
  final List<Long> removedIds = new ArrayList<>();

  private final SegmentObject base;
  private final long[] baseWords = new long[Chunks.WORD_COUNT];
  private int nextKey;

  private DiffSampler(SegmentObject base) {
    this.base = base;
  }

  static DiffSampler sampleDiff(SegmentObject base, IdSet ids) throws IOException {
    var sampler = new DiffSampler(base);
    ids.writeTo(sampler);
    sampler.compareAbsentChunks(Chunks.KEY_COUNT);
    return sampler;
  }

  @Override
  public void writeWords(int key, long[] words) {
    compareAbsentChunks(key);
    compareChunk(nextKey++, words);
  }

  @Override
  public void writeValues(int key, char[] values, int count) {
    long[] words = new long[Chunks.WORD_COUNT];
    Chunks.setBits(words, values, count);
    writeWords(key, words);
  }

  private void compareAbsentChunks(int endKey) {
    while (nextKey < endKey) {
      compareChunk(nextKey++, NO_WORDS);
    }
  }

  private void compareChunk(int key, long[] words) {
    long[] previous = base.decodeChunk(key, baseWords) ? baseWords : NO_WORDS;
    if (!Arrays.equals(previous, words)) {
      sampleDifference(key, words, previous, addedIds);
      sampleDifference(key, previous, words, removedIds);
    }
  }

  private static void sampleDifference(
      int key, long[] included, long[] excluded, List<Long> sample) {
    for (int index = 0; index < included.length && sample.size() < SAMPLE_SIZE; index++) {
      long word = included[index] & ~excluded[index];
      for (; word != 0 && sample.size() < SAMPLE_SIZE; word &= word - 1) {
        sample.add(
            ((long) key << 16) + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
  }
}
