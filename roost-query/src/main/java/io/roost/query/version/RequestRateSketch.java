package io.roost.query.version;

/**
 * Estimates which segments are resolved often. Updates race and names collide, which only changes
 * whether a version switch is deferred. A hot counter saturates, so event loops rarely write to it.
 */
final class RequestRateSketch {
  private static final int INDEX_BITS = 16;
  private static final int MAX_COUNT = 32;

  /** Reached at 5-10 requests a second when counts are halved at every poll. */
  private static final int HOT_COUNT = 4;

  private final byte[] counts = new byte[1 << INDEX_BITS];

  void recordRequest(String segment) {
    int index = getIndex(segment);
    int count = counts[index];
    if (count < MAX_COUNT) {
      counts[index] = (byte) (count + 1);
    }
  }

  boolean isHot(String segment) {
    return counts[getIndex(segment)] >= HOT_COUNT;
  }

  void halveCounts() {
    for (int i = 0; i < counts.length; i++) {
      counts[i] = (byte) (counts[i] >> 1);
    }
  }

  private static int getIndex(String segment) {
    return (segment.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
  }
}
