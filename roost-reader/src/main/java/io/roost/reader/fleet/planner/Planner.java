package io.roost.reader.fleet.planner;

import static io.roost.protocol.placement.Topology.NO_MEMBER;
import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.MOVE_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;
import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.AssignmentPlanner.FleetLoad;
import io.roost.reader.fleet.planner.AssignmentPlanner.HotSegment;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The planner's state: the members, the rates and the current assignment. Not thread-safe. */
public final class Planner {
  public static final int RATED_SEGMENT_BYTES = RateEstimator.SEGMENT_BYTES;

  /** A planner receives no reports while it is paused, so that time must not lower the rates. */
  private static final float MAX_INTERVAL_SECONDS = 2;

  /** Readers answer again within the message timeout, and a report covers less than a second. */
  private static final int OUTAGE_RECOVERY_TICKS = MESSAGE_TIMEOUT_TICKS + TICKS_PER_SECOND;

  private static final int MAX_OPERAND_GROUP_COUNT = 4096;

  /** Half of the rate changes that one reply can carry. */
  private static final int MAX_UNSAVED_RATE_COUNT = 1024;

  /**
   * The shares of its new slots that a reader serves in turn. All at once would find its code
   * uncompiled and its expressions unparsed. See journal/decisions/tenants-by-range.md.
   */
  private static final double[] MOVE_SHARES = {1 / 16.0, 1 / 8.0, 1 / 4.0, 1 / 2.0, 3 / 4.0, 1};

  private static final int STEP_TICKS = MOVE_TICKS / (MOVE_SHARES.length - 1);

  private final Membership membership = new Membership();
  private final Map<List<String>, Integer> forwardedCounts = new HashMap<>();
  private final CacheEstimator caches = new CacheEstimator();
  private final RangePlanner ranges;
  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final double copyShare;

  private Assignment assignment;
  private RateEstimator rates = new RateEstimator(0);
  private boolean hasRates;

  /** How long absent members keep their slots after the last change of the target. */
  private int absenceTimeoutTicks = WARM_TIMEOUT_TICKS;

  /** The last target while no member was draining. */
  private Placement stableTarget;

  /** A fleet that is loading answers only some checks, so its probes would distort the rates. */
  private boolean isRestarting;

  private int tickCount;

  /**
   * Loads before this tick are those of a store outage: failovers, and then a backlog of retries.
   */
  private int outageEndTick;

  // How long the target topology has been unchanged, and how long changes have been waiting.
  private int targetTicks;
  private int warmingTicks;
  private int ruleWaitTicks;

  /** Rules do not change before this tick, so that readers can report on the last change. */
  private int nextRuleTick;

  /** What served before the first step toward the target, or null if no step has been taken. */
  private @Nullable Topology moveOrigin;

  private int moveTicks;

  private List<Long> coldIncarnations = List.of();
  private long intervalStartNanos;

  /**
   * Continues from {@code assignment}. Until {@link #restoreRates}, only its members change.
   *
   * @param isSaved whether it comes from the store, so that its members may have stopped long ago.
   *     The caller then probes them, and calls {@link #finishRestore} before it uses the
   *     assignment.
   */
  public Planner(
      Assignment assignment,
      boolean isSaved,
      Function<String, @Nullable SegmentVersion> findLatestVersion,
      double copyShare) {
    this.assignment = assignment;
    stableTarget = assignment.target();
    this.findLatestVersion = findLatestVersion;
    this.copyShare = copyShare;
    ranges = new RangePlanner(findLatestVersion);
    if (!isSaved) {
      assignment.target().topology().getMembers().stream()
          .filter(member -> !member.isAbsent())
          .forEach(membership::addMember);
      assignment.serving().topology().getMembers().stream()
          .filter(member -> !member.isAbsent())
          .forEach(membership::addLeavingMember);
    }
  }

  /**
   * Marks the saved members that have neither answered nor reported as absent. If they are the
   * majority, the fleet has restarted: the saved placement serves at once, and each takes its slots
   * back as it starts. Otherwise the others take their slots over, as after a crash.
   */
  public void finishRestore() {
    UnaryOperator<Member> markUnlessAlive =
        member -> membership.isAlive(member) ? member : member.markAbsent();
    Topology serving = assignment.serving().topology().withProcesses(markUnlessAlive);
    Topology target = assignment.target().topology().withProcesses(markUnlessAlive);
    List<Member> survivors = serving.getMembers().stream().filter(membership::isAlive).toList();
    survivors.forEach(membership::addMember);
    if (2 * survivors.size() <= serving.getMemberCount()) {
      var placement = new Placement(target, assignment.target().rules());
      assignment =
          new Assignment(assignment.epoch(), placement, placement, assignment.standbyShare());
      isRestarting = true;
    } else {
      assignment = AssignmentPlanner.planTopologies(assignment, serving, target);
      absenceTimeoutTicks = MESSAGE_TIMEOUT_TICKS;
    }
  }

