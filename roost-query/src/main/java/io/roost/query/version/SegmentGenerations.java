package io.roost.query.version;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Records the generation in which each segment last changed, so that a publish invalidates only the
 * resolutions that name its segment. Segments share stripes, so a change may be reported for a
 * segment that had none, but none is missed. One thread at a time writes, and any thread reads.
 */
final class SegmentGenerations {
  /** Precedes every generation, so all segments have changed since it. */
  static final long NONE = -1;

  private static final int STRIPE_COUNT = 1 << 13;

  private final AtomicLongArray changeGenerations = new AtomicLongArray(STRIPE_COUNT);
  private volatile long resetGeneration;
  private long generation;

  static char getStripe(String segment) {
    return (char) (segment.hashCode() & (STRIPE_COUNT - 1));
  }

  /** Only the writing thread may call this. */
  long getGeneration() {
    return generation;
  }

  void recordChange(String segment) {
    changeGenerations.set(getStripe(segment), ++generation);
  }

  void recordChangeOfAll() {
    resetGeneration = ++generation;
  }

  boolean hasChangedSince(long startGeneration, char stripe) {
    return resetGeneration > startGeneration || changeGenerations.get(stripe) > startGeneration;
  }

  boolean hasAnyChangedSince(long startGeneration, char[] stripes) {
    for (char stripe : stripes) {
      if (hasChangedSince(startGeneration, stripe)) {
        return true;
      }
    }
    return false;
  }
}
