package io.roost.cache;

import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.Prefetcher;
import io.roost.cache.policy.EvictionQueue;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.SegmentVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the planner's assignments and rates. Confined to the cache thread. */
final class FleetUpdates {
  /**
   * Roles are updated in tasks of about this many table entries, so that misses run between them.
   */
  private static final int ENTRIES_PER_TASK = 10_000;

  /** The cost of looking up a version's placement, in table entries. */
  private static final int VERSION_COST_ENTRIES = 50;

  /** A disk serves about this many times the misses that a reader's share of the store does. */
  private static final int DISK_READS_PER_STORE_READ = 50;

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
      // Most rates are too low for a full metadata budget, and the catalog lookup is their main
      // cost.
      boolean isUseful =
          usesRates
              && isValid(rate)
              && (index.findNewest(rate.segment()) != null
                  || versions.hasMetadataBudget(rate.probeRate()));
      SegmentVersion version = isUseful ? findLatestVersion.apply(rate.segment()) : null;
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

  /** The planner limits copies by the misses that they cause, and a disk makes those cheap. */
  CacheSample drainSample() {
    int discount = controller.disk.equals(LocalDisk.NONE) ? 1 : DISK_READS_PER_STORE_READ;
    return controller.counter.drainSample(controller.queue.getMarginalHitRate() / discount);
  }

  /** Measures {@code segment}, or all segments if it is null. */
  LoadProgress measureProgress(@Nullable String segment) {
    if (isUpdatingRoles) {
      return LoadProgress.UNKNOWN;
    }
    int minRank = versions.prefetcher.getMinRank(Role.REPLICA);
    double servedRate = 0;
    LocalAssignment assignment = index.getAssignment();
    // The rates cover only the versions in memory, and the disk holds the long tail.
    boolean isTakingOver =
        segment == null
            && assignment != null
            && controller.disk.isTakingOver(assignment.getAssignment());
    double incomingRate = isTakingOver ? Double.POSITIVE_INFINITY : 0;
    double shareHitRate = 0;
    for (CachedVersion cached :
        segment == null
            ? index.listVersions()
            : Stream.ofNullable(index.findNewest(segment)).toList()) {
      if (cached.isReplaced) {
        continue;
      }
      shareHitRate += cached.history.hitRate;
      SegmentRoles roles = index.findRoles(cached.version);
      for (int entry = 0; entry < cached.table.getEntryCount(); entry++) {
        double rate = controller.ranker.getMissingHitRate(cached, entry, minRank);
        if (rate == 0) {
          continue;
        }
        if (roles != null && !isServed(roles, cached.table, entry)) {
          // The present holder answers from memory, so a copy on this reader's disk is no match.
          incomingRate += rate;
        } else {
          boolean isOnDisk =
              controller.disk.holdsKeys(
                  cached.version, cached.table.getFirstKey(entry), cached.table.getLastKey(entry));
          servedRate += isOnDisk ? rate / DISK_READS_PER_STORE_READ : rate;
        }
      }
    }
    return new LoadProgress(servedRate, incomingRate, shareHitRate);
  }

  /** Returns whether this reader already serves each partition of the entry that it must hold. */
  private static boolean isServed(SegmentRoles roles, PageTable table, int entry) {
    for (int key = table.getFirstKey(entry);
        key <= table.getLastKey(entry);
        key = roles.getLastKey(key) + 1) {
      if (!roles.isServingReplica(key) && roles.getRole(key, key) == Role.REPLICA) {
        return false;
      }
    }
    return true;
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
        versions.rateVersion(cached);
      }
    }
    versions.prefetcher.startReads();
    isUpdatingRoles = !outdatedVersions.isEmpty();
    if (isUpdatingRoles) {
      cacheThread.execute(this::updateNextRoles);
    } else {
      controller.readAheadWindow.unpinNonReplicaPages();
    }
  }
}