  /** Takes the ticks for which each member has already been silent to the planner's process. */
  public void restoreSilence(ToLongFunction<Member> getSilentTicks) {
    membership.restoreSilence(getSilentTicks);
  }

  public Assignment getAssignment() {
    return assignment;
  }

  /**
   * Returns what a later planner starts from. Its target ignores the drains in progress, which may
   * be the start of a shutdown, so that a restart finds all members, slots and rules.
   */
  public Assignment getAssignmentToSave() {
    return new Assignment(
        assignment.epoch(), assignment.serving(), stableTarget, assignment.standbyShare());
  }

  public KeyDistribution getKeyWeights() {
    return caches.getKeyWeights();
  }

  public RangeLoad getRangeLoad() {
    return ranges.getBalancedLoad();
  }

  public void restoreDistributions(KeyDistribution keyWeights, RangeLoad rangeLoad) {
    caches.restoreKeyWeights(keyWeights);
    ranges.restoreBalancedLoad(rangeLoad);
  }

  public void setCatalogProfile(CatalogProfile profile) {
    ranges.setCatalogProfile(profile);
  }

  public void restoreRates(RateEstimator restored) {
    rates = restored;
    hasRates = true;
  }

  /** Returns whether {@link #restoreRates} has been called, before which nothing may be saved. */
  public boolean hasRates() {
    return hasRates;
  }

  /**
   * Returns a function from the catalog's names to the rates to save: those of the probed segments,
   * highest first, and then of others. It works on a copy, so any thread may call it.
   */
  public Function<Stream<String>, List<SegmentRate>> startSave() {
    rates.recordSaveStart();
    RateEstimator copy = new RateEstimator(rates);
    return copy::listRatesToSave;
  }

  /** Returns whether the rates have changed since {@link #startSave}. */
  public boolean hasUnsavedRates() {
    return rates.hasChangedSinceSave();
  }

  /**
   * Returns whether to replace {@code saved}. A change of members does not wait, because a starting
   * reader that takes the lease knows them only from the store. The arrivals of a restart do wait:
   * that reader would find a restart too, and each save encodes all rates while cores are scarce.
   */
  public boolean isSaveDue(Assignment saved, int ticksSinceSave) {
    if (isRestarting) {
      return false;
    }
    return !AssignmentCodec.getTopologyIds(getAssignmentToSave())
            .equals(AssignmentCodec.getTopologyIds(saved))
        || (ticksSinceSave >= getRateIntervalTicks()
            && (hasUnsavedRates() || assignment.epoch() != saved.epoch()));
  }

  /** Returns how long to wait before all rates are distributed again. Young rates change fast. */
  public int getRateIntervalTicks() {
    return Math.clamp((int) rates.getExposureSeconds() / 4, 2, 15) * TICKS_PER_SECOND;
  }

  public void recordReport(MemberStatus status, LoadReport load) {
    membership.recordStatus(status);
    if (isRestarting || !hasRates || tickCount < outageEndTick) {
      return;
    }
    rates.addLoads(load.segments());
    ranges.addSample(load.cache());
    caches.addSample(load.cache());
    load.forwardedCounts()
        .forEach((segments, count) -> {
          if (forwardedCounts.size() < MAX_OPERAND_GROUP_COUNT) {
            forwardedCounts.merge(segments, count, Integer::sum);
          }
        });
  }

  /** Call it after each {@link #recordReport}. */
  public void recordLoadingSegments(Member member, List<String> segments) {
    membership.recordLoadingSegments(member, segments);
  }

  /** Returns the members that have just started and are not warm, in the order of their arrival. */
  public List<Long> listColdIncarnations() {
    return coldIncarnations;
  }

  /** Keeps a reader that answers but does not report, such as one that cannot read the lease. */
  public void recordProbeReply(Member member, boolean isDraining) {
    membership.recordProbeReply(member, isDraining);
  }

  public List<Member> listSilentMembers() {
    return membership.listSilentMembers();
  }

  /** Returns the members that other readers should try to reach. */
  public List<Member> listSuspects() {
    return membership.listSuspects();
  }

  /** Returns whether a majority is alive and has reported within {@code reportTimeoutTicks}. */
  public boolean hasMajority(int reportTimeoutTicks) {
    return membership.hasReportingMajority(reportTimeoutTicks);
  }

