package io.roost.reader.fleet.planner;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Chooses the rules of the hot segments, as a pure function of the fleet's load. Copies are bought
 * in the order of their hits per byte, and so are the pages that placement by range duplicates.
 */
public final class AssignmentPlanner {
  /** The share of the fleet's cache that copies may take. See journal/decisions/placement.md. */
  public static final double DEFAULT_COPY_SHARE = 0.1;

  static final int MAX_RULE_COUNT = 2048;

  private static final double MIN_HOT_RATE = 5;

  // Shares of the mean reader's probes.
  private static final double HOT_LOAD = 0.005;
  private static final double MAX_REPLICA_LOAD = 0.02;
  private static final double HOT_LOCAL_LOAD = 0.2;

  /** Is divided by the square root of the fleet's size, because chance imbalance grows with it. */
  private static final double MAX_PARTITION_LOAD = 0.35;

  /** Every reader must receive a new version of such an object within a second. */
  private static final int MAX_ALL_READERS_BYTES = 4 << 20;

  /** The part of the copy budget for replicas by name. Standby copies need the rest. */
  private static final double BY_NAME_BUDGET_SHARE = 0.35;

  /** A rule stays until the load or the budget has changed by this factor. */
  private static final double HYSTERESIS = 1.3;

  /** A segment's probes per second, and its latest object. */
  record HotSegment(String name, double rate, ObjectDescriptor object) {
    int getKeySpan() {
      return object.lastKey() - object.firstKey() + 1;
    }

    int getLayout() {
      return PartitionScheme.chooseLayout(object.length(), object.firstKey(), object.lastKey());
    }
  }

  /**
   * The input of a plan.
   *
   * @param readerRate the probes per second of the mean reader
   * @param segments those with at least half of {@link #getHotRate}, highest rate first
   * @param forwardedCounts the last second's checks that needed a peer, by their segments
   * @param affordableBytes the copies that would displace only a negligible share of the hits
   */
  record FleetLoad(
      double readerRate,
      List<HotSegment> segments,
      Map<List<String>, Integer> forwardedCounts,
      KeyDistribution keyWeights,
      double affordableBytes) {
    /** Returns the number of chunks up to the last id of any of the segments. */
    int countKeys() {
      return segments.stream().mapToInt(segment -> segment.object().lastKey() + 1).max().orElse(0);
    }
  }

  /** Hot segments that are checked together, the most widely shared first. */
  private record OperandGroup(List<HotSegment> segments, boolean hasColdOperand) {}

  private final Placement previous;
  private final Topology topology;
  private final FleetLoad load;
  private final double maxBytes;
  private final double maxSlotShare;
  private final double budgetBytes;
  private final Map<String, HotSegment> hotSegments = new LinkedHashMap<>();
  private final Set<HotSegment> byRangeOperands = new HashSet<>();
  private final Map<String, SegmentRule> rules = new HashMap<>();
  private double copyBytes;
  private double byNameBytes;

  private AssignmentPlanner(
      Placement previous, Topology topology, FleetLoad load, double shareBytes) {
    this.previous = previous;
    this.topology = topology;
    this.load = load;
    budgetBytes = Math.min(shareBytes, load.affordableBytes());
    maxBytes = Math.max(shareBytes, load.affordableBytes());
    maxSlotShare =
        findMaxShare(
            new SegmentPlacement(topology, SegmentRule.BY_RANGE, "", 0),
            0,
            KeyDistribution.KEY_COUNT - 1);
  }

  /** Returns the probes per second from which a segment gets a rule. It keeps it down to half. */
  static double getHotRate(double readerRate) {
    return Math.max(MIN_HOT_RATE, HOT_LOAD * readerRate);
  }

