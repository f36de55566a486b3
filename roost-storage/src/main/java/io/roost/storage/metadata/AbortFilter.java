package io.roost.storage.metadata;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the load ids that have an abort record in one segment. A load that it excludes
 * needs no look-up. After 100 aborted ids, 1% of the other loads need one, and after 1,000, 40%.
 *
 * @param revision rises with every abort, also if the bits stay the same
 */
public record AbortFilter(long revision, BitSet bits) {
  public static final AbortFilter EMPTY = new AbortFilter(0, new BitSet());

  private static final int BIT_COUNT = 2048;
  private static final int HASH_COUNT = 2;

  /** Replaces a filter that was lost, and so excludes no load id. */
  static final AbortFilter FULL = createFull();

  public AbortFilter {
    bits = (BitSet) bits.clone();
  }

  @Override
  public BitSet bits() {
    return (BitSet) bits.clone();
  }

  public boolean mayContainLoad(String loadId) {
    return !bits.isEmpty() && streamIndexes(loadId).allMatch(bits::get);
  }

  /**
   * Returns how many aborted loads the filter proves beyond {@code loadIds}, at least. A filter
   * that replaces a lost one proves none.
   */
  public int countOtherLoads(Iterable<String> loadIds) {
    if (bits.equals(FULL.bits)) {
      return 0;
    }
    BitSet remaining = bits();
    loadIds.forEach(loadId -> streamIndexes(loadId).forEach(remaining::clear));
    return Math.ceilDiv(remaining.cardinality(), HASH_COUNT);
  }

  AbortFilter withLoads(Iterable<String> loadIds) {
    BitSet next = bits();
    loadIds.forEach(loadId -> streamIndexes(loadId).forEach(next::set));
    return new AbortFilter(revision + 1, next);
  }

  void write(RecordEncoder encoder) {
    encoder.writeVarint(revision);
    encoder.writeBytes(bits.toByteArray());
  }

  static AbortFilter read(RecordDecoder decoder) {
    return new AbortFilter(decoder.readVarint(), BitSet.valueOf(decoder.readBytes()));
  }

  private static AbortFilter createFull() {
    var bits = new BitSet();
    bits.set(0, BIT_COUNT);
    return new AbortFilter(0, bits);
  }

  private static IntStream streamIndexes(String loadId) {
    ByteBuffer hash = ByteBuffer.wrap(VersionRecord.hashLoadId(loadId));
    return IntStream.range(0, HASH_COUNT)
        .map(index -> hash.getChar(index * Character.BYTES) % BIT_COUNT);
  }
}
