package io.roost.reader.fleet;

import static java.util.Objects.requireNonNull;

import io.roost.cache.SegmentCache;
import io.roost.protocol.Member;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the planner's rates to the cache, which then loads this reader's share of the target
 * placement. That is all there is to joining, restarting and taking over from another reader.
 */
final class Handover {
  /** A version switch is deferred from this many probes a second in the whole fleet. */
  private static final float HOT_RATE = 2;

  /** A change that arrives this shortly before a new save id may be newer than the saved rate. */
  private static final long SAVE_NANOS = 1_500_000_000;

  private static final long MAX_PAUSE_NANOS = 400_000_000;
  private static final int PAUSES_PER_SAVE = 40;
  private static final int MAX_CHANGE_COUNT = 8192;

  private record RateChange(SegmentRate rate, long receivedNanos) {}

  private final Member self;
  private final ObjectStore store;
  private final SegmentCache cache;
  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final Set<String> hotSegments = ConcurrentHashMap.newKeySet();

  /** The changes that the saved rates may lack, by segment. */
  private final Map<String, RateChange> changes = new ConcurrentHashMap<>();

  private volatile @Nullable PlanMessage latestPlan;
  private volatile long firstPlanNanos;
  private volatile long loadingTopologyId;
  private volatile long warmTopologyId;
  private volatile boolean hasLoadedShare;
  private long appliedSaveId;
  private long appliedNanos = System.nanoTime();

  Handover(
      Member self,
      ObjectStore store,
      SegmentCache cache,
      Function<String, @Nullable SegmentVersion> findLatestVersion) {
    this.self = self;
    this.store = store;
    this.cache = cache;
    this.findLatestVersion = findLatestVersion;
  }

  boolean isHot(String segment) {
    return hotSegments.contains(segment);
  }

  /**
   * Returns the last target topology whose share this reader has loaded, or 0. In a starting fleet,
   * where every miss goes to the store, that includes all urgent pages. Waits for the cache thread.
   */
  long pollWarmTopologyId() {
    PlanMessage plan = latestPlan;
    if (plan == null || !plan.isFleetStarting()) {
      return warmTopologyId;
    }
    long topologyId = shouldAwaitWholeShare(plan) ? warmTopologyId : loadingTopologyId;
    return cache.resumeUrgentPrefetch().join() ? 0 : topologyId;
  }

  /**
   * Returns whether this reader is still loading its first share. The planner's timeout counts from
   * the start of a handover, so it may admit a reader that has only just joined. Waits for the
   * cache thread.
   */
  boolean isLoadingFirstShare() {
    return (!hasLoadedShare && shouldAwaitWholeShare(requireNonNull(latestPlan)))
        || cache.resumeUrgentPrefetch().join();
  }

  /** A lone reader does not wait for rarely used pages: its misses cannot overload the store. */
  private boolean shouldAwaitWholeShare(PlanMessage plan) {
    return plan.assignment().target().topology().getMemberCount() > 1
        && System.nanoTime() - firstPlanNanos < Planner.WARM_TIMEOUT.toNanos();
  }

  /** Applies the plan's rate changes without blocking. The cache already has its assignment. */
  void acceptPlan(PlanMessage plan) {
    long nowNanos = System.nanoTime();
    PlanMessage previous = latestPlan;
    if (previous == null) {
      firstPlanNanos = nowNanos;
    }
    if (previous == null
        || previous.saveId() != plan.saveId()
        || changes.size() > MAX_CHANGE_COUNT) {
      changes.values().removeIf(change -> nowNanos - change.receivedNanos() > SAVE_NANOS);
    }
    for (SegmentRate rate : plan.rateChanges()) {
      changes.put(rate.segment(), new RateChange(rate, nowNanos));
      if (rate.probeRate() >= HOT_RATE) {
        hotSegments.add(rate.segment());
      }
    }
    if (!plan.rateChanges().isEmpty()) {
      var _ = cache.applyRates(plan.rateChanges(), findLatestVersion);
    }
    latestPlan = plan;
  }

  /** Applies all saved rates if they or the target topology are new. Blocks; for one thread. */
  void applySavedRates() {
    PlanMessage plan = latestPlan;
    if (plan == null) {
      return;
    }
    Topology target = plan.assignment().target().topology();
    long topologyId = target.getId();
    if (plan.saveId() == appliedSaveId && topologyId == loadingTopologyId) {
      return;
    }
    Set<String> savedHotSegments = new HashSet<>();
    // All readers get new rates at once, and a burst of work on each would delay checks.
    long pauseNanos =
        Math.min(MAX_PAUSE_NANOS, (System.nanoTime() - appliedNanos) / PAUSES_PER_SAVE);
    appliedNanos = System.nanoTime();
    var _ =
        SavedAssignment.read(
            store,
            rates -> {
              applySlice(rates, savedHotSegments);
              if (requireNonNull(latestPlan).assignment().target().topology().getId()
                  == loadingTopologyId) {
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseNanos + 1));
              }
            });
    hotSegments.addAll(savedHotSegments);
    hotSegments.removeIf(
        segment -> !savedHotSegments.contains(segment) && !changes.containsKey(segment));
    appliedSaveId = plan.saveId();
    if (topologyId != loadingTopologyId) {
      loadingTopologyId = topologyId;
      var _ =
          cache
              .awaitPrefetch()
              .thenRun(() -> {
                if (target.findMemberIndex(self) != Topology.NO_MEMBER) {
                  hasLoadedShare = true;
                }
                if (topologyId == loadingTopologyId) {
                  warmTopologyId = topologyId;
                }
              });
    }
  }

  private void applySlice(List<SegmentRate> rates, Set<String> savedHotSegments) {
    rates.stream()
        .filter(rate -> rate.probeRate() >= HOT_RATE)
        .forEach(rate -> savedHotSegments.add(rate.segment()));
    cache.applyRates(rates.stream().map(this::selectNewest).toList(), findLatestVersion).join();
  }

  private SegmentRate selectNewest(SegmentRate saved) {
    RateChange change = changes.get(saved.segment());
    return change == null ? saved : change.rate();
  }
}
