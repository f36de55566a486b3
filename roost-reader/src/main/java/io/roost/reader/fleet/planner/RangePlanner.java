package io.roost.reader.fleet.planner;

import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.RangeBalancer;
import io.roost.protocol.placement.RangeLoad;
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

  /** Campaigns unbalance local slots for minutes, and moving one refills a part of a disk. */
  private static final double LOCAL_LOAD_TOLERANCE = 1.25;

  /** More would slow each look-up of a segment's roles. Those with much load or data are split. */
  private static final int MAX_LOCAL_RANGE_COUNT = 128;

  /** The forwarded checks per second from which local segments are placed by range. */
  private static final int MIN_LOCAL_RATE = 50;

  /** Bounds the catalog lookups of a plan. */
  private static final int MAX_INSPECTED_GROUP_COUNT = 256;

  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final KeyHistogram probes = new KeyHistogram();
  private int elapsedSeconds = -MIN_PERIOD_SECONDS;
  private @Nullable CatalogProfile catalog;
  private long topologyId;
  private boolean hasEarlierPeriod;
  private int periodSeconds = MIN_PERIOD_SECONDS;
  private int secondsSinceOldReport = 1;

  /** What the slots were last balanced by. It stays the same, so that noise moves no slot. */
  private RangeLoad balancedLoad = RangeLoad.UNIFORM;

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

  void setCatalogProfile(CatalogProfile profile) {
    catalog = profile;
  }

  RangeLoad getBalancedLoad() {
    return balancedLoad;
  }

  /** A new planner is no reason to move slots, so it starts with a long period. */
  void restoreBalancedLoad(RangeLoad load) {
    balancedLoad = load;
    periodSeconds =
        load.probes().equals(KeyDistribution.UNIFORM) ? MIN_PERIOD_SECONDS : MAX_PERIOD_SECONDS / 4;
  }

  /** Returns the serving topology or a better one. Call it each second while nothing else moves. */
  Topology planTopology(Placement serving, FleetLoad load) {
    Topology topology = serving.topology();
    PartitionScheme scheme = topology.getScheme();
    if (secondsSinceOldReport++ <= 0) {
      // A reader of release 0cd6bf2 can decode no refinement, and reports no keys.
      return withScheme(topology, scheme.withoutRefinement());
    }
    if (catalog != null) {
      // Without traffic the catalog decides, so that the disks of a new fleet load only once.
      PartitionScheme localized =
          load.segments().isEmpty() && !scheme.hasLocalSegments()
              ? catalog.chooseLocalSpan(scheme)
              : chooseLocalSpan(scheme, load);
      // Ranges that repeat along the ids are needlessly narrow. Splits correct too wide ones.
      if (!localized.equals(scheme) || load.countKeys() > 2 * scheme.getKeyCount()) {
        if (!localized.hasLocalSegments()) {
          return withScheme(
              topology, scheme.withRanges(load.countKeys(), PartitionScheme.MAX_RANGE_COUNT));
        }
        int keyCount = Math.max(catalog.countKeys(), load.countKeys());
        balancedLoad = new RangeLoad(balancedLoad.probes(), catalog.getLocalBytes(localized));
        return withScheme(
            topology,
            splitRanges(
                topology, localized.withRanges(keyCount, MAX_LOCAL_RANGE_COUNT), balancedLoad));
      }
    }
    if (topology.getId() != topologyId && topology.hasDepartedMembers()) {
      // A reader that returns soon gets its slots back, unless they have been balanced meanwhile.
      elapsedSeconds = -MAX_PERIOD_SECONDS / 2;
    }
    topologyId = topology.getId();
    if (!(probes.hasSamples() || scheme.hasLocalSegments())
        || ++elapsedSeconds % periodSeconds != 0) {
      return topology;
    }
    KeyDistribution keys = balancedLoad.probes();
    if (probes.hasSamples()) {
      // One period alone does not show what lasts.
      KeyDistribution measured = probes.endPeriod();
      keys = hasEarlierPeriod ? measured : keys;
      hasEarlierPeriod = true;
    }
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
    RangeLoad rangeLoad =
        catalog == null || !scheme.hasLocalSegments()
            ? balancedLoad.withProbes(keys)
            : new RangeLoad(keys, catalog.getLocalBytes(scheme));
    double imbalance = computeImbalance(topology, rangeLoad, replicaCount);
    if (imbalance < MIN_GAIN) {
      return topology;
    }
    Topology candidate = topology.withLoad(splitRanges(topology, scheme, rangeLoad), rangeLoad);
    if (computeImbalance(candidate, rangeLoad, replicaCount) * MIN_GAIN > imbalance) {
      return topology;
    }
    balancedLoad = rangeLoad;
    elapsedSeconds = 0;
    periodSeconds = Math.min(MAX_PERIOD_SECONDS, 2 * periodSeconds);
    return candidate;
  }

  private static double computeImbalance(Topology topology, RangeLoad load, int replicaCount) {
    double imbalance = topology.computeImbalance(load.probes(), replicaCount);
    return topology.getScheme().hasLocalSegments()
        ? Math.max(imbalance / LOCAL_LOAD_TOLERANCE, topology.computeImbalance(load.bytes(), 1))
        : imbalance;
  }

  private static PartitionScheme splitRanges(
      Topology topology, PartitionScheme scheme, RangeLoad load) {
    return scheme.withSplits(
        load, 1.0 / RangeBalancer.MIN_SLOTS_PER_MEMBER / topology.getMemberCount());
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
