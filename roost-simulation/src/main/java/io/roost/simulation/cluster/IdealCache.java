package io.roost.simulation.cluster;

import java.util.Arrays;

/** One cache that knows every page's rate, and holds the pages with the most hits per byte. */
public final class IdealCache {
  private static final int BUCKET_SHIFT = 16;

  private final double[] ratesByBucket = new double[1 << (Float.SIZE - 1 - BUCKET_SHIFT)];
  private final long[] bytesByBucket = new long[ratesByBucket.length];

  public void addPage(double probeRate, int cachedLength) {
    int bucket = Float.floatToIntBits((float) (probeRate / cachedLength)) >>> BUCKET_SHIFT;
    ratesByBucket[bucket] += probeRate;
    bytesByBucket[bucket] += cachedLength;
  }

  /** Returns the sum of the rates of the pages that do not fit in {@code cacheBytes}. */
  public double computeMissRate(long cacheBytes) {
    double missRate = 0;
    long freeBytes = cacheBytes;
    for (int bucket = ratesByBucket.length - 1; bucket >= 0; bucket--) {
      long cachedBytes = Math.min(freeBytes, bytesByBucket[bucket]);
      missRate +=
          ratesByBucket[bucket] * (1 - (double) cachedBytes / Math.max(1, bytesByBucket[bucket]));
      freeBytes -= cachedBytes;
    }
    return missRate;
  }

  /** Returns the least capacity whose {@link #computeMissRate} is about {@code missRate}. */
  public long findCapacity(double missRate) {
    long cacheBytes = Arrays.stream(bytesByBucket).sum();
    double remainingRate = missRate;
    for (int bucket = 0; bucket < ratesByBucket.length && remainingRate > 0; bucket++) {
      double share =
          ratesByBucket[bucket] <= remainingRate ? 1 : remainingRate / ratesByBucket[bucket];
      cacheBytes -= (long) (share * bytesByBucket[bucket]);
      remainingRate -= ratesByBucket[bucket];
    }
    return cacheBytes;
  }
}
