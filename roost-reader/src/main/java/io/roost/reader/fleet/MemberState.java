package io.roost.reader.fleet;

/** The life cycle of a reader process. It only moves forward; the ordinal is the wire encoding. */
public enum MemberState {
  /** Warms its cache and is no replica yet. */
  JOINING,
  ACTIVE,
  /** Still serves its partitions while their next replicas load them. */
  DRAINING,
  LEFT
}
