package io.roost.cache;

import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.Prefetcher;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.EvictionQueue;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.SegmentVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies the planner's assignments and rates. Confined to the cache thread. */
final class FleetUpdates {
  /**
   * Roles are updated in tasks of about this many table entries, so that misses run between them.
   */
  private static final int ENTRIES_PER_TASK = 10_000;

  /** The cost of looking up a version's placement, in table entries. */
  private static final int VERSION_COST_ENTRIES = 50;

  /** A new replica may fill from the former one for this long. */
  private static final int HANDOVER_TICKS = 5 * CacheClock.TICKS_PER_SECOND;

  private final CacheController controller;
  private final VersionIndex index;
  private final VersionLifecycle versions;
  private final Executor cacheThread;
  private final boolean usesRates;
  private final SequencedSet<CachedVersion> outdatedVersions = new LinkedHashSet<>();
  private boolean isUpdatingRoles;

  FleetUpdates(CacheSettings settings, CacheController controller, Executor cacheThread) {
    this.controller = controller;
    this.cacheThread = cacheThread;
    index = controller.index;
    versions = controller.versions;
    usesRates = settings.isEnabled(Feature.FLEET_RATES);
  }

  void setAssignment(LocalAssignment assignment) {
    controller.queue.setStandbyShare(assignment.getAssignment().standbyShare());
    outdatedVersions.addAll(index.setAssignment(assignment));
    if (!isUpdatingRoles && !outdatedVersions.isEmpty()) {

      updateNextRoles();
    }
  }

  void applyRates(
      List<SegmentRate> rates, Function<String, @Nullable SegmentVersion> findLatestVersion) {
    int minStandbyRank = versions.prefetcher.getMinRank(Role.STANDBY);
    for (SegmentRate rate : rates) {
      SegmentVersion version =
          usesRates && isValid(rate) ? findLatestVersion.apply(rate.segment()) : null;
      if (version != null
          && (index.findVersion(version) != null
              || shouldAddVersion(version, rate, minStandbyRank))) {
        CachedVersion cached = versions.getOrAddVersion(version);
        if (controller.popularity.applyRate(cached, rate)) {
          versions.rateVersion(cached);
        }
      }
    }
    versions.prefetcher.startReads();
  }

  LoadProgress measureProgress() {
    if (isUpdatingRoles) {
      return LoadProgress.UNKNOWN;
    }
    int minRank = versions.prefetcher.getMinRank(Role.REPLICA);
    double missingHitRate = 0;
    double shareHitRate = 0;
    for (CachedVersion cached : index.listVersions()) {
      if (!cached.isReplaced) {
        missingHitRate += controller.ranker.sumMissingHitRate(cached, minRank);
        shareHitRate += cached.history.hitRate;
      }
    }
    return new LoadProgress(missingHitRate, shareHitRate);
  }

  private static boolean isValid(SegmentRate rate) {
    return Float.isFinite(rate.probeRate() + rate.spreadRate() + rate.exposureSeconds());
  }

  private boolean shouldAddVersion(SegmentVersion version, SegmentRate rate, int minStandbyRank) {
    return switch (index.getRole(version)) {
      case REPLICA -> versions.hasMetadataBudget(rate.probeRate());
      case STANDBY ->
          versions.hasMetadataBudget(0)
              && EvictionQueue.getRank(
                      (double) Prefetcher.MAX_COMPRESSION_RATIO
                          * rate.probeRate()
                          / version.object().length())
                  >= minStandbyRank;
      case NONE -> false;
    };
  }

  private void updateNextRoles() {
    for (int entryCount = 0; entryCount < ENTRIES_PER_TASK && !outdatedVersions.isEmpty(); ) {
      CachedVersion cached = outdatedVersions.removeFirst();
      entryCount += VERSION_COST_ENTRIES + cached.table.getEntryCount();
      if (index.updateRoles(cached)) {
        cached.handoverEndTick = controller.clock.getTick() + HANDOVER_TICKS;
        versions.rateVersion(cached);
      }
    }
    versions.prefetcher.startReads();
    isUpdatingRoles = !outdatedVersions.isEmpty();
    if (isUpdatingRoles) {
      cacheThread.execute(this::updateNextRoles);
    }
  }
}
