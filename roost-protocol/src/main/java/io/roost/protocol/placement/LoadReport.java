package io.roost.protocol.placement;

import java.util.List;
import java.util.Map;

/**
 * One reader's traffic since its last report.
 *
 * @param forwardedCounts the checks of several segments that needed a peer, by their segments
 */
public record LoadReport(List<SegmentLoad> segments, Map<List<String>, Integer> forwardedCounts) {
  public static final LoadReport EMPTY = new LoadReport(List.of(), Map.of());
}
