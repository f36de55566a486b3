package io.roost.cache.policy;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.cache.CacheSettings;
import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionIndex;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.lang.foreign.MemorySegment;

/**
 * Turns {@link Popularity} estimates into ranks for eviction and prefetch. Confined to the cache
 * thread.
 */
public final class PageRanker {
  private static final int MAX_RATING_INTERVAL_TICKS = 90 * CacheClock.TICKS_PER_SECOND;

  public final Announcements announcements;
  private final CacheSettings settings;
  private final CacheClock clock;
  private final VersionIndex index;
  private final Popularity popularity;
  private final EvictionQueue queue;
  private final boolean prefetchesPopularPages;

  public PageRanker(
      CacheSettings settings,
      CacheClock clock,
      VersionIndex index,
      Popularity popularity,
      EvictionQueue queue) {
    this.settings = settings;
    this.clock = clock;
    this.index = index;
    this.popularity = popularity;
    this.queue = queue;
    announcements = new Announcements(clock, queue);
    prefetchesPopularPages = settings.isEnabled(Feature.PREFETCH);
  }

  /** Caches a verified page if it is worth more than the pages that it would displace. */
  public void offerPage(CachedPage page, MemorySegment source, long offset) {
    CachedVersion version = page.version;
    if (!page.isCached() && !version.isRemoved) {
      int entry = version.table.findEntry(page.firstKey);
      page.setCachedLength(
          getCachedLength(version.table, entry, Page.getChunkCount(source, offset)));
      queue.offerPage(page, getRank(version, entry), isStandbyCopy(page, entry), source, offset);
      version.cachedHitRate += page.isCached() ? (float) getHitRate(version, entry) : 0;
      version.table.removePageIfUnused(entry);
      index.updateHeapBytes(version);
    }
  }

