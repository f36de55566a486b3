package io.roost.protocol.placement;

import java.util.Map;

/**
 * The readers of every segment.
 *
 * @param rules by segment name, for the segments that differ from {@link SegmentRule#DEFAULT}
 */
public record Placement(Topology topology, Map<String, SegmentRule> rules) {
  public SegmentRule getRule(String segment) {
    return rules.getOrDefault(segment, SegmentRule.DEFAULT);
  }

  /** Returns the placement of a segment with a layout from {@link PartitionScheme#chooseLayout}. */
  public SegmentPlacement locateSegment(String segment, int layout) {
    return new SegmentPlacement(topology, getRule(segment), segment, layout);
  }
}
