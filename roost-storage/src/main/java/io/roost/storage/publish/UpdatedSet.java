package io.roost.storage.publish;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.metadata.ChangeEncoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** A view of a base version with an update applied. Only the update's chunks are recomputed. */
public final class UpdatedSet implements IdSet {
  private final SegmentObject base;
  private final IdUpdate update;
  private final BitSet changedKeys = new BitSet();
  private final SetDiff diff;

  UpdatedSet(SegmentObject base, IdUpdate update) {
    this.base = base;
    this.update = update;
    collectKeys(update.added(), changedKeys);
    collectKeys(update.removed(), changedKeys);
    long[] words = new long[Chunks.WORD_COUNT];
    long[] baseWords = new long[Chunks.WORD_COUNT];
    long addedCount = 0;
    long removedCount = 0;
    for (int key : changedKeys.stream().toArray()) {
      computeChunk(key, words, baseWords);
      decodeOrClear(base, key, baseWords);
      for (int index = 0; index < words.length; index++) {
        addedCount += Long.bitCount(words[index] & ~baseWords[index]);
        removedCount += Long.bitCount(baseWords[index] & ~words[index]);
      }
    }
    diff = new SetDiff(addedCount, removedCount);
  }

  public SegmentObject getBase() {
    return base;
  }

  IdUpdate getUpdate() {
    return update;
  }

  SetDiff getDiff() {
    return diff;
  }

  /** Adds the ids whose membership differs from the base's. {@link #getDiff} counts them. */
  void encodeChange(ChangeEncoder change) {
    long[] words = new long[Chunks.WORD_COUNT];
    long[] baseWords = new long[Chunks.WORD_COUNT];
    for (int key : changedKeys.stream().toArray()) {
      computeChunk(key, words, baseWords);
      decodeOrClear(base, key, baseWords);
      for (int index = 0; index < words.length; index++) {
        words[index] ^= baseWords[index];
      }
      change.addChunk(key, words);
    }
  }

  @Override
  public long getCardinality() {
    return base.getCardinality() + diff.addedCount() - diff.removedCount();
  }

  @Override
  public void writeTo(ChunkSink sink) throws IOException {
    MergingSink merger = new MergingSink(sink);
    base.writeTo(merger);
    merger.writeChangesBefore(Chunks.KEY_COUNT);
  }

  /** As {@link SegmentObject#decodeChunk}. */
  boolean decodeChunk(int key, long[] words) {
    if (!changedKeys.get(key)) {
      return base.decodeChunk(key, words);
    }
    computeChunk(key, words, new long[Chunks.WORD_COUNT]);
    return true;
  }

  private void computeChunk(int key, long[] words, long[] scratchWords) {
    decodeOrClear(base, key, words);
    if (update.added().decodeChunk(key, scratchWords)) {
      for (int index = 0; index < words.length; index++) {
        words[index] |= scratchWords[index];
      }
    }
    if (update.removed().decodeChunk(key, scratchWords)) {
      for (int index = 0; index < words.length; index++) {
        words[index] &= ~scratchWords[index];
      }
    }
  }

  private static void decodeOrClear(SegmentObject ids, int key, long[] words) {
    if (!ids.decodeChunk(key, words)) {
      Arrays.fill(words, 0);
    }
  }

  private static void collectKeys(SegmentObject ids, BitSet keys) {
    for (int pageIndex = 0; pageIndex < ids.getDirectory().getPageCount(); pageIndex++) {
      int offset = ids.getDirectory().getOffset(pageIndex);
      for (int index = Page.getChunkCount(ids.getBytes(), offset) - 1; index >= 0; index--) {
        keys.set(Page.getKey(ids.getBytes(), offset, index));
      }
    }
  }

  /** Forwards the base's unchanged chunks, and inserts the changed ones in key order. */
  private final class MergingSink implements ChunkSink {
    private final ChunkSink output;
    private final long[] changedWords = new long[Chunks.WORD_COUNT];
    private final long[] scratchWords = new long[Chunks.WORD_COUNT];
    private int nextChangedKey = changedKeys.nextSetBit(0);

    MergingSink(ChunkSink output) {
      this.output = output;
    }

    @Override
    public void writeWords(int key, long[] words) throws IOException {
      if (!changedKeys.get(key)) {
        writeChangesBefore(key);
        output.writeWords(key, words);
      }
    }

    @Override
    public void writeValues(int key, char[] values, int count) throws IOException {
      if (!changedKeys.get(key)) {
        writeChangesBefore(key);
        output.writeValues(key, values, count);
      }
    }

    void writeChangesBefore(int endKey) throws IOException {
      while (nextChangedKey >= 0 && nextChangedKey < endKey) {
        computeChunk(nextChangedKey, changedWords, scratchWords);
        output.writeWords(nextChangedKey, changedWords);
        nextChangedKey = changedKeys.nextSetBit(nextChangedKey + 1);
      }
    }
  }
}
