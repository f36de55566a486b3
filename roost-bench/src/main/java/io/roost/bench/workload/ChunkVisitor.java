package io.roost.bench.workload;

/**
 * Receives the non-empty chunks of a segment by ascending key. The arrays are reused after a call
 * returns.
 */
public interface ChunkVisitor {
  int WORDS_PER_CHUNK = 1024;
  int IDS_PER_CHUNK = 65_536;

  /** Receives the ascending low 16 bits of a chunk's members. */
  void visitValues(int key, char[] values, int valueCount);

  /** Receives a chunk as a bitmap. */
  void visitWords(int key, long[] words);

  /** Returns the bitmap of the arguments of {@link #visitValues}. */
  static long[] createWords(char[] values, int valueCount) {
    long[] words = new long[WORDS_PER_CHUNK];
    for (int index = 0; index < valueCount; index++) {
      words[values[index] >>> 6] |= 1L << values[index];
    }
    return words;
  }
}