  /** Estimates the version again, and sets the ranks of its pages and its prefetch ranks. */
  public void rateVersion(CachedVersion version) {
    popularity.updateEstimate(version);
    announcements.updateVersion(
        version,
        entry -> popularity.getHitRate(version, entry),
        entry -> estimateCachedLength(version, entry));
    version.setPrefetchRank(Role.REPLICA, 0);
    version.setPrefetchRank(Role.STANDBY, 0);
    PageTable table = version.table;
    double totalHitRate = 0;
    double cachedHitRate = 0;
    boolean isTransient = false;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      CachedPage page = table.getPage(entry);
      Role role = table.getRole(entry);
      boolean isFallback = role != Role.REPLICA && table.getHitCount(entry) > 0;
      isTransient |= isFallback;
      double hitRate = getHitRate(version, entry);
      totalHitRate += role == Role.REPLICA || isFallback ? hitRate : 0;
      if (page != null && page.isCached()) {
        cachedHitRate += hitRate;
        queue.updateRank(page, getRank(version, entry), isStandbyCopy(page, entry));
      } else if (role != Role.NONE) {
        version.raisePrefetchRank(role, getPrefetchRank(version, entry));
      }
      table.removePageIfUnused(entry);
    }
    version.history.hitRate = (float) totalHitRate;
    version.cachedHitRate = (float) cachedHitRate;
    // A rate changes by a third when its exposure grows by half.
    int intervalTicks = (int) (version.history.exposureSeconds / 2 * CacheClock.TICKS_PER_SECOND);
    version.nextRatingTick =
        clock.getTick() + (isTransient ? 0 : Math.min(intervalTicks, MAX_RATING_INTERVAL_TICKS));
    index.updateHeapBytes(version);
  }

  /**
   * Returns the rank of a page that may be prefetched, or else 0. For an omitted range it is the
   * rank of reading the directory, which in the replica role saves a miss its second request.
   */
  public int getPrefetchRank(CachedVersion version, int entry) {
    PageTable table = version.table;
    CachedPage page = table.getPage(entry);
    if (page != null && !table.needsRead(entry)) {
      return 0;
    } else if (page != null && page.pinCount > 0) {
      return EvictionQueue.MAX_RANK;
    } else if (!prefetchesPopularPages) {
      return 0;
    } else if (needsDirectoryOnly(version, entry)) {
      return EvictionQueue.getRank(
          getHitRate(version, entry) / version.version.object().directoryLength());
    }
    return isPrefetchEligible(version, entry) ? getRank(version, entry) : 0;
  }

  /** Returns the estimated probes per second of an entry of the version's table. */
  public double getHitRate(CachedVersion version, int entry) {
    return Math.max(
        popularity.getHitRate(version, entry), Announcements.getHitRate(version, entry));
  }

  private boolean isPrefetchEligible(CachedVersion version, int entry) {
    return popularity.isPrefetchEligible(version, entry)
        || Announcements.getHitRate(version, entry) > 0;
  }

  /** Returns the hit rate of an uncached replica entry that prefetch loads at {@code minRank}. */
  public double getMissingHitRate(CachedVersion version, int entry, int minRank) {
    CachedPage page = version.table.getPage(entry);
    boolean isMissing =
        prefetchesPopularPages
            && version.table.getRole(entry) == Role.REPLICA
            && (page == null || !page.isCached())
            && isPrefetchEligible(version, entry)
            && getRank(version, entry) >= minRank;
    return isMissing ? getHitRate(version, entry) : 0;
  }

  /** Returns whether the entry is an omitted range whose directory entries are worth holding. */
  public static boolean needsDirectoryOnly(CachedVersion version, int entry) {
    return !version.table.isPage(entry)
        && version.table.getRole(entry) == Role.REPLICA
        && !CachedVersion.isReadWhole(version.version);
  }

  /** Applies a change of the page's pins. */
  void updatePage(CachedPage page) {
    PageTable table = page.version.table;
    int entry = table.findEntry(page.firstKey);
    if (page.isCached()) {
      queue.updateRank(page, getRank(page.version, entry), isStandbyCopy(page, entry));
    }
    table.removePageIfUnused(entry);
    index.updateHeapBytes(page.version);
  }

  /** A standby page that receives its replica's checks competes like any other. */
  private boolean isStandbyCopy(CachedPage page, int entry) {
    return page.version.table.getRole(entry) == Role.STANDBY
        && page.pinCount == 0
        && !Popularity.hasReplicaTraffic(page.version, entry);
  }

  private int getRank(CachedVersion version, int entry) {
    PageTable table = version.table;
    CachedPage page = table.getPage(entry);
    if (page != null && page.pinCount > 0) {
      return EvictionQueue.MAX_RANK;
    }
    return EvictionQueue.getRank(
        version.rankWeight * getHitRate(version, entry) / estimateCachedLength(version, entry));
  }

  private int estimateCachedLength(CachedVersion version, int entry) {
    PageTable table = version.table;
    CachedPage page = table.getPage(entry);
    if (page != null && page.getCachedLength() != 0) {
      return page.getCachedLength();
    }
    return table.isPage(entry)
        ? getCachedLength(table, entry, table.getKeySpan(entry))
        : estimateOmittedLength(version, entry);
  }

  private int getCachedLength(PageTable table, int entry, int chunkCount) {
    return settings.getCachedLength(
        table.getLength(entry), table.getCardinality(entry), table.getKeySpan(entry), chunkCount);
  }

  private int estimateOmittedLength(CachedVersion version, int entry) {
    return (int)
        Math.ceil(estimateCompression(version.version.object()) * version.table.getLength(entry));
  }

  /** Returns the rank of a page with these keys and no hits of its own. Any thread may call it. */
  int getSharedRank(CachedVersion version, int firstKey, int lastKey) {
    double weight = Popularity.getWeight(version.history, firstKey, lastKey, 1);
    return EvictionQueue.getRank(
        version.history.rateDensity * weight / estimateCompression(version.version.object()));
  }

  /**
   * Returns cached bytes per stored byte, if the object's ids are evenly spread over full pages.
   */
  double estimateCompression(ObjectDescriptor object) {
    int pageCount = Math.ceilDiv(object.length(), Page.MAX_LENGTH);
    int keySpan = Math.ceilDiv(object.lastKey() - object.firstKey() + 1, pageCount);
    int cardinality = Math.clamp(object.cardinality() / pageCount, 1, Integer.MAX_VALUE);
    double cachedBytes =
        (double) pageCount
            * settings.getCachedLength(object.length() / pageCount, cardinality, keySpan, keySpan);
    return cachedBytes / object.length();
  }
}
