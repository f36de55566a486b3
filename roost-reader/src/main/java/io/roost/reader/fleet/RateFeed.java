package io.roost.reader.fleet;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import io.roost.protocol.Member;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link MemberStateMachine} that passes the planner's rates to the cache: changes as
 * they arrive, and all saved rates after each save and each change of the target. The cache then
 * loads the reader's share. That is all there is to joining, restarting and taking over.
 */
final class RateFeed {
  /** A version switch is deferred from this many probes a second in the whole fleet. */
  private static final float HOT_RATE = 2;

  /** A change that arrives this shortly before a new save id may be newer than the saved rate. */
  private static final Duration SAVE_DURATION = Duration.ofMillis(1500);

  private static final int MAX_CHANGE_COUNT = 8192;

  private record RateChange(SegmentRate rate, long receivedNanos) {}

  /** What a pass over the saved rates is for. */
  private record Pass(long saveId, Topology target) {}

  private final Member self;
  private final Set<String> hotSegments = ConcurrentHashMap.newKeySet();
  private final Set<String> savedHotSegments = new HashSet<>();

  /** The changes that the saved rates may lack, by segment. */
  private final Map<String, RateChange> changes = new HashMap<>();

  private Pass latestPass = new Pass(0, Topology.EMPTY);
  private Pass completedPass = latestPass;
  private @Nullable Pass runningPass;
  private Iterator<List<SegmentRate>> slices = Collections.emptyIterator();

  /** The running pass's action in flight. */
  private @Nullable Action pendingAction;

  RateFeed(Member self) {
    this.self = self;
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
        || (rated.findMemberIndex(self) != NO_MEMBER && target.extendsMembers(rated));
  }

  void acceptPlan(PlanMessage plan, Time now, List<Action> actions) {
    if (plan.saveId() != latestPass.saveId() || changes.size() > MAX_CHANGE_COUNT) {
      changes.values().removeIf(change -> now.hasElapsed(SAVE_DURATION, change.receivedNanos()));
    }
    for (SegmentRate rate : plan.rateChanges()) {
      changes.put(rate.segment(), new RateChange(rate, now.nanos()));
      if (rate.probeRate() >= HOT_RATE) {
        hotSegments.add(rate.segment());
      }
    }
    if (!plan.rateChanges().isEmpty()) {
      actions.add(new Action.ApplyRates(plan.rateChanges()));
    }
    latestPass = new Pass(plan.saveId(), plan.assignment().target().topology());
    if (runningPass == null
        && (plan.saveId() != completedPass.saveId() || !hasRatesFor(latestPass.target()))) {
      runningPass = latestPass;
      pendingAction = new Action.ReadSavedAssignment();
      actions.add(pendingAction);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A change and a slice can have equal rates.
  void handleEvent(Event event, List<Action> actions) {
    switch (event) {
      case Event.SavedAssignmentRead(Optional<SavedAssignment> saved) -> {
        slices = saved.map(SavedAssignment::rateSlices).orElse(List.of()).iterator();
        pendingAction = null;
      }
      case Event.Succeeded(Action action) when action == pendingAction -> pendingAction = null;
      case Event.Failed(Action action, _) when action == pendingAction -> {
        pendingAction = null;
        runningPass = null;
      }
      default -> {}
    }
    // All readers get new rates at once, and a burst of work on each would delay checks.
    boolean isDue = event instanceof Event.Tick || !hasRatesFor(latestPass.target());
    if (runningPass != null && pendingAction == null && isDue) {
      continuePass(runningPass, actions);
    }
  }

  private void continuePass(Pass pass, List<Action> actions) {
    // A slice that cannot be decoded ends the pass.
    runningPass = null;
    if (slices.hasNext()) {
      pendingAction = new Action.ApplyRates(slices.next().stream().map(this::selectRate).toList());
      actions.add(pendingAction);
      runningPass = pass;
      return;
    }
    slices = Collections.emptyIterator();
    hotSegments.addAll(savedHotSegments);
    hotSegments.removeIf(
        segment -> !savedHotSegments.contains(segment) && !changes.containsKey(segment));
    savedHotSegments.clear();
    completedPass = pass;
  }

  private SegmentRate selectRate(SegmentRate saved) {
    if (saved.probeRate() >= HOT_RATE) {
      savedHotSegments.add(saved.segment());
    }
    RateChange change = changes.get(saved.segment());
    return change == null ? saved : change.rate();
  }
}
