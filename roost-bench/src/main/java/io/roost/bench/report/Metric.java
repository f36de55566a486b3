package io.roost.bench.report;

import io.roost.bench.workload.CheckKind;

/** A figure that is recorded for every second of a run. */
public enum Metric {
  FAILED_CHECKS,
  SLOW_ORDERED_CAMPAIGN_CHECKS,
  SLOW_SHUFFLED_CAMPAIGN_CHECKS,
  SLOW_GLOBAL_CHECKS,
  SLOW_ZIPF_CHECKS,
  /** Checks that the driver sent more than 1 ms after their scheduled time. */
  LATE_CHECKS,
  CACHE_MISSES,
  READER_CPU_MICROS,
  STORE_REQUESTS,
  STORE_GETS,
  STORE_THROTTLED_REQUESTS,
  STORE_READ_BYTES,
  READER_PEAK_RSS_BYTES,
  READER_CACHE_CAPACITY_BYTES,
  /** The number of monitored readers, running or not. */
  READER_COUNT,
  LOAD_AVERAGE;

  /** Returns the metric that counts checks of {@code kind} that failed or took over 5 ms. */
  public static Metric getSlowCheckMetric(CheckKind kind) {
    return switch (kind) {
      case ORDERED_CAMPAIGN -> SLOW_ORDERED_CAMPAIGN_CHECKS;
      case SHUFFLED_CAMPAIGN -> SLOW_SHUFFLED_CAMPAIGN_CHECKS;
      case GLOBAL -> SLOW_GLOBAL_CHECKS;
      case ZIPF -> SLOW_ZIPF_CHECKS;
    };
  }

  /** Returns whether this is a level, of which the maximum is kept, and not a count. */
  public boolean isGauge() {
    return this == READER_PEAK_RSS_BYTES
        || this == READER_CACHE_CAPACITY_BYTES
        || this == READER_COUNT
        || this == LOAD_AVERAGE;
  }

  /** Combines the values of two seconds, readers or shards. */
  long combineValues(long first, long second) {
    return isGauge() ? Math.max(first, second) : first + second;
  }
}