  /** Returns whether {@code member} has failed and serves no more. */
  public boolean isRemoved(Member member) {
    return membership.hasFailed(member)
        && assignment.serving().topology().findMemberIndex(member) == NO_MEMBER;
  }

  /** Updates the assignment, and returns the rates that readers need at once. */
  public List<SegmentRate> runTick(long nowNanos) {
    if (tickCount++ == 0 || !hasRates) {
      intervalStartNanos = nowNanos;
    }
    targetTicks++;
    membership.runTick();
    if (membership.hasStaleMajority()) {
      outageEndTick = tickCount + OUTAGE_RECOVERY_TICKS;
      forwardedCounts.clear();
    }
    long cacheBytes = membership.getMinCacheBytes();
    if (cacheBytes == 0) {
      return List.of();
    }
    long previousTargetId = assignment.target().topology().getId();
    updateTopologies(cacheBytes);
    coldIncarnations = membership.listColdMembers().stream().map(Member::incarnation).toList();
    isRestarting &=
        targetTicks < WARM_TIMEOUT_TICKS
            && !membership.hasWarmMajority(assignment.serving().topology());
    if (!membership.hasDrainingMembers()) {
      stableTarget = assignment.target();
    }
    boolean startsHandover = assignment.target().topology().getId() != previousTargetId;
    if (!hasRates || (tickCount % TICKS_PER_SECOND != 0 && !startsHandover)) {
      return List.of();
    }
    List<SegmentRate> changes =
        rates.endInterval(Math.min(MAX_INTERVAL_SECONDS, (nowNanos - intervalStartNanos) / 1e9f));
    intervalStartNanos = nowNanos;
    // Warm holders need a whole interval to report on a new rule.
    if ((tickCount % TICKS_PER_SECOND == 0 && tickCount >= nextRuleTick)
        || !membership.hasWarmMajority(assignment.serving().topology())) {
      changes.addAll(updateRules(cacheBytes));
    }
    if (startsHandover) {
      // Readers report that they are warm once they have loaded by these and the saved rates.
      rates.listUnsavedRates().stream().limit(MAX_UNSAVED_RATE_COUNT).forEach(changes::add);
    }
    return changes;
  }

  private void updateTopologies(long cacheBytes) {
    List<Member> staying = membership.listStayingMembers();
    Topology serving = replaceAbsent(assignment.serving().topology(), staying);
    Topology target = assignment.target().topology();
    List<Member> members = new ArrayList<>(listAwaitedMembers(target, staying));
    members.addAll(staying);
    PartitionScheme scheme = target.getScheme().withCacheBytes(cacheBytes);
    if (staying.isEmpty()) {
      target = serving.getMemberCount() > 0 ? serving : target;
    } else if (!target.hasMembers(members, scheme)) {
      // Slots of a new width have nothing in common with the serving ones.
      Topology base =
          moveOrigin == null && target.getScheme().equals(serving.getScheme()) ? serving : target;
      target = base.withMembers(members, scheme, ranges.getBalancedLoad());
    }
    if (!target.equals(assignment.target().topology())) {
      targetTicks = 0;
      moveOrigin = null;
    }
    warmingTicks = target.equals(serving) ? 0 : warmingTicks + 1;
    if (membership.hasWarmMajority(serving)) {
      Topology remaining = removeFailedMembers(serving, target);
      if (remaining.getZoneCount() < serving.getZoneCount()) {
        assignment = AssignmentPlanner.removeLostReplicas(assignment, remaining.getZoneCount());
        ruleWaitTicks = 0;
        nextRuleTick = tickCount + TICKS_PER_SECOND;
      }
      serving = remaining;
    } else {
      serving = target;
    }
    if (target.getId() == serving.getId()) {
      serving = target;
    } else if (moveOrigin != null
        || membership.isWarm(target)
        || targetTicks >= WARM_TIMEOUT_TICKS
        || warmingTicks >= 2 * WARM_TIMEOUT_TICKS) {
      serving = continueMove(serving, target);
    }
    moveOrigin = serving.equals(target) ? null : moveOrigin;
    assignment = AssignmentPlanner.planTopologies(assignment, serving, target);
  }

  /**
   * A failed member has nothing to hand over, so its slots go at once to their standbys, which
   * callers already use. An absent one keeps its slots while {@code target} awaits it.
   */
  private Topology removeFailedMembers(Topology serving, Topology target) {
    List<Member> remaining =
        serving.getMembers().stream()
            .filter(member ->
                member.isAbsent()
                    ? target.findMemberIndex(member) != NO_MEMBER
                    : !membership.hasFailed(member))
            .toList();
    if (remaining.size() == serving.getMemberCount()) {
      return serving;
    }
    moveOrigin = null;
    return remaining.isEmpty() ? target : serving.withMembers(remaining, serving.getScheme());
  }