  /** Returns the assignment that serves the previous target rules, and has new target rules. */
  static Assignment planRules(
      Assignment previous, FleetLoad load, long cacheBytes, double copyShare) {
    Topology serving = previous.serving().topology();
    Topology target = previous.target().topology();
    Topology fitted = target;
    int keyCount = load.countKeys();
    PartitionScheme scheme = target.getScheme();
    if (keyCount > 0
        && Math.abs(keyCount - scheme.getKeyCount()) > scheme.getKeyCount() / 10
        && !scheme.hasLocalSegments()
        && previous.target().rules().values().stream().noneMatch(SegmentRule::isByRange)) {
      fitted =
          target.withMembers(
              target.getMembers(), scheme.withRanges(keyCount, PartitionScheme.MAX_RANGE_COUNT));
    }
    double fleetBytes = (double) cacheBytes * target.getMemberCount();
    var planner = new AssignmentPlanner(previous.target(), fitted, load, copyShare * fleetBytes);
    planner.selectHotSegments();
    // The worst overloads come first, in case the budget runs out.
    double maxLoad = MAX_PARTITION_LOAD / Math.sqrt(target.getMemberCount());
    planner.spreadLoad(Math.max(maxLoad, HOT_LOCAL_LOAD));
    planner.spreadLoad(maxLoad);
    planner.colocateOperands();
    planner.addRedundancy();
    if (planner.rules.values().stream().anyMatch(SegmentRule::isByRange)) {
      // Slots are fitted only while they hold no data, so they change without a handover.
      serving = serving.equals(target) ? fitted : serving;
      target = fitted;
    }
    return createSuccessor(
        previous,
        new Placement(serving, previous.target().rules()),
        new Placement(target, Map.copyOf(planner.rules)),
        (float) Math.max(0, (planner.budgetBytes - planner.copyBytes) / Math.max(1, fleetBytes)));
  }

  /** Returns the assignment with the same rules on other topologies. */
  static Assignment planTopologies(Assignment previous, Topology serving, Topology target) {
    return createSuccessor(
        previous,
        new Placement(serving, previous.serving().rules()),
        new Placement(target, previous.target().rules()),
        previous.standbyShare());
  }

  /**
   * Returns the assignment without the replicas of lost zones. With the same counts, readers
   * without a copy would take their ranks, and callers would leave the warm replicas for those. The
   * target keeps two replicas. See journal/bugs/paused-zone-is-slower.md.
   */
  static Assignment removeLostReplicas(Assignment previous, int remainingZoneCount) {
    Topology topology = previous.serving().topology();
    return new Assignment(
        previous.epoch(),
        scaleReplicaCounts(previous.serving(), topology, remainingZoneCount, /* minCount= */ 1),
        scaleReplicaCounts(previous.target(), topology, remainingZoneCount, /* minCount= */ 2),
        previous.standbyShare());
  }

  /** Ranks take the zones in turn, so no zone has more than its share, rounded up. */
  private static Placement scaleReplicaCounts(
      Placement placement, Topology before, int remainingZoneCount, int minCount) {
    int zoneCount = before.getZoneCount();
    Map<String, SegmentRule> rules = new HashMap<>(placement.rules());
    rules.replaceAll((_, rule) -> {
      int count = rule.replicaCount();
      int lostCount = (zoneCount - remainingZoneCount) * Math.ceilDiv(count, zoneCount);
      return count >= before.getMemberCount() || count <= minCount
          ? rule
          : new SegmentRule(rule.isByRange(), Math.max(minCount, count - lostCount));
    });
    rules.values().removeIf(SegmentRule.DEFAULT::equals);
    return new Placement(placement.topology(), Map.copyOf(rules));
  }

  static Assignment createSuccessor(
      Assignment previous, Placement serving, Placement target, float standbyShare) {
    int epoch = previous.epoch() + (serving.equals(previous.serving()) ? 0 : 1);
    return new Assignment(epoch, serving, target, standbyShare);
  }

  /** A local segment needs a rule only if it overloads its few slots. */
  private void selectHotSegments() {
    List<HotSegment> segments = new ArrayList<>(load.segments());
    // Copies that exist count double, so that noise does not move them.
    segments.sort(
        Comparator.comparingDouble(
            segment -> -segment.rate() * (hasRule(segment) ? 2 : 1) / segment.object().length()));
    for (HotSegment segment : segments) {
      boolean isLocal = topology.getScheme().isLocal(segment.getLayout());
      double heat =
          isLocal
              ? getPeakLoad(segment, true) / HOT_LOCAL_LOAD
              : segment.rate() / getHotRate(load.readerRate());
      if (topology.getMemberCount() > 1 && heat >= (hasRule(segment) ? 0.5 : 1)) {
        hotSegments.put(segment.name(), segment);
      }
    }
  }

  private boolean hasRule(HotSegment segment) {
    return previous.rules().containsKey(segment.name());
  }

