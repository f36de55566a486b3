package io.roost.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The distribution in which rank {@code r}, from 0, has the weight {@code (r + 1)^-exponent}. */
final class Zipf {
  private final double[] cumulativeShares;

  Zipf(int rankCount, double exponent) {
    double[] sums = new double[rankCount];
    double sum = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      sum += StrictMath.pow(rank + 1, -exponent);
      sums[rank] = sum;
    }
    cumulativeShares = Arrays.stream(sums).map(value -> value / sums[rankCount - 1]).toArray();
  }

  int sampleRank(SplittableRandom random) {
    int found = Arrays.binarySearch(cumulativeShares, random.nextDouble());
    return found < 0 ? -found - 1 : found;
  }

  double getShare(int rank) {
    return cumulativeShares[rank] - getShareBefore(rank);
  }

  /** Returns a rank's part of {@code total}. The parts of all ranks add up to exactly that. */
  long getPart(int rank, long total) {
    return (long) (cumulativeShares[rank] * total) - (long) (getShareBefore(rank) * total);
  }

  private double getShareBefore(int rank) {
    return rank == 0 ? 0 : cumulativeShares[rank - 1];
  }
}
