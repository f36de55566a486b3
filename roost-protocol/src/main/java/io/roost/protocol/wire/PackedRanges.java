package io.roost.protocol.wire;

import io.roost.protocol.IdRange;
import java.util.AbstractList;
import java.util.RandomAccess;

/** An immutable list of ranges that takes 8 bytes for each. */
final class PackedRanges extends AbstractList<IdRange> implements RandomAccess {
  private final int[] bounds;

  /** {@code bounds} holds the unsigned first and last id of each range. */
  PackedRanges(int[] bounds) {
    this.bounds = bounds;
  }

  @Override
  public IdRange get(int index) {
    return new IdRange(
        Integer.toUnsignedLong(bounds[2 * index]), Integer.toUnsignedLong(bounds[2 * index + 1]));
  }

  @Override
  public int size() {
    return bounds.length / 2;
  }
}