  /**
   * Gives each segment the fewest copies that overload no reader, whatever hits they displace.
   * Placement by range is preferred unless it copies more, because it evens the bytes too.
   */
  private void spreadLoad(double maxLoad) {
    for (HotSegment segment : hotSegments.values()) {
      var byName = new SegmentRule(false, countReplicas(segment, false, maxLoad));
      // The table spreads slots evenly, so they may be hotter than hashed partitions.
      var byRange = new SegmentRule(true, countReplicas(segment, true, 4 * maxLoad));
      boolean isByRange =
          topology.getScheme().isLocal(segment.getLayout())
              || (segment.object().length() > MAX_ALL_READERS_BYTES / 2
                  && computeCopyBytes(segment, byRange) <= computeCopyBytes(segment, byName));
      var _ = tryReplicas(segment, isByRange ? byRange : byName, maxBytes - copyBytes);
    }
  }

  /**
   * Gives checks of several segments a reader that holds them all. Small shared operands go to all
   * readers, so that the others stay where they are. Otherwise the operands are placed by range.
   * Colocated operands cause no more forwarding, so they stay colocated while they are hot.
   */
  private void colocateOperands() {
    for (HotSegment segment : hotSegments.values()) {
      SegmentRule rule = previous.getRule(segment.name());
      if (rule.equals(SegmentRule.ALL_READERS)) {
        copyToAllReaders(segment);
      } else if (rule.isByRange()) {
        byRangeOperands.add(segment);
      }
    }
    for (OperandGroup group : listOperandGroups()) {
      List<HotSegment> segments = new ArrayList<>(group.segments());
      segments.removeIf(this::isOnAllReaders);
      List<HotSegment> shared =
          segments.subList(0, Math.max(0, segments.size() - (group.hasColdOperand() ? 0 : 1)));
      if (shared.stream().allMatch(segment -> segment.object().length() <= MAX_ALL_READERS_BYTES)) {
        shared.forEach(this::copyToAllReaders);
      }
      segments.removeIf(this::isOnAllReaders);
      if (segments.size() > 1 || topology.getScheme().hasLocalSegments()) {
        byRangeOperands.addAll(segments);
      }
    }
  }

  private Set<OperandGroup> listOperandGroups() {
    Map<String, Integer> countsBySegment = new HashMap<>();
    load.forwardedCounts()
        .forEach((names, count) ->
            names.forEach(name -> countsBySegment.merge(name, count, Integer::sum)));
    Comparator<HotSegment> order =
        Comparator.<HotSegment>comparingInt(
                segment -> -countsBySegment.getOrDefault(segment.name(), 0))
            .thenComparingInt(segment -> segment.object().length());
    Map<OperandGroup, Integer> counts = new HashMap<>();
    load.forwardedCounts()
        .forEach((names, count) -> {
          List<HotSegment> segments =
              names.stream().map(hotSegments::get).filter(Objects::nonNull).sorted(order).toList();
          counts.merge(
              new OperandGroup(segments, segments.size() < names.size()), count, Integer::sum);
        });
    counts.values().removeIf(count -> count < getHotRate(load.readerRate()) / 4);
    return counts.keySet();
  }

  private boolean isOnAllReaders(HotSegment segment) {
    return getRule(segment).equals(SegmentRule.ALL_READERS);
  }

  private void copyToAllReaders(HotSegment segment) {
    var _ =
        segment.object().length() <= MAX_ALL_READERS_BYTES
            && !topology.getScheme().isLocal(segment.getLayout())
            && tryRule(segment, SegmentRule.ALL_READERS, getFreeBytesByName());
  }

