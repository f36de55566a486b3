package io.roost.reader.fleet;

import static io.roost.protocol.placement.Topology.NO_MEMBER;
import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;

import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The part of a {@link MemberStateMachine} that passes the planner's rates to the cache: changes as
 * they arrive, and all saved rates after each save and each change of the target. The cache then
 * loads the reader's share. That is all there is to joining, restarting and taking over.
 */
final class RateFeed {
  /** A version switch is deferred from this many probes a second in the whole fleet. */
  private static final float HOT_RATE = 2;

  private static final int MAX_CHANGE_COUNT = 8192;

  private record RateChange(SegmentRate rate, long receivedTick) {}

  /** What a pass over the saved rates is for. */
  private record Pass(long saveId, Topology target) {}

  private final StateMachine member;
  private final Set<String> hotSegments = ConcurrentHashMap.newKeySet();
  private final Set<String> savedHotSegments = new HashSet<>();

  /** The changes that the saved rates may lack, by segment. */
  private final Map<String, RateChange> changes = new HashMap<>();

  private Pass latestPass = new Pass(0, Topology.EMPTY);
  private Pass completedPass = latestPass;

  RateFeed(StateMachine member) {
    this.member = member;
  }

  /** Any thread may call it. */
  boolean isHot(String segment) {
    return hotSegments.contains(segment);
  }

  /**
   * Returns whether the cache has the rates of all that this reader holds in {@code target}. It
   * ignores those of other segments, and gains a segment only from a member that leaves.
   */
  boolean hasRatesFor(Topology target) {
    Topology rated = completedPass.target();
    return rated.equals(target)
        || (rated.findMemberIndex(member.self) != NO_MEMBER && target.extendsMembers(rated));
  }

  void acceptPlan(PlanMessage plan) {
    if (plan.saveId() != latestPass.saveId() || changes.size() > MAX_CHANGE_COUNT) {
      // A change that arrives shortly before a new save id may be newer than the saved rate.
      long minTick = member.tickCount - MESSAGE_TIMEOUT_TICKS;
      changes.values().removeIf(change -> change.receivedTick() < minTick);
    }
    for (SegmentRate rate : plan.rateChanges()) {
      changes.put(rate.segment(), new RateChange(rate, member.tickCount));
      if (rate.probeRate() >= HOT_RATE) {
        hotSegments.add(rate.segment());
      }
    }
    if (!plan.rateChanges().isEmpty()) {
      var _ = member.environment.dataPlane().applyRates(plan.rateChanges());
    }
    latestPass = new Pass(plan.saveId(), plan.assignment().target().topology());
    if (plan.saveId() != completedPass.saveId() || !hasRatesFor(latestPass.target())) {
      member.startTask("apply the saved rates", () -> runPass(latestPass));
    }
  }

  private CompletableFuture<Void> runPass(Pass pass) {
    return member
        .environment
        .store()
        .readSavedAssignment()
        .thenApply(saved -> {
          saved
              .map(SavedAssignment::keyWeights)
              .ifPresent(member.environment.dataPlane()::setKeyWeights);
          return saved.map(SavedAssignment::rateSlices).orElse(List.of()).iterator();
        })
        .thenComposeAsync(this::applySlices, this::scheduleSlice)
        .thenRunAsync(() -> completePass(pass), member.scheduler);
  }

  private CompletableFuture<Void> applySlices(Iterator<List<SegmentRate>> slices) {
    return slices.hasNext()
        ? member
            .environment
            .dataPlane()
            .applyRates(slices.next().stream().map(this::selectRate).toList())
            .thenComposeAsync(_ -> applySlices(slices), this::scheduleSlice)
        : CompletableFuture.allOf();
  }

  /** All readers get new rates at once, and a burst of work on each would delay checks. */
  private void scheduleSlice(Runnable task) {
    Scheduler scheduler = member.scheduler;
    scheduler.execute(
        () -> scheduler.schedule(hasRatesFor(latestPass.target()) ? TICK.toNanos() : 0, task));
  }

  private void completePass(Pass pass) {
    hotSegments.removeIf(
        segment -> !savedHotSegments.contains(segment) && !changes.containsKey(segment));
    savedHotSegments.clear();
    completedPass = pass;
  }

  private SegmentRate selectRate(SegmentRate saved) {
    if (saved.probeRate() >= HOT_RATE) {
      savedHotSegments.add(saved.segment());
      // A pass can take a minute, and clients force one reader's early switch on all others.
      hotSegments.add(saved.segment());
    }
    RateChange change = changes.get(saved.segment());
    return change == null ? saved : change.rate();
  }
}
