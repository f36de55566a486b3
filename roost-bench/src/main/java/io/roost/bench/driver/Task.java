package io.roost.bench.driver;

/** A part of the work of a run. All but {@link #CHECKS} belong to exactly one driver. */
public enum Task {
  /** The checks of one shard. */
  CHECKS,
  /** All publishes, and the probes that follow them. */
  PUBLISHES,
  COUNTS,
  /** The sampling of the readers' metrics and the store's counters. */
  MONITOR
}