  /** Returns what serves next. Partitions by name follow the members, so they move at once. */
  private Topology continueMove(Topology serving, Topology target) {
    if (!serving.getScheme().hasLocalSegments()
        || !target.getScheme().hasLocalSegments()
        || (hasRates && rates.getTotalRate() == 0)) {
      return target;
    }
    if (moveOrigin == null) {
      moveOrigin = serving;
      moveTicks = 0;
    }
    if (moveTicks++ % STEP_TICKS != 0) {
      return serving;
    }
    Topology step =
        target.createStep(moveOrigin, MOVE_SHARES[moveTicks / STEP_TICKS], membership::isAlive);
    return step.getId() == serving.getId() ? serving : step;
  }

  /** The wait ends when none has arrived for a while, or a new id shows that ids do not survive. */
  private List<Member> listAwaitedMembers(Topology target, List<Member> staying) {
    boolean hasNewId =
        staying.stream().anyMatch(member -> target.findMemberIndex(member.id()) == NO_MEMBER);
    return target.getMembers().stream()
        .filter(member -> member.isAbsent() && !hasNewId && targetTicks < absenceTimeoutTicks)
        .toList();
  }

  /** An absent member's slots have no holder to wait for, so its successor takes them at once. */
  private static Topology replaceAbsent(Topology topology, List<Member> staying) {
    Map<String, Member> successors = new HashMap<>();
    for (Member member : staying) {
      int index = topology.findMemberIndex(member.id());
      if (index != NO_MEMBER
          && topology.getMember(index).isAbsent()
          && member.zone().equals(topology.getMember(index).zone())) {
        successors.put(member.id(), member);
      }
    }
    return successors.isEmpty()
        ? topology
        : topology.withProcesses(member -> successors.getOrDefault(member.id(), member));
  }

  /** Starts a handover to a better table of range slots, if the fleet is otherwise at rest. */
  private void balanceRangeSlots(FleetLoad load) {
    Topology topology = assignment.serving().topology();
    if (topology.equals(assignment.target().topology())
        && topology.getMembers().stream().allMatch(membership::isAlive)) {
      assignment =
          AssignmentPlanner.planTopologies(
              assignment, topology, ranges.planTopology(assignment.serving(), load));
      targetTicks = 0;
    }
  }

  /**
   * A segment keeps its serving rule until its new replicas are warm. The wait is shorter than for
   * members, because the present replicas may be too few for the load.
   */
  private void retainServingRules(Assignment previous) {
    List<String> segments = membership.listLoadingSegments();
    ruleWaitTicks = segments.isEmpty() ? 0 : ruleWaitTicks + TICKS_PER_SECOND;
    if (ruleWaitTicks >= WARM_TIMEOUT_TICKS / 3
        || !membership.hasWarmMajority(previous.serving().topology())) {
      ruleWaitTicks = 0;
      return;
    }
    Map<String, SegmentRule> rules = new HashMap<>(assignment.serving().rules());
    segments.forEach(name -> rules.compute(name, (_, _) -> previous.serving().rules().get(name)));
    var serving = new Placement(assignment.serving().topology(), Map.copyOf(rules));
    assignment =
        AssignmentPlanner.createSuccessor(
            previous, serving, assignment.target(), assignment.standbyShare());
  }

  /** Returns the rates of the hot segments whose target rule has changed. */
  private List<SegmentRate> updateRules(long cacheBytes) {
    Assignment previous = assignment;
    double readerRate = rates.getTotalRate() / previous.target().topology().getMemberCount();
    List<SegmentRate> hotRates =
        rates.listRates(AssignmentPlanner.getHotRate(readerRate) / 2).stream()
            .limit(AssignmentPlanner.MAX_RULE_COUNT)
            .toList();
    List<HotSegment> segments = new ArrayList<>();
    for (SegmentRate rate : hotRates) {
      SegmentVersion version = findLatestVersion.apply(rate.segment());
      if (version != null) {
        segments.add(new HotSegment(rate.segment(), rate.probeRate(), version.object()));
      }
    }
    caches.endInterval();
    var load =
        new FleetLoad(
            readerRate,
            segments,
            forwardedCounts,
            caches.getKeyWeights(),
            caches.getAffordableBytes(rates.getTotalRate()));
    assignment = AssignmentPlanner.planRules(previous, load, cacheBytes, copyShare);
    retainServingRules(previous);
    balanceRangeSlots(load);
    forwardedCounts.clear();
    return hotRates.stream()
        .filter(rate ->
            !assignment
                .target()
                .getRule(rate.segment())
                .equals(previous.target().getRule(rate.segment())))
        .toList();
  }
}
