package io.roost.bench.workload;

/** The mix of checks, publishes and counts. */
public enum Workload {
  /** 60% campaign checks, 20% on global segments and 20% on the others, Zipf 1.0. */
  SEND,
  /** Only checks on the segments that are not global, Zipf 0.6, at a fifth of the rate. */
  FLAT,
  /** {@link #SEND} with one minute of three times the checks and 300 publishes. */
  BURST,
  /** The traffic of the peak scales: see {@link TenantTraffic}. */
  TENANTS
}
