package io.roost.bitmap;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The ids whose membership differs between two sets. It converts either to the other. Immutable.
 */
public final class InvertedIds {
  public static final InvertedIds NONE = new InvertedIds(new int[0]);

  /** With the sign bit flipped, so that signed order is the ids' unsigned order. */
  private final int[] biasedIds;

  private InvertedIds(int[] biasedIds) {
    this.biasedIds = biasedIds;
  }

  /** Takes unsigned ids in any order. Two occurrences of an id cancel each other. */
  public static InvertedIds of(IntStream ids) {
    int[] sorted = ids.map(id -> id ^ Integer.MIN_VALUE).sorted().toArray();
    int count = 0;
    for (int id : sorted) {
      if (count > 0 && sorted[count - 1] == id) {
        count--;
      } else {
        sorted[count++] = id;
      }
    }
    return new InvertedIds(Arrays.copyOf(sorted, count));
  }

  /**
   * Takes over {@code ids}, which the caller must not use again.
   *
   * @throws IllegalArgumentException unless they are strictly ascending as unsigned numbers
   */
  public static InvertedIds wrapAscending(int[] ids) {
    for (int i = 0; i < ids.length; i++) {
      ids[i] ^= Integer.MIN_VALUE;
      if (i > 0 && ids[i] <= ids[i - 1]) {
        throw new IllegalArgumentException("the id at index " + i + " is not above the previous");
      }
    }
    return new InvertedIds(ids);
  }

  public int getCount() {
    return biasedIds.length;
  }

  public boolean contains(int id) {
    return Arrays.binarySearch(biasedIds, id ^ Integer.MIN_VALUE) >= 0;
  }

  /** Returns the ids of the chunks {@code firstKey..lastKey} in ascending unsigned order. */
  public IntStream streamIds(int firstKey, int lastKey) {
    return IntStream.range(countIdsBelow(firstKey), countIdsBelow(lastKey + 1)).map(this::getId);
  }

  /** Returns whether the chunks {@code firstKey..lastKey} have any of the ids. */
  public boolean hasIds(int firstKey, int lastKey) {
    return countIdsBelow(firstKey) < countIdsBelow(lastKey + 1);
  }

  /** Returns the number of ids in the chunks before {@code key}, which may be 65,536. */
  int countIdsBelow(int key) {
    if (key == Chunks.KEY_COUNT) {
      return biasedIds.length;
    }
    int index = Arrays.binarySearch(biasedIds, (key << 16) ^ Integer.MIN_VALUE);
    return index < 0 ? ~index : index;
  }

  int getId(int index) {
    return biasedIds[index] ^ Integer.MIN_VALUE;
  }
}
