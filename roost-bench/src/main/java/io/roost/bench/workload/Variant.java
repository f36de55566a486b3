package io.roost.bench.workload;

/** A change of skew, to show that a cache policy is not tuned to one distribution. */
public enum Variant {
  STANDARD,
  /** The whole dataset lies below id 50 million. */
  LOW_IDS,
  /** 90% of the checks fall into 2% of the ids, or of a segment's members. */
  NARROW_RANGE,
  /** Half of the checks outside campaigns use one of 100 ids, or of 100 members per segment. */
  HOT_IDS,
  /** Each popularity rank passes to another segment every 5 minutes, at a time of its own. */
  DRIFTING,
  /** Popularity follows cardinality. */
  LARGEST_HOTTEST
}
