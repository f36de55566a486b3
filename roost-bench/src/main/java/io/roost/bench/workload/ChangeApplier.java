package io.roost.bench.workload;

/** Inverts the membership of some ids in a stream of chunks. */
final class ChangeApplier implements ChunkVisitor {
  private static final int KEY_LIMIT = 1 << 16;

  private final long[] ascendingIds;
  private final ChunkVisitor output;
  private int nextIndex;

  ChangeApplier(long[] ascendingIds, ChunkVisitor output) {
    this.ascendingIds = ascendingIds;
    this.output = output;
  }

  @Override
  public void visitValues(int key, char[] values, int valueCount) {
    emitChunksBefore(key);
    if (getNextKey() != key) {
      output.visitValues(key, values, valueCount);
      return;
    }
    emitChunk(key, ChunkVisitor.createWords(values, valueCount));
  }

  @Override
  public void visitWords(int key, long[] words) {
    emitChunksBefore(key);
    emitChunk(key, words);
  }

  /** Emits the changed ids that lie after the last chunk. */
  void emitRemainingChunks() {
    emitChunksBefore(KEY_LIMIT);
  }

  private void emitChunksBefore(int key) {
    while (getNextKey() < key) {
      emitChunk(getNextKey(), new long[WORDS_PER_CHUNK]);
    }
  }

  private void emitChunk(int key, long[] words) {
    while (getNextKey() == key) {
      char value = (char) ascendingIds[nextIndex++];
      words[value >>> 6] ^= 1L << value;
    }
    for (long word : words) {
      if (word != 0) {
        output.visitWords(key, words);
        return;
      }
    }
  }

  private int getNextKey() {
    return nextIndex < ascendingIds.length ? (int) (ascendingIds[nextIndex] >>> 16) : KEY_LIMIT;
  }
}
