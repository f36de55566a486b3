package io.roost.protocol.placement;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One reader's traffic since its last report.
 *
 * @param forwardedCounts the checks of several segments that needed a peer, by their segments
 * @param cache null from a reader of release 0cd6bf2
 */
public record LoadReport(
    SegmentLoads segments,
    Map<List<String>, Integer> forwardedCounts,
    @Nullable CacheSample cache) {
  public static final LoadReport EMPTY = new LoadReport(List.of(), Map.of());

  /** Stands for a load that a later report carries. Unlike {@link #EMPTY}, it is no measurement. */
  public static final LoadReport OMITTED =
      new LoadReport(
          List.of(), Map.of(), new CacheSample(KeySample.EMPTY, KeySample.EMPTY, Float.NaN));

  public LoadReport(List<SegmentLoad> segments, Map<List<String>, Integer> forwardedCounts) {
    this(segments, forwardedCounts, CacheSample.EMPTY);
  }

  public LoadReport(
      List<SegmentLoad> segments,
      Map<List<String>, Integer> forwardedCounts,
      @Nullable CacheSample cache) {
    this(SegmentLoads.of(segments), forwardedCounts, cache);
  }
}
