package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.FetchStatistics.Counter;
import java.util.EnumMap;
import java.util.Map;

/** The counters of a {@link FetchScheduler}. Guarded by its lock. */
final class FetchCounters {
  private final Map<Priority, Map<Counter, Long>> counts = new EnumMap<>(Priority.class);
  int inFlightCount;

  void addCount(Priority priority, Counter counter, long amount) {
    counts
        .computeIfAbsent(priority, _ -> new EnumMap<>(Counter.class))
        .merge(counter, amount, Long::sum);
  }

  Map<Priority, Map<Counter, Long>> copyCounts() {
    Map<Priority, Map<Counter, Long>> copy = new EnumMap<>(Priority.class);
    counts.forEach((priority, values) -> copy.put(priority, Map.copyOf(values)));
    return copy;
  }
}
