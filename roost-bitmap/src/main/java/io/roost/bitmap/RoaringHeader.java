package io.roost.bitmap;

import java.io.IOException;
import java.util.BitSet;

/** The validated header of a portable Roaring bitmap, as defined by RoaringFormatSpec. */
final class RoaringHeader {
  static final int COOKIE_WITHOUT_RUNS = 12346;
  static final int COOKIE_WITH_RUNS = 12347;

  /** With run flags, a header of fewer containers omits their offsets. */
  private static final int MIN_COUNT_WITH_OFFSETS = 4;

  private final BitSet runFlags;

  /** Per container, the key in the low half and the cardinality minus one in the high half. */
  private final int[] entries;

  private final int[] offsets;

  private RoaringHeader(BitSet runFlags, int[] entries, int[] offsets) {
    this.runFlags = runFlags;
    this.entries = entries;
    this.offsets = offsets;
  }

  static RoaringHeader read(RoaringInput input) throws IOException {
    int cookie = input.readInts(1)[0];
    boolean hasRunFlags = (cookie & 0xFFFF) == COOKIE_WITH_RUNS;
    if (!hasRunFlags && cookie != COOKIE_WITHOUT_RUNS) {
      throw input.createError(
          "cookie is 0x%08x, which is not the 32-bit portable format".formatted(cookie));
    }
    int count = hasRunFlags ? (cookie >>> 16) + 1 : input.readInts(1)[0];
    if (count < 0 || count > Chunks.KEY_COUNT) {
      throw input.createError(
          "container count is %d, expected at most 65536".formatted(Integer.toUnsignedLong(count)));
    }
    BitSet runFlags = BitSet.valueOf(input.readBytes(hasRunFlags ? (count + 7) / 8 : 0));
    int[] entries = input.readInts(count);
    int[] offsets = input.readInts(hasOffsets(hasRunFlags, count) ? count : 0);
    var header = new RoaringHeader(runFlags, entries, offsets);
    for (int i = 1; i < count; i++) {
      if (header.getKey(i) <= header.getKey(i - 1)) {
        throw input.createError(
            "key %d follows key %d".formatted(header.getKey(i), header.getKey(i - 1)));
      }
    }
    return header;
  }

  static boolean hasOffsets(boolean hasRunFlags, int containerCount) {
    return !hasRunFlags || containerCount >= MIN_COUNT_WITH_OFFSETS;
  }

  int getContainerCount() {
    return entries.length;
  }

  int getKey(int index) {
    return entries[index] & 0xFFFF;
  }

  int getCardinality(int index) {
    return (entries[index] >>> 16) + 1;
  }

  ContainerType getType(int index) {
    return ContainerType.of(runFlags.get(index), getCardinality(index));
  }

  long getTotalCardinality() {
    long cardinality = 0;
    for (int i = 0; i < entries.length; i++) {
      cardinality += getCardinality(i);
    }
    return cardinality;
  }

  /** Throws if the header puts container {@code index} elsewhere than at the input's position. */
  void checkOffset(int index, RoaringInput input) {
    if (offsets.length > 0 && Integer.toUnsignedLong(offsets[index]) != input.getPosition()) {
      throw input.createError(
          "header gives offset %d for key %d"
              .formatted(Integer.toUnsignedLong(offsets[index]), getKey(index)));
    }
  }
}
