package io.roost.cache;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.DirectoryLoader;
import io.roost.cache.load.PageLoader;
import io.roost.cache.load.Prefetcher;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.EvictionQueue;
import io.roost.cache.policy.PageRanker;
import io.roost.cache.policy.Popularity;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Creates, opens, rates, retires and removes the records of versions. Confined to the cache thread.
 */
final class VersionLifecycle {
  /** Maintenance keeps the tables between these shares of their budget, leaving room for more. */
  static final double TRIMMED_BUDGET_SHARE = 0.92;

  private static final double MAX_UNTRIMMED_BUDGET_SHARE = 0.95;

  /**
   * Readers may serve a replaced version for 2 s. Probes in the next second show that it is pinned.
   */
  private static final int RETIREMENT_TICKS = 3 * CacheClock.TICKS_PER_SECOND;

  /** An empty key range starts at 0 and ends here. */
  private static final int NO_KEY = -1;

  private record Retirement(CachedVersion version, int tick) {}

  final Prefetcher prefetcher;
  final VersionSwitches switches;
  private final Queue<Retirement> retirements = new ArrayDeque<>();
  private final CacheClock clock;
  private final VersionIndex index;
  private final Popularity popularity;
  private final PageRanker ranker;
  private final EvictionQueue queue;
  private final DirectoryLoader directoryLoader;

  /** The highest hit rate among the versions that the metadata budget removed last. */
  private double trimmedHitRate;

  VersionLifecycle(
      CacheClock clock,
      VersionIndex index,
      Popularity popularity,
      PageRanker ranker,
      EvictionQueue queue,
      PageLoader pageLoader,
      DirectoryLoader directoryLoader) {
    this.clock = clock;
    this.index = index;
    this.popularity = popularity;
    this.ranker = ranker;
    this.queue = queue;
    this.directoryLoader = directoryLoader;
    switches = new VersionSwitches(clock, index, this::rateVersion);
    prefetcher =
        new Prefetcher(
            index,
            ranker,
            queue,
            pageLoader,
            cached -> openVersion(cached.version, 0, NO_KEY, Priority.PREFETCH, _ -> {}, _ -> {}));
  }

  /**
   * Returns whether the metadata budget has room for an unrequested version with {@code hitRate}.
   */
  boolean hasMetadataBudget(double hitRate) {
    return !index.isAboveBudgetShare(hitRate > 2 * trimmedHitRate ? 1 : TRIMMED_BUDGET_SHARE);
  }

  CachedVersion getOrAddVersion(SegmentVersion version) {
    CachedVersion cached = index.findVersion(version);
    if (cached == null) {
      CachedVersion newest = index.findNewest(version.segment());
      boolean isNewest = newest == null || newest.version.version() <= version.version();
      cached = index.addVersion(version);
      popularity.startHistory(cached, isNewest ? newest : null);
      if (newest != null) {
        markReplaced(isNewest ? newest : cached);
        switches.startSwitch(cached);
      }
    }
    return cached;
  }

  /** Makes the version's table list the pages in which this reader has a role. */
  void addRolePages(SegmentVersion version, PageDirectory directory) {
    var _ = addDirectory(version, directory, 0, NO_KEY);
  }

  /** Returns the version's record, with a table that covers {@code firstKey..lastKey}. */
  CachedVersion addDirectory(
      SegmentVersion version, PageDirectory directory, int firstKey, int lastKey) {
    CachedVersion cached = getOrAddVersion(version);
    boolean isFirstTable = !cached.table.hasDirectory();
    if (isFirstTable || lastKey == NO_KEY || !cached.table.coversKeys(firstKey, lastKey)) {
      CachedVersion older = cached.findNewestOpened();
      index.extendTable(cached, directory, firstKey, lastKey);
      if (isFirstTable && older != null) {
        popularity.inheritCounts(cached, older);
      }
      ranker.rateVersion(cached);
    }
    return cached;
  }

  /**
   * Reads the directory and makes the table cover {@code firstKey..lastKey}. Then it runs {@code
   * onIndexed}, offers the pages that came with the directory, and runs {@code onOpened}.
   */
  CompletableFuture<?> openVersion(
      SegmentVersion version,
      int firstKey,
      int lastKey,
      Priority priority,
      Consumer<CachedVersion> onIndexed,
      Consumer<CachedVersion> onOpened) {
    // One store read of a directory serves all readers, so the fleet's rate applies.
    CachedVersion newest = index.findNewest(version.segment());
    return directoryLoader.loadDirectory(
        version,
        priority,
        newest == null ? 0 : Math.max(newest.history.hitRate, newest.history.fleetRate),
        loaded -> {
          boolean isWhole = loaded.object() != null;
          CachedVersion cached =
              addDirectory(
                  version,
                  loaded.directory(),
                  isWhole ? 0 : firstKey,
                  isWhole ? PageTable.MAX_KEY : lastKey);
          if (!cached.table.coversKeys(0, PageTable.MAX_KEY)) {
            directoryLoader.retainDirectory(version, loaded.directory());
          }
          onIndexed.accept(cached);
          loaded.forEachIntactPage(
              (bytes, entry) -> ranker.offerPage(cached.table.getOrCreatePage(entry), bytes, 0));
          onOpened.accept(cached);
          prefetcher.considerVersion(cached);
          prefetcher.startReads();
          return cached;
        });
  }

  void rateVersion(CachedVersion cached) {
    if (!cached.isRemoved) {
      ranker.rateVersion(cached);
      prefetcher.considerVersion(cached);
    }
  }

  void markReplaced(CachedVersion cached) {
    if (!cached.isReplaced) {
      cached.isReplaced = true;
      retirements.add(new Retirement(cached, clock.getTick() + RETIREMENT_TICKS));
    }
  }

  /** Removes the replaced versions whose time is up, unless queries still name them. */
  void retireVersions() {
    long initialBytes = queue.getCachedBytes();
    while (!retirements.isEmpty() && retirements.element().tick <= clock.getTick()) {
      CachedVersion cached = retirements.remove().version;
      cached.isRetired = true;
      if (!cached.isAnnouncedPin
          && clock.getTick() - cached.lastProbeTick >= CacheClock.TICKS_PER_SECOND) {
        popularity.clearHistory(cached);
        removeVersion(cached);
        rateVersion(cached);
      }
    }
    long freedBytes = initialBytes - queue.getCachedBytes();
    if (switches.updateWeights() || freedBytes > queue.getCapacityBytes() / 100) {
      prefetcher.considerAllVersions();
    }
  }

  void enforceMetadataBudget() {
    if (index.isAboveBudgetShare(MAX_UNTRIMMED_BUDGET_SHARE)) {
      List<CachedVersion> versions = index.listVersions();
      versions.sort(Comparator.comparingDouble(CachedVersion::getRetentionValue));
      trimmedHitRate = 0;
      for (int i = 0; i < versions.size() && index.isAboveBudgetShare(TRIMMED_BUDGET_SHARE); i++) {
        trimmedHitRate = Math.max(trimmedHitRate, versions.get(i).history.fleetRate);
        removeVersion(versions.get(i));
      }
      prefetcher.dropJobsOfRemovedVersions();
    }
  }

  /** Does nothing while a read is in flight. */
  void removeVersion(CachedVersion cached) {
    if (cached.pendingReadCount > 0 || cached.isRemoved) {
      return;
    }
    cached.table.forEachPage(page -> {
      if (page.isCached()) {
        queue.removePage(page);
      }
    });
    index.removeVersion(cached);
    directoryLoader.removeDirectory(cached.version);
  }
}
