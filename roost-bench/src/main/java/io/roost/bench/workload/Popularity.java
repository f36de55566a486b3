package io.roost.bench.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** The Zipf distribution over the segments that are not global. Immutable. */
final class Popularity {
  private static final long DRIFT_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

  private final int[] segmentIndexByRank;
  private final double[] cumulativeShares;
  private final boolean drifting;
  private final long seed;

  Popularity(Dataset dataset, TrafficSettings settings, long seed) {
    this.seed = seed;
    drifting = settings.variant() == Variant.DRIFTING;
    List<SyntheticSegment> ranking = new ArrayList<>(dataset.getOtherSegments());
    Collections.shuffle(ranking, new SplittableRandom(seed).split());
    if (settings.variant() == Variant.LARGEST_HOTTEST) {
      ranking.sort(Comparator.comparingLong(segment -> -segment.getCardinality()));
    }
    segmentIndexByRank = ranking.stream().mapToInt(SyntheticSegment::getIndex).toArray();
    double[] sums = new double[ranking.size()];
    double sum = 0;
    for (int rank = 0; rank < sums.length; rank++) {
      sum += StrictMath.pow(rank + 1, -settings.zipfExponent());
      sums[rank] = sum;
    }
    cumulativeShares = Arrays.stream(sums).map(value -> value / sums[sums.length - 1]).toArray();
  }

  int sampleSegmentIndex(SplittableRandom random, long timeNanos) {
    int found = Arrays.binarySearch(cumulativeShares, random.nextDouble());
    return getSegmentIndex(found < 0 ? -found - 1 : found, timeNanos);
  }

  /** Adds each segment's part of {@code totalShare} to {@code sharesBySegmentIndex}. */
  void addShares(double[] sharesBySegmentIndex, double totalShare, long timeNanos) {
    double previous = 0;
    for (int rank = 0; rank < cumulativeShares.length; rank++) {
      sharesBySegmentIndex[getSegmentIndex(rank, timeNanos)] +=
          totalShare * (cumulativeShares[rank] - previous);
      previous = cumulativeShares[rank];
    }
  }

  private int getSegmentIndex(int rank, long timeNanos) {
    if (!drifting) {
      return segmentIndexByRank[rank];
    }
    long phaseNanos = Hashing.computeBounded(seed, rank, DRIFT_PERIOD_NANOS);
    long period = (timeNanos + phaseNanos) / DRIFT_PERIOD_NANOS;
    long rotation = Hashing.computeBounded(~seed, period, segmentIndexByRank.length);
    return segmentIndexByRank[(int) ((rank + rotation) % segmentIndexByRank.length)];
  }
}
