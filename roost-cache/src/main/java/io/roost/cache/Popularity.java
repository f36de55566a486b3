package io.roost.cache;

import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.Partitioning;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Estimates each page's hits per byte. Confined to the cache thread, except for {@link #tick}.
 *
 * <p>A page at the edge of the cache gets less than one hit in five minutes, so its own count says
 * almost nothing. The pages of a version therefore pool their counts into one background rate per
 * stored byte. Only an outlier, a page whose count that rate cannot explain, is rated by its own
 * count. That covers hot ids and narrow id ranges.
 *
 * <p>A rate is a count over an exposure: the ticks since both the version's history began and this
 * reader began to serve the page's slot. History is halved once it is long and rich enough, and
 * restarted when traffic stops or surges, as it does at the end and the start of a campaign.
 */
final class Popularity {
  static final int TICKS_PER_SECOND = 10;

  private static final int NOT_OBSERVED = Integer.MIN_VALUE;
  private static final int MIN_HALVING_TICKS = 300 * TICKS_PER_SECOND;
  private static final int MAX_HALVING_TICKS = 3600 * TICKS_PER_SECOND;
  private static final int MIN_HALVING_COUNT = 32;

  /** The exposure that a handover is taken to represent. */
  private static final int HANDOVER_TICKS = 120 * TICKS_PER_SECOND;

  /** A page of another reader keeps its value this long after a hit. */
  private static final int FOREIGN_PAGE_TICKS = 10 * TICKS_PER_SECOND;

  /** Jeffreys' prior for a Poisson rate. */
  private static final double PRIOR_COUNT = 0.5;

  /** So many misses where the history predicts {@link #SURGE_EXPECTED_COUNT} hits are a surge. */
  private static final int SURGE_MISS_COUNT = 6;

  private static final double SURGE_EXPECTED_COUNT = 0.5;

  /** Advances only while probes arrive, so that an outage or a pause erases no history. */
  volatile int tick;

  private final int[] slotStartTicks = new int[Partitioning.SLOT_COUNT];

  /** The observed slots that another reader owns. */
  private final BitSet foreignSlots = new BitSet();

  private final CacheEnvironment environment;
  private final boolean detectsChanges;
  private final CacheSettings settings;

  Popularity(CacheSettings settings, CacheEnvironment environment) {
    this.environment = environment;
    detectsChanges = settings.isEnabled(Feature.CHANGE_DETECTION);
    this.settings = settings;
    Arrays.fill(slotStartTicks, NOT_OBSERVED);
  }

  void advanceTick() {
    int nextTick = tick + 1;
    tick = nextTick;
  }

  /** A version that is probed for the first time has had no hit for as long as history reaches. */
  void startHistory(CachedVersion version) {
    version.historyStartTick = tick - MAX_HALVING_TICKS / 2;
    version.lastHitTick = tick;
    version.estimateTick = tick - 1;
  }

  /** Starts observing newly owned slots and stops observing the others. */
  void updateOwnedSlots() {
    for (int slot = 0; slot < slotStartTicks.length; slot++) {
      if (environment.ownsSlot(slot)) {
        observeSlot(slot);
      } else {
        slotStartTicks[slot] = NOT_OBSERVED;
      }
    }
  }

  /** Notes that checks for {@code slot} arrive here, as they do when its owner is silent. */
  void observeSlot(int slot) {
    foreignSlots.set(slot, !environment.ownsSlot(slot));
    if (slotStartTicks[slot] == NOT_OBSERVED) {
      slotStartTicks[slot] = tick;
    }
  }

  /** Returns the ticks over which the page's count was collected, or 0 if it is not served here. */
  int getExposure(CachedVersion version, PageTable table, int entry) {
    int exposure = 0;
    for (int key = table.getFirstKey(entry);
        key <= table.getLastKey(entry) && exposure == 0;
        key = version.getPartitionEnd(key) + 1) {
      int slot = version.getSlot(key);
      int startTick = slotStartTicks[slot];
      exposure =
          startTick == NOT_OBSERVED
                  || (foreignSlots.get(slot) && !isRecentlyHit(version, table.getPage(entry)))
              ? 0
              : Math.min(tick - startTick, tick - version.historyStartTick) + 1;
    }
    return exposure;
  }

