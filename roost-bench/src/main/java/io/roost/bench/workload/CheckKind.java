package io.roost.bench.workload;

/** The source of a check. */
public enum CheckKind {
  ORDERED_CAMPAIGN,
  SHUFFLED_CAMPAIGN,
  /** A uniform id against a global segment. */
  GLOBAL,
  /** A member or a uniform id against another segment, chosen by popularity. */
  ZIPF,
  /** A recent id against one of a tenant's standing expressions. */
  TRIGGERED
}
