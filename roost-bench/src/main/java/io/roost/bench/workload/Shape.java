package io.roost.bench.workload;

/** How the members of a segment lie in the id space. */
public enum Shape {
  /** Spread evenly over all ids. */
  EVEN,
  /** In about sqrt(cardinality) / 8 clusters, in which 1/64 to 1/4 of the ids are members. */
  CLUSTERED,
  /** In runs of 1,000 to 1,000,000 consecutive ids. */
  RUNS
}
