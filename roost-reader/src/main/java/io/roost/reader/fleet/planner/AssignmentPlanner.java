package io.roost.reader.fleet.planner;

import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Chooses the rules of the hot segments, as a pure function of the fleet's load. */
public final class AssignmentPlanner {
  /** The share of the fleet's cache that copies may take. See journal/placement.md. */
  public static final double DEFAULT_COPY_SHARE = 0.1;

  static final int MAX_RULE_COUNT = 2048;

  private static final double MIN_HOT_RATE = 5;

  // Shares of the mean reader's probes.
  private static final double HOT_LOAD_SHARE = 0.005;
  private static final double MAX_REPLICA_LOAD_SHARE = 0.02;
  private static final double BY_RANGE_LOAD_SHARE = 0.1;

  /** A smaller object has fewer pages than there are range slots. */
  private static final int MIN_BY_RANGE_BYTES = 8 << 20;

  /** Every reader must receive a new version of such an object within a second. */
  private static final int MAX_ALL_READERS_BYTES = 4 << 20;

  /** The part of the copy budget for replicas by name. Standby copies need the rest. */
  private static final double BY_NAME_BUDGET_SHARE = 0.35;

  /** A number of replicas stays until the load or the budget has changed by this factor. */
  private static final double HYSTERESIS = 1.3;

  private static final SegmentRule BY_RANGE = new SegmentRule(true, 1);

  /** A segment's probes per second, and the length and last chunk key of its object. */
  record HotSegment(String name, double rate, int length, int lastKey) {}

  /**
   * The input of a plan.
   *
   * @param readerRate the probes per second of the mean reader
   * @param segments those with at least half of {@link #getHotRate}, highest rate first
   * @param forwardedCounts the last second's checks that needed a peer, by their segments
   */
  record FleetLoad(
      double readerRate, List<HotSegment> segments, Map<List<String>, Integer> forwardedCounts) {}

  /** Hot segments that are checked together, the most widely shared first. */
  private record OperandGroup(List<HotSegment> segments, boolean hasColdOperand) {}

  private final Placement previous;
  private final Topology topology;
  private final FleetLoad load;
  private final double budgetBytes;
  private final Map<String, HotSegment> hotSegments = new LinkedHashMap<>();
  private final Map<String, SegmentRule> rules = new HashMap<>();
  private double byNameBytes;
  private double byRangeBytes;

  private AssignmentPlanner(Placement previous, FleetLoad load, double budgetBytes) {
    this.previous = previous;
    this.topology = previous.topology();
    this.load = load;
    this.budgetBytes = budgetBytes;
  }

  /** Returns the probes per second from which a segment gets a rule. It keeps it down to half. */
  static double getHotRate(double readerRate) {
    return Math.max(MIN_HOT_RATE, HOT_LOAD_SHARE * readerRate);
  }

  /** Returns the assignment that serves the previous target rules, and has new target rules. */
  static Assignment planRules(
      Assignment previous, FleetLoad load, long cacheBytes, double copyShare) {
    double fleetBytes = (double) cacheBytes * previous.target().topology().getMemberCount();
    var planner = new AssignmentPlanner(previous.target(), load, copyShare * fleetBytes);
    planner.selectHotSegments();
    planner.colocateOperands();
    // Other copies cannot shorten the tail while the hottest data has a single replica.
    boolean isRedundant = planner.replicateByRange();
    planner.replicateByName(isRedundant);
    planner.rules.values().removeIf(SegmentRule.DEFAULT::equals);

    Topology serving = previous.serving().topology();
    Topology target = planner.topology;
    List<HotSegment> byRange = planner.listByRange();
    if (!byRange.isEmpty()
        && previous.target().rules().values().stream().noneMatch(SegmentRule::isByRange)) {
      // No slot holds data yet, so they change without a handover.
      target =
          target.withMembers(
              target.getMembers(), RangePlanner.fitScheme(target.getScheme(), byRange));
      serving = serving.equals(planner.topology) ? target : serving;
    }
    double standbyBytes = planner.budgetBytes - planner.byNameBytes - planner.byRangeBytes;
    return createSuccessor(
        previous,
        new Placement(serving, previous.target().rules()),
        new Placement(target, Map.copyOf(planner.rules)),
        isRedundant ? (float) Math.max(0, standbyBytes / Math.max(1, fleetBytes)) : 0);
  }

  /** Returns the assignment with the same rules on other topologies. */
  static Assignment planTopologies(Assignment previous, Topology serving, Topology target) {
    return createSuccessor(
        previous,
        new Placement(serving, previous.serving().rules()),
        new Placement(target, previous.target().rules()),
        previous.standbyShare());
  }

  static Assignment createSuccessor(
      Assignment previous, Placement serving, Placement target, float standbyShare) {
    int epoch = previous.epoch() + (serving.equals(previous.serving()) ? 0 : 1);
    return new Assignment(epoch, serving, target, standbyShare);
  }