  /** An object that is read whole counts as one page. */
  private boolean isRecentlyHit(CachedVersion version, @Nullable CachedPage page) {
    HitHistory history = DirectoryLoader.isReadWhole(version.version) ? version : page;
    return history != null && tick - history.lastHitTick < FOREIGN_PAGE_TICKS;
  }

  /** Returns the page's expected hits per tick, as of the last {@link #updateEstimate}. */
  double getHitRate(CachedVersion version, PageTable table, int entry) {
    int exposure = getExposure(version, table, entry);
    if (exposure == 0) {
      return 0;
    }
    int hitCount = table.getHitCount(entry);
    return hitCount >= version.minOutlierCount
        ? (hitCount - 1.0) / exposure
        : version.backgroundRate * table.getLength(entry)
            + version.outlierShare * hitCount / exposure;
  }

  /** Returns the page's {@link EvictionQueue} rank. */
  int getRank(CachedVersion version, PageTable table, int entry) {
    CachedPage page = table.getPage(entry);
    if (page != null && page.reservedUntilTick > tick) {
      return EvictionQueue.MAX_RANK;
    }
    int length =
        page != null && page.cachedLength != 0
            ? page.cachedLength
            : getCachedLength(table, entry, table.getKeySpan(entry));
    return EvictionQueue.getRank((float) (getHitRate(version, table, entry) / length));
  }

  int getCachedLength(PageTable table, int entry, int chunkCount) {
    return settings.getCachedLength(
        table.getLength(entry), table.getCardinality(entry), table.getKeySpan(entry), chunkCount);
  }

  /** Notes a miss that starts a store read, and restarts the history if such misses surge. */
  void detectSurge(CachedVersion version) {
    if (version.surgeMissCount++ == 0) {
      version.surgeStartTick = tick;
    } else if (version.surgeMissCount == SURGE_MISS_COUNT) {
      version.surgeMissCount = 0;
      if (detectsChanges
          && version.hitRate * (tick - version.surgeStartTick + 1) < SURGE_EXPECTED_COUNT) {
        version.historyStartTick = version.surgeStartTick;
        version.estimateTick = tick - 1;
      }
    }
  }

  /** Ages the version's history and derives its rates. */
  void updateEstimate(CachedVersion version) {
    version.estimateTick = tick;
    int historyTicks = tick - version.historyStartTick;
    if (version.isReplaced
        && version.historyStartTick < version.retirementTick
        && version.retirementTick <= tick) {
      clearHistory(version, tick);
    } else if (detectsChanges && version.hasGoneIdle(tick)) {
      clearHistory(version, version.lastHitTick);
      // One hit stays, so that the gap to the next burst is learnt and periodic traffic survives.
      version.hitCount = 1;
    } else if (historyTicks
        > (version.hitRate * historyTicks < MIN_HALVING_COUNT
            ? MAX_HALVING_TICKS
            : MIN_HALVING_TICKS)) {
      halveHistory(version);
    }
    // Starting from the lowest threshold finds the background even if half the pages are hot.
    version.minOutlierCount = 2;
    int previousThreshold;
    do {
      previousThreshold = version.minOutlierCount;
      fitBackground(version);
    } while (version.minOutlierCount > previousThreshold + previousThreshold / 8);
  }

