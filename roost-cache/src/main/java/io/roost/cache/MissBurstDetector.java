package io.roost.cache;

import io.roost.storage.SegmentVersion;

/**
 * Finds the chunks that many single checks miss within one tick, as those of a send in id order do.
 * Threads may race, which only delays or repeats a detection.
 */
final class MissBurstDetector {
  /** These cost several times as much as a page's load. */
  static final int BURST_MISS_COUNT = 32;

  /** A page holds about four chunks or more. */
  private static final int GROUP_SHIFT = 18;

  private static final int SLOT_BITS = 8;

  private final int[] hashes = new int[1 << SLOT_BITS];
  private final int[] missCounts = new int[1 << SLOT_BITS];

  /** Returns true for every {@link #BURST_MISS_COUNT}th miss near {@code id} in {@code tick}. */
  boolean recordMiss(SegmentVersion version, int id, int tick) {
    int hash = (version.segment().hashCode() * 0x10001 + (id >>> GROUP_SHIFT)) * 0x9E3779B9;
    int slot = hash >>> (Integer.SIZE - SLOT_BITS);
    int missCount = hashes[slot] == hash + tick ? missCounts[slot] + 1 : 1;
    hashes[slot] = hash + tick;
    missCounts[slot] = missCount % BURST_MISS_COUNT;
    return missCount == BURST_MISS_COUNT;
  }
}
