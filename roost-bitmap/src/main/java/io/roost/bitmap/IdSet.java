package io.roost.bitmap;

import java.io.IOException;

/** An immutable set of unsigned 32-bit ids that can be iterated any number of times. */
public interface IdSet {
  /** Returns the number of ids, up to 2^32. */
  long getCardinality();

  /** Writes the set's chunks to {@code sink} in ascending key order. */
  void writeTo(ChunkSink sink) throws IOException;

  /** Returns the set of the unsigned {@code ids}, which may be unsorted and repeated. */
  static IdSet of(int... ids) {
    int[] sortedIds =
        java.util.Arrays.stream(ids)
            .mapToLong(Integer::toUnsignedLong)
            .sorted()
            .distinct()
            .mapToInt(id -> (int) id)
            .toArray();
    return new IdSet() {
      @Override
      public long getCardinality() {
        return sortedIds.length;
      }

      @Override
      public void writeTo(ChunkSink sink) throws IOException {
        new ChunkSplitter().writeIds(sortedIds, sortedIds.length, sink);
      }
    };
  }
}