  private void fitBackground(CachedVersion version) {
    PageTable table = version.table;
    double byteTicks = 0;
    double hitRate = 0;
    long totalCount = 0;
    long backgroundCount = 0;
    long backgroundBytes = 0;
    long maxByteTicks = 0;
    int outlierPageCount = 0;
    int probedPageCount = 0;
    int servedPageCount = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      int exposure = table.isPage(entry) ? getExposure(version, table, entry) : 0;
      CachedPage page = table.getPage(entry);
      if (page != null && (exposure == 0 || isBehindCampaign(version, page))) {
        page.hitCount = 0;
        page.reservedUntilTick = 0;
      }
      if (exposure == 0) {
        continue;
      }
      int hitCount = table.getHitCount(entry);
      totalCount += hitCount;
      hitRate += (double) hitCount / exposure;
      probedPageCount += hitCount > 0 ? 1 : 0;
      servedPageCount++;
      if (hitCount >= version.minOutlierCount) {
        outlierPageCount++;
      } else {
        long pageByteTicks = (long) exposure * table.getLength(entry);
        backgroundCount += hitCount;
        backgroundBytes += table.getLength(entry);
        byteTicks += pageByteTicks;
        maxByteTicks = Math.max(maxByteTicks, pageByteTicks);
      }
    }
    boolean isAbandoned = version.isReplaced && totalCount == 0;
    version.hitRate = (float) hitRate;
    version.backgroundRate =
        byteTicks == 0 || isAbandoned ? 0 : (float) ((backgroundCount + PRIOR_COUNT) / byteTicks);
    version.outlierShare = outlierPageCount / (probedPageCount + 1f);
    version.isWorthFilling = backgroundCount >= 2 + backgroundBytes / RangeFetcher.MAX_LENGTH;
    // If most pages exceed the threshold, they are the background.
    double expectedCount =
        outlierPageCount > 0.75 * servedPageCount
            ? (double) totalCount / servedPageCount
            : backgroundCount / Math.max(byteTicks, 1) * maxByteTicks;
    version.minOutlierCount = (int) Math.ceil(expectedCount + 3 * Math.sqrt(expectedCount) + 1.5);
  }

  /** A page that went idle while other pages of its version are still probed. */
  private boolean isBehindCampaign(CachedVersion version, CachedPage page) {
    return detectsChanges && page.hasGoneIdle(version.lastHitTick);
  }

  private static void clearHistory(CachedVersion version, int startTick) {
    version.historyStartTick = startTick;
    version.hitCount = 0;
    version.table.forEachPage(page -> page.hitCount = 0);
  }

  private void halveHistory(CachedVersion version) {
    PageTable table = version.table;
    int keptTicks = (tick - version.historyStartTick) / 2;
    double remainder = 0.5;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      CachedPage page = table.getPage(entry);
      if (page != null) {
        remainder +=
            page.hitCount * Math.min(1, (double) keptTicks / getExposure(version, table, entry));
        page.hitCount = (int) remainder;
        remainder -= (int) remainder;
      }
    }
    version.historyStartTick = tick - keptTicks;
  }

  /** Gives a new version the history of the version that it replaces, page by page. */
  void inheritHistory(CachedVersion version, CachedVersion replaced) {
    version.historyStartTick = replaced.historyStartTick;
    addHistory(version, replaced);
    PageTable table = version.table;
    replaced.table.forEachPage(page -> {
      int entry = table.findEntry((page.firstKey + page.lastKey) / 2);
      if (!table.isPage(entry)) {
        entry = Math.max(0, entry - 1);
      }
      if (table.isPage(entry) && (page.hitCount > 0 || page.reservedUntilTick > tick)) {
        CachedPage successor = table.getOrCreatePage(entry);
        addHistory(successor, page);
        successor.reservedUntilTick = page.reservedUntilTick;
      }
    });
  }

  private static void addHistory(HitHistory target, HitHistory source) {
    target.hitCount += source.hitCount;
    target.lastHitTick = Math.max(target.lastHitTick, source.lastHitTick);
    target.longestGapTicks = Math.max(target.longestGapTicks, source.longestGapTicks);
  }

  /** Raises the counts of adjacent pages to what their former owner's hit rate implies. */
  void importHistory(CachedVersion version, int firstEntry, int lastEntry, WarmHint hint) {
    observeSlot(hint.slot());
    slotStartTicks[hint.slot()] = Math.min(slotStartTicks[hint.slot()], tick - HANDOVER_TICKS);
    version.historyStartTick = Math.min(version.historyStartTick, tick - HANDOVER_TICKS);
    PageTable table = version.table;
    double hitsPerByteTick =
        Math.min(hint.hitRate(), 1e5)
            / TICKS_PER_SECOND
            / table.getRangeLength(firstEntry, lastEntry);
    double remainder = 0.5;
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      CachedPage page = table.getOrCreatePage(entry);
      remainder += hitsPerByteTick * table.getLength(entry) * getExposure(version, table, entry);
      page.hitCount = Math.max(page.hitCount, (int) remainder);
      page.lastHitTick = tick;
      page.longestGapTicks = HANDOVER_TICKS;
      remainder -= (int) remainder;
    }
  }
}
