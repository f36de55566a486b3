package io.roost.protocol.placement;

import io.roost.protocol.Arguments;

/**
 * How one segment is placed.
 *
 * @param isByRange whether the id range alone selects the replicas, so that all such segments share
 *     them. Otherwise the name and the id range do.
 * @param replicaCount the number of readers that hold each partition, or all if there are fewer
 */
public record SegmentRule(boolean isByRange, int replicaCount) {
  public static final SegmentRule DEFAULT = new SegmentRule(false, 1);
  public static final SegmentRule BY_RANGE = new SegmentRule(true, 1);
  public static final SegmentRule ALL_READERS = new SegmentRule(false, Topology.MAX_MEMBER_COUNT);

  public SegmentRule {
    Arguments.checkRange("replicaCount", replicaCount, 1, Topology.MAX_MEMBER_COUNT);
  }
}
