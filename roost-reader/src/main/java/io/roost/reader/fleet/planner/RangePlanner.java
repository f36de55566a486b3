package io.roost.reader.fleet.planner;

import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.RangeBalancer;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.AssignmentPlanner.FleetLoad;
import io.roost.storage.SegmentVersion;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits and balances the range slots by the reported probes, and decides whether local segments
 * are placed by range. Not thread-safe.
 */
final class RangePlanner {
  /** A campaign in id order passes many slots in this time, so it looks like no hot range. */
  private static final int MIN_PERIOD_SECONDS = 5;

  /** The period doubles with each change up to this, so that a hot range that drifts causes few. */
  private static final int MAX_PERIOD_SECONDS = 32 * MIN_PERIOD_SECONDS;

  /** Slots move only if that divides the busiest member's load by this. */
  private static final double MIN_GAIN = 1.2;

  // Narrower slots would put the wide pages of small local segments on more readers.
  private static final int LOCAL_RANGES_PER_MEMBER = 16;
  private static final double MAX_LOCAL_SLOT_LOAD = 0.75;

  /** The forwarded checks per second from which local segments are placed by range. */
  private static final int MIN_LOCAL_RATE = 50;

  /** Bounds the catalog lookups of a plan. */
  private static final int MAX_INSPECTED_GROUP_COUNT = 256;

  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final KeyHistogram probes = new KeyHistogram();
  private int elapsedSeconds = -MIN_PERIOD_SECONDS;
  private int memberCount;
  private int periodSeconds = MIN_PERIOD_SECONDS;
  private int secondsSinceOldReport = 1;

  /** What the slots were last balanced by. It stays the same, so that noise moves no slot. */
  private KeyDistribution balancedLoad = KeyDistribution.UNIFORM;

  RangePlanner(Function<String, @Nullable SegmentVersion> findLatestVersion) {
    this.findLatestVersion = findLatestVersion;
  }

  void addSample(@Nullable CacheSample sample) {
    if (sample == null) {
      secondsSinceOldReport = -MIN_PERIOD_SECONDS;
    } else {
      probes.addSample(sample.rangeKeys());
    }
  }

  KeyDistribution getBalancedLoad() {
    return balancedLoad;
  }

  /** Returns the serving topology or a better one. Call it each second while nothing else moves. */
  Topology planTopology(Placement serving, FleetLoad load) {
    Topology topology = serving.topology();
    PartitionScheme scheme = topology.getScheme();
    if (secondsSinceOldReport++ <= 0) {
      // A reader of release 0cd6bf2 can decode no refinement, and reports no keys.
      return withScheme(topology, scheme.withoutRefinement());
    }
    PartitionScheme localized = chooseLocalSpan(scheme, load);
    // Ranges that repeat along the ids are needlessly narrow. Splits correct too wide ones.
    if (!localized.equals(scheme) || load.countKeys() > 2 * scheme.getKeyCount()) {
      int maxCount =
          localized.hasLocalSegments()
              ? LOCAL_RANGES_PER_MEMBER * topology.getMemberCount()
              : PartitionScheme.MAX_RANGE_COUNT;
      return withScheme(topology, localized.withRanges(Math.max(1, load.countKeys()), maxCount));
    }
    if (topology.getMemberCount() < memberCount) {
      // A reader that returns soon gets its slots back, unless they have been balanced meanwhile.
      elapsedSeconds = -MAX_PERIOD_SECONDS / 2;
    }
    memberCount = topology.getMemberCount();
    if (!probes.hasSamples() || ++elapsedSeconds % periodSeconds != 0) {
      return topology;
    }
    KeyDistribution keys = probes.endPeriod();
    if (elapsedSeconds <= 0) {
      return topology;
    }
    int replicaCount =
        load.segments().stream()
            .map(segment -> serving.getRule(segment.name()))
            .filter(rule -> rule.isByRange() && !scheme.hasLocalSegments())
            .mapToInt(SegmentRule::replicaCount)
            .findFirst()
            .orElse(1);
    double imbalance = topology.computeImbalance(keys, replicaCount);
    if (imbalance < MIN_GAIN) {
      return topology;
    }
    double maxLoad =
        scheme.hasLocalSegments() ? MAX_LOCAL_SLOT_LOAD : 1.0 / RangeBalancer.MIN_SLOTS_PER_MEMBER;
    Topology candidate =
        topology.withLoad(scheme.withSplits(keys, maxLoad / topology.getMemberCount()), keys);
    if (candidate.computeImbalance(keys, replicaCount) * MIN_GAIN > imbalance) {
      return topology;
    }
    balancedLoad = keys;
    elapsedSeconds = 0;
    periodSeconds = Math.min(MAX_PERIOD_SECONDS, 2 * periodSeconds);
    return candidate;
  }

  private Topology withScheme(Topology topology, PartitionScheme scheme) {
    return topology.withMembers(topology.getMembers(), scheme, balancedLoad);
  }

  /**
   * Places the segments that span at most half of the checked ids by range, if that gives a quarter
   * of the forwarded checks more operands on one reader. It is never undone, because it removes its
   * own evidence.
   */
  private PartitionScheme chooseLocalSpan(PartitionScheme scheme, FleetLoad load) {
    List<Map.Entry<List<SegmentVersion>, Integer>> groups =
        load.forwardedCounts().entrySet().stream()
            .limit(MAX_INSPECTED_GROUP_COUNT)
            .map(group ->
                Map.entry(
                    group.getKey().stream()
                        .map(findLatestVersion)
                        .filter(Objects::nonNull)
                        .toList(),
                    group.getValue()))
            .toList();
    var keys = new IntSummaryStatistics();
    for (SegmentVersion version :
        groups.stream().flatMap(group -> group.getKey().stream()).toList()) {
      keys.accept(version.object().firstKey());
      keys.accept(version.object().lastKey());
    }
    PartitionScheme localized = scheme.withLocalSpan((keys.getMax() - keys.getMin() + 1) / 2);
    long totalCount = 0;
    long improvedCount = 0;
    for (Map.Entry<List<SegmentVersion>, Integer> group : groups) {
      long movedCount =
          group.getKey().stream()
              .mapToInt(SegmentVersion::chooseLayout)
              .filter(layout -> localized.isLocal(layout) && !scheme.isLocal(layout))
              .count();
      totalCount += group.getValue();
      improvedCount += movedCount > 1 ? group.getValue() : 0;
    }
    return improvedCount < Math.max(totalCount / 4, MIN_LOCAL_RATE) ? scheme : localized;
  }
}
