package io.roost.bench.workload;

import java.util.List;

/** A customer of the mail platform. Its segments hold only ids of {@code idSpace}. */
public record Tenant(
    IdSpace idSpace, List<SyntheticSegment> audiences, List<SyntheticSegment> suppressionLists) {
  /** Enough audiences and suppression lists for an expression of 32 operands. */
  static final int MIN_SEGMENT_COUNT = 40;

  /** One segment in this many is a suppression list. */
  static final int SEGMENTS_PER_SUPPRESSION_LIST = 4;
}
