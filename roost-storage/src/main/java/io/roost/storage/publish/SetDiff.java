package io.roost.storage.publish;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The numbers of ids that a new set adds to and removes from its base. */
public record SetDiff(long addedCount, long removedCount) {
  /** Compares {@code ids} with {@code base} in one pass over {@code ids}. */
  public static SetDiff compute(SegmentObject base, IdSet ids) {
    OverlapCounter counter = new OverlapCounter(base);
    try {
      ids.writeTo(counter);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new SetDiff(
        counter.totalCount - counter.sharedCount, base.getCardinality() - counter.sharedCount);
  }

  private static final class OverlapCounter implements ChunkSink {
    private final SegmentObject base;
    private final long[] baseWords = new long[Chunks.WORD_COUNT];
    private long totalCount;
    private long sharedCount;

    OverlapCounter(SegmentObject base) {
      this.base = base;
    }

    @Override
    public void writeWords(int key, long[] words) {
      totalCount += Chunks.countBits(words);
      if (base.decodeChunk(key, baseWords)) {
        for (int index = 0; index < baseWords.length; index++) {
          baseWords[index] &= words[index];
        }
        sharedCount += Chunks.countBits(baseWords);
      }
    }

    @Override
    public void writeValues(int key, char[] values, int count) {
      totalCount += count;
      if (base.decodeChunk(key, baseWords)) {
        for (int index = 0; index < count; index++) {
          sharedCount += (baseWords[values[index] >>> 6] >>> values[index]) & 1;
        }
      }
    }
  }
}
