package io.roost.bench.workload;

/**
 * Traffic that runs beside a workload, to show what it does to the cache and what it gets from it.
 */
public enum SidePattern {
  /** Random ids of large segments, three times each. */
  RETRIES(30, 1),
  /** Batches of random ids, each on another large segment. */
  RANDOM_BATCHES(1, 1000),
  /** A hundred ids on all segments alike. */
  HOT_IDS(200, 1),
  /** Random members of the first operand of one intersection of 15 audiences. */
  WIDE_EXPRESSION(1000, 1),

  // Campaigns, which take two minutes for a large audience.
  ASCENDING(5000, 1),
  DESCENDING(5000, 1),
  /** Twelve ascending passes, each over every twelfth member. */
  STRIDED(5000, 1),
  /** Sixty-four ascending workers, each on its own part. */
  SPLIT_RANGES(5000, 1),
  ORDERED_BATCHES(100, 1000),
  SHUFFLED_BATCHES(100, 1000);

  final int requestsPerSecond;
  final int batchSize;

  SidePattern(int requestsPerSecond, int batchSize) {
    this.requestsPerSecond = requestsPerSecond;
    this.batchSize = batchSize;
  }
}
