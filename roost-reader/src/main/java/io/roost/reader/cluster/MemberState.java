package io.roost.reader.cluster;

/** The life cycle of a reader process. It only moves forward; the ordinal is the wire encoding. */
enum MemberState {
  /** Warms its cache and owns no slots. Also the state of a reader that has not answered yet. */
  JOINING,
  ACTIVE,
  /** Still owns its slots while their next owners warm their caches. */
  DRAINING,
  LEFT;

  boolean ownsSlots() {
    return this == ACTIVE || this == DRAINING;
  }

  MemberState selectLater(MemberState other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
