package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import java.util.Map;

/**
 * A snapshot of a {@link FetchScheduler}.
 *
 * @param rateLimit the reads per second to which throttling limits all prefixes together, or
 *     infinity
 */
public record FetchStatistics(
    Map<Priority, Map<Counter, Long>> counts,
    int inFlightCount,
    int queuedCount,
    long usedBufferBytes,
    double rateLimit) {
  /** What is counted for each priority. */
  public enum Counter {
    /** Calls of {@code fetch}. */
    FETCHES,
    /** GETs sent, retries and hedges included. */
    REQUESTS,
    /** Bytes received and verified. */
    BYTES,
    HEDGES,
    RETRIES,
    THROTTLED_REQUESTS,
    /** Responses that failed verification, or found a truncated or a missing current object. */
    CORRUPT_READS,
    /** Fetches that ended as {@code overloaded}. */
    REFUSALS,
    /** Fetches that ended with another error. */
    FAILURES,
    /** The failures that ended as {@code store_unavailable}. */
    UNAVAILABLE_READS
  }

  public long getCount(Priority priority, Counter counter) {
    return counts.getOrDefault(priority, Map.of()).getOrDefault(counter, 0L);
  }

  /** Returns the sum over all priorities. */
  public long getCount(Counter counter) {
    return counts.keySet().stream().mapToLong(priority -> getCount(priority, counter)).sum();
  }
}