  /** Colocated operands cause no more forwarding, so they stay colocated while they are hot. */
  private void selectHotSegments() {
    for (HotSegment segment : load.segments()) {
      SegmentRule rule = previous.getRule(segment.name());
      if (topology.getMemberCount() < 2
          || (rule.equals(SegmentRule.DEFAULT) && segment.rate() < getHotRate(load.readerRate()))) {
        continue;
      }
      hotSegments.put(segment.name(), segment);
      if (rule.isByRange()
          || (segment.length() >= MIN_BY_RANGE_BYTES
              && segment.rate() >= BY_RANGE_LOAD_SHARE * load.readerRate())) {
        rules.put(segment.name(), BY_RANGE);
      } else if (rule.equals(SegmentRule.ALL_READERS)) {
        copyToAllReaders(segment);
      }
    }
  }

  /**
   * Gives checks of several segments a reader that holds them all. Small shared operands go to all
   * readers, so that the others stay where they are. Otherwise the operands are placed by range.
   */
  private void colocateOperands() {
    for (OperandGroup group : listOperandGroups()) {
      List<HotSegment> segments = new ArrayList<>(group.segments());
      segments.removeIf(this::isOnAllReaders);
      List<HotSegment> shared =
          segments.subList(0, Math.max(0, segments.size() - (group.hasColdOperand() ? 0 : 1)));
      if (shared.stream().allMatch(segment -> segment.length() <= MAX_ALL_READERS_BYTES)) {
        shared.forEach(this::copyToAllReaders);
      }
      segments.removeIf(this::isOnAllReaders);
      if (segments.size() > 1) {
        segments.forEach(segment -> rules.put(segment.name(), BY_RANGE));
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
            .thenComparingInt(HotSegment::length);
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
    return SegmentRule.ALL_READERS.equals(rules.get(segment.name()));
  }

  private void copyToAllReaders(HotSegment segment) {
    if (segment.length() <= MAX_ALL_READERS_BYTES
        && tryReserveCopies(segment, topology.getMemberCount())) {
      rules.put(segment.name(), SegmentRule.ALL_READERS);
    }
  }

  /** Gives all segments by range the same replicas. Returns whether they can have two. */
  private boolean replicateByRange() {
    List<HotSegment> segments = listByRange();
    double length = segments.stream().mapToDouble(HotSegment::length).sum();
    int previousCount =
        previous.rules().values().stream()
            .filter(SegmentRule::isByRange)
            .mapToInt(SegmentRule::replicaCount)
            .max()
            .orElse(1);
    int count = Math.max(1, topology.getRangeReplicaCount());
    while (count > 1
        && (count - 1) * length * (count > previousCount ? HYSTERESIS : 1)
            > budgetBytes - byNameBytes) {
      count--;
    }
    for (HotSegment segment : segments) {
      rules.put(segment.name(), new SegmentRule(true, count));
    }
    byRangeBytes = (count - 1) * length;
    return count > 1;
  }

  /** Adds replicas by hits per byte: one per zone, or as many as the load needs. */
  private void replicateByName(boolean isRedundant) {
    List<HotSegment> segments = new ArrayList<>(hotSegments.values());
    segments.removeIf(segment -> rules.containsKey(segment.name()));
    segments.sort(Comparator.comparingDouble(this::getCopyValue).reversed());
    int zoneCount = topology.getZoneCount();
    double maxReplicaRate = Math.max(MIN_HOT_RATE, MAX_REPLICA_LOAD_SHARE * load.readerRate());
    for (HotSegment segment : segments) {
      double neededCount = segment.rate() / maxReplicaRate / getPartitionCount(segment);
      int previousCount = previous.getRule(segment.name()).replicaCount();
      int count =
          Math.clamp(previousCount, (int) neededCount + 1, (int) (neededCount * HYSTERESIS) + 1);
      if (isRedundant) {
        count = Math.max(2, Math.ceilDiv(count, zoneCount) * zoneCount);
      }
      count = Math.min(count, topology.getMemberCount());
      while (count > 1 && !tryReserveCopies(segment, count)) {
        count--;
      }
      rules.put(segment.name(), new SegmentRule(false, count));
    }
  }

  /** Copies that exist count double, so that noise does not move them. */
  private double getCopyValue(HotSegment segment) {
    return segment.rate()
        / segment.length()
        * (previous.rules().containsKey(segment.name()) ? 2 : 1);
  }

  private int getPartitionCount(HotSegment segment) {
    return (int) ((long) segment.length() >> (20 + topology.getScheme().sizeShift())) + 1;
  }

  private boolean tryReserveCopies(HotSegment segment, int replicaCount) {
    double totalBytes = byNameBytes + (replicaCount - 1.0) * segment.length();
    if (totalBytes > Math.min(BY_NAME_BUDGET_SHARE * budgetBytes, budgetBytes - byRangeBytes)) {
      return false;
    }
    byNameBytes = totalBytes;
    return true;
  }

  private List<HotSegment> listByRange() {
    return hotSegments.values().stream()
        .filter(segment -> rules.getOrDefault(segment.name(), SegmentRule.DEFAULT).isByRange())
        .toList();
  }
}
