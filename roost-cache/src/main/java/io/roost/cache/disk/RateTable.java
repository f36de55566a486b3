package io.roost.cache.disk;

import java.util.Arrays;

/**
 * The whole fleet's probe rates of the busiest segments, in 512 KiB: sets of four slots, each with
 * 24 bits of a segment's hash and 8 bits of its rate's logarithm. Any thread may call any method,
 * since a lost update or a collision only blurs a rank.
 */
final class RateTable {
  private static final int SET_SIZE = 4;
  private static final int LEVEL_MASK = 0xFF;
  private static final int LEVEL_OF_ONE = 128;
  private static final int LEVELS_PER_DOUBLING = 4;
  private static final double LOG_OF_STEP = Math.log(2) / LEVELS_PER_DOUBLING;

  private final int[] slots = new int[1 << 17];

  /** Returns whether the rate is new or has doubled. */
  boolean setRate(String segment, double probeRate) {
    long hash = ObjectId.hashSegment(segment);
    long level =
        Math.round(LEVEL_OF_ONE + Math.max(-LEVEL_OF_ONE, Math.log(probeRate) / LOG_OF_STEP));
    int slot = findSlot(hash);
    boolean isKnown = hasHash(slot, hash);
    long increase = level - (slots[slot] & LEVEL_MASK);
    if (isKnown || increase > 0) {
      slots[slot] = ((int) hash & ~LEVEL_MASK) | Math.clamp(level, 0, LEVEL_MASK);
    }
    return increase >= (isKnown ? LEVELS_PER_DOUBLING : 1);
  }

  /** Returns about the last rate, or 0 if it is unknown. */
  double getRate(long segmentHash) {
    int slot = findSlot(segmentHash);
    return hasHash(slot, segmentHash)
        ? Math.exp(((slots[slot] & LEVEL_MASK) - LEVEL_OF_ONE) * LOG_OF_STEP)
        : 0;
  }

  /** Lowers all rates by a step, so that those that are never set again fade. */
  void decayRates() {
    Arrays.setAll(slots, i -> (slots[i] & LEVEL_MASK) == 0 ? 0 : slots[i] - 1);
  }

  /** Returns the segment's slot, or else the one with the lowest rate in its set. */
  private int findSlot(long hash) {
    int start = (int) (hash >>> Integer.SIZE) & (slots.length - SET_SIZE);
    int lowest = start;
    for (int slot = start; slot < start + SET_SIZE; slot++) {
      if (hasHash(slot, hash)) {
        return slot;
      }
      lowest = (slots[slot] & LEVEL_MASK) < (slots[lowest] & LEVEL_MASK) ? slot : lowest;
    }
    return lowest;
  }

  private boolean hasHash(int slot, long hash) {
    return ((slots[slot] ^ (int) hash) & ~LEVEL_MASK) == 0;
  }
}