  /** Gives each segment one replica per zone, or more, so that a slow reader delays few checks. */
  private void addRedundancy() {
    int zoneCount = topology.getZoneCount();
    var byRange = new SegmentRule(true, topology.getRangeReplicaCount());
    // These free bytes by name. Later in the order, a segment could buy a copy with those bytes,
    // thereby move ahead of them, and lose it in the next plan.
    for (HotSegment segment : hotSegments.values()) {
      SegmentRule rule = getRule(segment);
      if (byRangeOperands.contains(segment)
          && !rule.isByRange()
          && rule.replicaCount() > 1
          && !isOnAllReaders(segment)) {
        var _ = tryReplicas(segment, byRange, budgetBytes - copyBytes);
      }
    }
    for (HotSegment segment : hotSegments.values()) {
      boolean isByRange = getRule(segment).isByRange() || byRangeOperands.contains(segment);
      if (!isOnAllReaders(segment)
          && !(isByRange && tryReplicas(segment, byRange, budgetBytes - copyBytes))) {
        int count =
            Math.ceilDiv(countReplicas(segment, false, MAX_REPLICA_LOAD), zoneCount) * zoneCount;
        var _ =
            tryReplicas(
                segment,
                new SegmentRule(false, Math.clamp(count, 2, topology.getMemberCount())),
                getFreeBytesByName());
      }
    }
    rules.values().removeIf(SegmentRule.DEFAULT::equals);
  }

  private double getFreeBytesByName() {
    return Math.min(budgetBytes - copyBytes, BY_NAME_BUDGET_SHARE * budgetBytes - byNameBytes);
  }

  /** Returns how many replicas of the hottest partition have at most {@code maxLoad} each. */
  private int countReplicas(HotSegment segment, boolean isByRange, double maxLoad) {
    double count = getPeakLoad(segment, isByRange) / maxLoad;
    int previousCount = previous.getRule(segment.name()).replicaCount();
    return Math.min(
        isByRange ? topology.getRangeReplicaCount() : topology.getMemberCount(),
        Math.clamp(previousCount, (int) count + 1, (int) (count * HYSTERESIS) + 1));
  }

  /** Returns the probes of the segment's hottest partition over those of the mean reader. */
  private double getPeakLoad(HotSegment segment, boolean isByRange) {
    SegmentPlacement placement = locateSegment(segment, new SegmentRule(isByRange, 1));
    int firstKey = segment.object().firstKey();
    int lastKey = segment.object().lastKey();
    double share =
        isByRange && !placement.isLocal()
            ? maxSlotShare
            : findMaxShare(placement, firstKey, lastKey);
    return segment.rate()
        * Math.min(1, share / load.keyWeights().getShare(firstKey, lastKey))
        / Math.max(load.readerRate(), MIN_HOT_RATE / HOT_LOCAL_LOAD);
  }

  private double findMaxShare(SegmentPlacement placement, int firstKey, int lastKey) {
    double maxShare = 0;
    for (int key = firstKey, endKey; key <= lastKey; key = endKey + 1) {
      endKey = Math.min(lastKey, placement.getLastKey(key));
      maxShare = Math.max(maxShare, load.keyWeights().getShare(key, endKey));
    }
    return maxShare;
  }

  /** Sets the rule with as many of its replicas as fit in {@code freeBytes}, if any. */
  private boolean tryReplicas(HotSegment segment, SegmentRule rule, double freeBytes) {
    int count = rule.replicaCount();
    while (count > 0 && !tryRule(segment, new SegmentRule(rule.isByRange(), count), freeBytes)) {
      count--;
    }
    return count > 0;
  }

  private boolean tryRule(HotSegment segment, SegmentRule rule, double freeBytes) {
    SegmentRule current = getRule(segment);
    double bytes = computeCopyBytes(segment, rule);
    double currentBytes = computeCopyBytes(segment, current);
    boolean isGrowing = bytes > computeCopyBytes(segment, previous.getRule(segment.name()));
    if ((bytes - currentBytes) * (isGrowing ? HYSTERESIS : 1) > Math.max(0, freeBytes)) {
      return false;
    }
    copyBytes += bytes - currentBytes;
    byNameBytes += (rule.isByRange() ? 0 : bytes) - (current.isByRange() ? 0 : currentBytes);
    rules.put(segment.name(), rule);
    return true;
  }

  private SegmentRule getRule(HotSegment segment) {
    return rules.getOrDefault(segment.name(), SegmentRule.DEFAULT);
  }

  private double computeCopyBytes(HotSegment segment, SegmentRule rule) {
    int length = segment.object().length();
    return length
        * (locateSegment(segment, rule).estimateCopyCount(length, segment.getKeySpan())
            - locateSegment(segment, SegmentRule.DEFAULT)
                .estimateCopyCount(length, segment.getKeySpan()));
  }

  private SegmentPlacement locateSegment(HotSegment segment, SegmentRule rule) {
    return new SegmentPlacement(topology, rule, segment.name(), segment.getLayout());
  }
}
