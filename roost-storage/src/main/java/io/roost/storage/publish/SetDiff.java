package io.roost.storage.publish;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;

/** The numbers of ids that a new set adds to and removes from its base. */
public record SetDiff(long addedCount, long removedCount) {
  /** As {@link SegmentObject#decodeChunk}. Thread-safe. */
  interface ChunkDecoder {
    boolean decodeChunk(int key, long[] words);
  }

  /**
   * Counts the ids of {@code base} that {@code ids} lacks, without holding {@code base} in memory.
   */
  static long countRemovedIds(ObjectVerifier verifier, SegmentVersion base, ChunkDecoder ids) {
    var sharedCount = new LongAdder();
    verifier.verifyObject(
        base,
        page -> {
          var counter = new OverlapCounter(ids);
          long[] words = new long[Chunks.WORD_COUNT];
          for (int index = 0; index < Page.getChunkCount(page, 0); index++) {
            Page.decodeWords(page, 0, index, words);
            counter.writeWords(Page.getKey(page, 0, index), words);
          }
          sharedCount.add(counter.sharedCount);
        });
    return base.object().cardinality() - sharedCount.sum();
  }

  /** Compares {@code ids} with {@code base} in one pass over {@code ids}. */
  public static SetDiff compute(SegmentObject base, IdSet ids) {
    OverlapCounter counter = new OverlapCounter(base::decodeChunk);
    try {
      ids.writeTo(counter);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new SetDiff(
        counter.totalCount - counter.sharedCount, base.getCardinality() - counter.sharedCount);
  }

  private static final class OverlapCounter implements ChunkSink {
    private final ChunkDecoder base;
    private final long[] baseWords = new long[Chunks.WORD_COUNT];
    private long totalCount;
    private long sharedCount;

    OverlapCounter(ChunkDecoder base) {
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
