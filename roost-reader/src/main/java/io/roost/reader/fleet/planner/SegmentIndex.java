package io.roost.reader.fleet.planner;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * Numbers segment names from 0, in three arrays that cost the garbage collector nothing to mark.
 * Names with the same 40 bits of hash may share a number, which only blurs a rate. Not thread-safe.
 */
final class SegmentIndex {
  static final int NOT_FOUND = -1;
  static final int MAX_COUNT = (1 << 24) - 1;

  /** Linear probing. A slot has the high bits of a hash and the number plus 1, or is 0. */
  private long[] slots = new long[16];

  private byte[] names = new byte[0];
  private int[] nameOffsets = new int[1];
  private int count;

  SegmentIndex() {}

  SegmentIndex(SegmentIndex original) {
    slots = original.slots.clone();
    names = original.names.clone();
    nameOffsets = original.nameOffsets.clone();
    count = original.count;
  }

  int getCount() {
    return count;
  }

  String getName(int index) {
    return new String(names, nameOffsets[index], getLength(index), US_ASCII);
  }

  int findName(byte[] bytes, int offset, int length) {
    return (int) (slots[findSlot(computeHash(bytes, offset, length))] & MAX_COUNT) - 1;
  }

  /** Returns the number of a name that {@link #findName} has not found. */
  int addName(byte[] bytes, int offset, int length) {
    int end = nameOffsets[count] + length;
    if (end > names.length) {
      names = Arrays.copyOf(names, end + end / 4);
    }
    if (count + 2 > nameOffsets.length) {
      nameOffsets = Arrays.copyOf(nameOffsets, count + 2 + count / 4);
    }
    System.arraycopy(bytes, offset, names, nameOffsets[count], length);
    nameOffsets[++count] = end;
    boolean isFull = 4 * count > 3 * slots.length;
    slots = isFull ? new long[2 * slots.length] : slots;
    for (int index = isFull ? 0 : count - 1; index < count; index++) {
      long hash = computeHash(names, nameOffsets[index], getLength(index));
      slots[findSlot(hash)] = (hash & ~MAX_COUNT) | (index + 1);
    }
    return count - 1;
  }

  /** Keeps only the names of the ascending {@code indexes}, and numbers them in that order. */
  void retainNames(int[] indexes) {
    int[] offsets = nameOffsets.clone();
    Arrays.fill(slots, 0);
    count = 0;
    for (int index : indexes) {
      var _ = addName(names, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }

  private int getLength(int index) {
    return nameOffsets[index + 1] - nameOffsets[index];
  }

  private int findSlot(long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && ((slots[slot] ^ hash) & ~MAX_COUNT) != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static long computeHash(byte[] bytes, int offset, int length) {
    long hash = 0;
    for (int i = offset; i < offset + length; i++) {
      hash = (hash + bytes[i]) * 0x9E3779B97F4A7C15L;
    }
    return hash ^ (hash >>> Integer.SIZE);
  }
}
