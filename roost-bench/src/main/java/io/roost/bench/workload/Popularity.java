package io.roost.bench.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** The Zipf distribution over the segments that are not global. Immutable. */
final class Popularity {
  private static final long DRIFT_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

  private final int[] segmentIndexByRank;
  private final Zipf ranks;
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
    ranks = new Zipf(ranking.size(), settings.zipfExponent());
  }

  int sampleSegmentIndex(SplittableRandom random, long timeNanos) {
    return getSegmentIndex(ranks.sampleRank(random), timeNanos);
  }

  /** Adds each segment's part of {@code totalShare} to {@code sharesBySegmentIndex}. */
  void addShares(double[] sharesBySegmentIndex, double totalShare, long timeNanos) {
    for (int rank = 0; rank < segmentIndexByRank.length; rank++) {
      sharesBySegmentIndex[getSegmentIndex(rank, timeNanos)] += totalShare * ranks.getShare(rank);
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
