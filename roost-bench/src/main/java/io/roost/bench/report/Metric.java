package io.roost.bench.report;

import io.roost.bench.workload.CheckKind;

/** A figure that is recorded for every second of a run. */
public enum Metric {
  FAILED_CHECKS,
  SLOW_ORDERED_CAMPAIGN_CHECKS,
  SLOW_SHUFFLED_CAMPAIGN_CHECKS,
  SLOW_GLOBAL_CHECKS,
  SLOW_ZIPF_CHECKS,
  SLOW_TRIGGERED_CHECKS,
  /** Calls with several ids, each of which counts as a check. */
  BATCH_CALLS,
  /** Calls that the driver sent more than 1 ms after their scheduled time. */
  LATE_CHECKS,
  /** Versions that were acknowledged. */
  PUBLISHES,
  CACHE_MISSES,
  READER_CPU_MICROS,
  DRIVER_CPU_MICROS,
  /** Of the writers that the driver started. */
  WRITER_CPU_MICROS,
  /** Of the store, if the driver started it. */
  STORE_CPU_MICROS,
  STORE_REQUESTS,
  STORE_GETS,
  STORE_THROTTLED_REQUESTS,
  STORE_READ_BYTES,
  READER_PEAK_RSS_BYTES,
  READER_CACHE_CAPACITY_BYTES,
  /** The number of monitored readers, running or not. */
  READER_COUNT,
  LOAD_AVERAGE,
  /** Requests that a client sent because an earlier attempt of the check was slow. */
  HEDGES,
  /** Requests that a client sent because an earlier attempt of the check failed. */
  RETRIES,
  /** Requests that a client sent to a reader outside its zone. */
  CROSS_ZONE_REQUESTS,
  PEER_REQUESTS,
  /** Checks for which a reader sent at least one request to a peer. */
  FORWARDED_CHECKS,
  /** Check requests that readers answered, from clients and from peers. */
  READER_CHECK_REQUESTS,
  /** Samples in which a reader's member count differs from its previous sample. */
  MEMBER_COUNT_CHANGES,
  /** The sum over all readers. It is meaningful only for a single second. */
  FLEET_CACHED_BYTES,
  /** Bytes read by the end of the run per 100 bytes of a global version published this second. */
  REPUBLISH_READ_PERCENT,
  /** The echo servers' totals, which only {@link RunResult#idlePeriod} has. */
  ECHO_REQUESTS,
  ECHO_CPU_MICROS,
  /** The readers' GETs for data, which exclude catalog polls and membership. */
  STORE_DATA_REQUESTS,
  /** Store reads that checks waited for. */
  STORE_CHECK_READS,
  DISK_CHECK_READS,
  DISK_WRITTEN_BYTES,
  DISK_FAILURES,
  /** As {@link #FLEET_CACHED_BYTES}. */
  FLEET_DISK_BYTES;

  /** Returns the metric that counts checks of {@code kind} that failed or took over 5 ms. */
  public static Metric getSlowCheckMetric(CheckKind kind) {
    return switch (kind) {
      case ORDERED_CAMPAIGN -> SLOW_ORDERED_CAMPAIGN_CHECKS;
      case SHUFFLED_CAMPAIGN -> SLOW_SHUFFLED_CAMPAIGN_CHECKS;
      case GLOBAL -> SLOW_GLOBAL_CHECKS;
      case ZIPF -> SLOW_ZIPF_CHECKS;
      case TRIGGERED -> SLOW_TRIGGERED_CHECKS;
    };
  }

  /** Returns whether a source reports a running total, of which the increase is recorded. */
  public boolean isCounter() {
    return !isMaximum() && this != FLEET_CACHED_BYTES && this != FLEET_DISK_BYTES;
  }

  /** Returns whether each reader's own value is recorded too. */
  boolean isReaderLoad() {
    return this == READER_CHECK_REQUESTS || this == READER_CPU_MICROS;
  }

  private boolean isMaximum() {
    return this == READER_PEAK_RSS_BYTES
        || this == READER_CACHE_CAPACITY_BYTES
        || this == READER_COUNT
        || this == REPUBLISH_READ_PERCENT
        || this == LOAD_AVERAGE;
  }

  /** Combines the values of two seconds, readers or shards. */
  long combineValues(long first, long second) {
    return isMaximum() ? Math.max(first, second) : first + second;
  }
}
