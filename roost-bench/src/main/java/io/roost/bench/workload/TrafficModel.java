package io.roost.bench.workload;

import java.util.List;
import java.util.function.Supplier;

/** The seeded requests of a workload. Times are nanoseconds from the start of the warm-up. */
public interface TrafficModel {
  Dataset getDataset();

  TrafficSettings getSettings();

  /** Returns the endless checks of one of {@code shardCount} drivers, in time order. */
  Supplier<CheckRequest> createRequestStream(int shardIndex, int shardCount);

  /** Returns the publishes that start before {@code endNanos}, in time order. */
  List<Publish> getPublishes(long endNanos);

  /** Returns the counts that start before {@code endNanos}, in time order. */
  List<Count> getCounts(long endNanos);

  /** Returns the phases. A second that several of them cover belongs to the first. */
  List<Phase> getPhases();
}
