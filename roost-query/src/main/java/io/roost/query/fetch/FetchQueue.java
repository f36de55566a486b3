package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.FetchStatistics.Counter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** The waiting fetches, limits and counters of one priority. Guarded by the scheduler's lock. */
final class FetchQueue {
  final Priority priority;
  final ConcurrencyLimit concurrencyLimit;
  final int capacity;

  /** How long a fetch may wait for its first request. */
  final long queueTimeoutNanos;

  /** How long a fetch may take in all. */
  final long totalTimeoutNanos;

  final SequencedSet<Fetch> waiting = new LinkedHashSet<>();
  final Map<Counter, Long> counts = new EnumMap<>(Counter.class);

  /** The number of unfinished fetches: waiting, in flight or in backoff. */
  int activeCount;

  int inFlightCount;

  /** When the queue last started a request or ceased to be empty. */
  long lastProgressNanos;

  FetchQueue(
      Priority priority,
      ConcurrencyLimit concurrencyLimit,
      int capacity,
      Duration queueTimeout,
      Duration totalTimeout) {
    this.priority = priority;
    this.concurrencyLimit = concurrencyLimit;
    this.capacity = capacity;
    this.queueTimeoutNanos = queueTimeout.toNanos();
    this.totalTimeoutNanos = totalTimeout.toNanos();
  }

  void addCount(Counter counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }
}
