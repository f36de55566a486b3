package io.roost.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The start of a count. */
public record Count(long timeNanos, Query query) {
  /** Returns evenly spaced counts of two global segments, less another segment each time. */
  static List<Count> createSchedule(Dataset dataset, int countsPerHour, long seed, long endNanos) {
    List<SyntheticSegment> excluded = new ArrayList<>(dataset.getOtherSegments());
    Collections.shuffle(excluded, new SplittableRandom(seed));
    List<Count> counts = new ArrayList<>();
    for (long timeNanos : Traffic.getPeriodicTimes(countsPerHour, endNanos)) {
      SyntheticSegment segment = excluded.get(counts.size() % excluded.size());
      counts.add(
          new Count(
              timeNanos,
              Query.createExclusion(dataset.getHighValue(), dataset.getEuResidents(), segment)));
    }
    return counts;
  }
}
