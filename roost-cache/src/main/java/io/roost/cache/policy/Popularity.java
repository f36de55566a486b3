package io.roost.cache.policy;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.CacheSettings;
import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionHistory;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.SegmentRate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates each page's hits per second. Confined to the cache thread.
 *
 * <p>A page at the edge of the cache gets less than one hit in five minutes, so its own count says
 * almost nothing. The pages of a version therefore share one rate per weighted byte. It comes from
 * the planner, who sees the whole fleet's probes, unless the pooled local counts prove a higher
 * one. Only an outlier, a page whose count the others cannot explain, is rated by its own count.
 */
public final class Popularity {
  /** The time constant of the exponential decay of counts. */
  private static final float DECAY_SECONDS = 600;

  private static final float FLEET_RATE_TIMEOUT_SECONDS = 120;
  private static final float MIN_IDLE_SECONDS = 2;
  private static final float MIN_SIGNIFICANT_COUNT = 8;

  /** The exposure of a history that was cleared, which keeps its first hits from counting much. */
  private static final float CLEARED_EXPOSURE_SECONDS = 10;

  /** Poisson arrivals exceed this multiple of {@code longestGapTicks} about once in 10,000. */
  private static final int IDLE_GAP_RATIO = 5;

  /** A surge is rated by its first misses for this long. The planner needs about a second. */
  private static final float SURGE_SECONDS = 3;

  /** The count of a page outside the replica role decays in this time, and ends after it. */
  private static final float FALLBACK_SECONDS = 10;

  /** Jeffreys' prior for a Poisson rate. */
  private static final double PRIOR_COUNT = 0.5;

  /** Two probes, after some decay. */
  private static final double MIN_EVIDENCE_COUNT = 1.5;

  /** One probe justifies prefetching at most this many bytes. */
  private static final double MAX_BYTES_PER_PROBE = 8 << 20;

  /** Read-ahead alone serves a campaign whose pages would take more of the cache than this. */
  private static final double MAX_SEQUENTIAL_SHARE = 0.25;

  private final CacheClock clock;
  private final boolean usesKeyWeights;
  private final boolean detectsChanges;
  private final double maxSequentialBytes;
  private KeyDistribution keyWeights = KeyDistribution.UNIFORM;

  public Popularity(CacheSettings settings, CacheClock clock) {
    this.clock = clock;
    usesKeyWeights = settings.isEnabled(Feature.KEY_WEIGHTS);
    detectsChanges = settings.isEnabled(Feature.CHANGE_DETECTION);
    maxSequentialBytes = MAX_SEQUENTIAL_SHARE * settings.dataBytes();
  }

  /** Takes the planner's weights, unless they are nearly the same. */
  public void setKeyWeights(KeyDistribution weights) {
    keyWeights = usesKeyWeights && weights.differsFrom(keyWeights) ? weights : keyWeights;
  }

  public boolean hasOldKeyWeights(VersionHistory history) {
    return !history.keyWeights.equals(keyWeights);
  }

  private static double getWeight(CachedVersion version, int entry) {
    PageTable table = version.table;
    return getWeight(
        version.history, table.getFirstKey(entry), table.getLastKey(entry), table.getLength(entry));
  }

  /** Returns {@code length} times the mean share of the keys. */
  static double getWeight(VersionHistory history, int firstKey, int lastKey, int length) {
    return length * history.keyWeights.getShare(firstKey, lastKey) / (lastKey + 1 - firstKey);
  }

  /** Starts the history of a new record, from that of the version that it replaces if any. */
  public void startHistory(CachedVersion version, @Nullable CachedVersion replaced) {
    VersionHistory history = version.history;
    history.exposureSeconds = Math.min(DECAY_SECONDS, clock.getActiveSecondsSince(-1));
    history.estimateTick = clock.getActiveTick();
    history.lastHitTick = clock.getActiveTick() - 1;
    if (replaced != null) {
      history.hitRate = replaced.history.hitRate;
      history.fleetRate = replaced.history.fleetRate;
      history.fleetExposureSeconds = replaced.history.fleetExposureSeconds;
      history.fleetRateTick = replaced.history.fleetRateTick;
      history.batchReportCount = replaced.history.batchReportCount;
      history.batchReportTick = replaced.history.batchReportTick;
      history.sequentialEndTick = replaced.history.sequentialEndTick;
    }
  }

  /** Gives the pages of a new version the counts of the older version's pages that they overlap. */
  public void inheritCounts(CachedVersion version, CachedVersion older) {
    VersionHistory history = version.history;
    history.exposureSeconds = getExposure(older.history);
    history.estimateTick = clock.getActiveTick();
    history.lastHitTick = older.history.lastHitTick;
    history.longestGapTicks = older.history.longestGapTicks;
    PageTable table = version.table;
    older.table.forEachPage(page -> {
      int firstEntry = table.findEntry(page.firstKey);
      int lastEntry = table.findEntry(page.lastKey);
      float share = page.hitCount / (lastEntry - firstEntry + 1);
      for (int entry = firstEntry; entry <= lastEntry && share > 0; entry++) {
        int successorEntry = Math.max(0, Math.min(entry, table.getEntryCount() - 1));
        if (table.isPage(successorEntry)) {
          CachedPage successor = table.getOrCreatePage(successorEntry);
          successor.hitCount += share;
          successor.lastHitTick = Math.max(successor.lastHitTick, page.lastHitTick);
        }
      }
    });
  }

  /** Takes in the planner's rate, and returns whether the version needs a new estimate. */
  public boolean applyRate(CachedVersion version, SegmentRate rate) {
    VersionHistory history = version.history;
    // One read loads all of a small object, so it does not matter which of its pages are hot.
    float fleetRate =
        CachedVersion.isReadWhole(version.version) ? rate.probeRate() : rate.spreadRate();
    float exposure = getExposure(history);
    boolean hasStopped =
        detectsChanges
            && rate.exposureSeconds() < exposure
            && history.hitCount > 2 * rate.probeRate() * exposure + MIN_SIGNIFICANT_COUNT;
    if (hasStopped) {
      clearCounts(version);
    }
    history.fleetRateTick = clock.getActiveTick();
    if (!hasStopped
        && Math.abs(fleetRate - history.fleetRate) <= history.fleetRate / 8
        && rate.exposureSeconds() <= 1.5 * history.fleetExposureSeconds) {
      return false;
    }
    history.fleetRate = fleetRate;
    history.fleetExposureSeconds = rate.exposureSeconds();
    return true;
  }

  /**
   * Notes a request that missed. If such requests arrive at 8 times the estimated hit rate, it
   * restarts the history from the first of them and returns true.
   */
  public boolean detectSurge(CachedVersion version) {
    VersionHistory history = version.history;
    float expectedRate = Math.max(history.hitRate, getSurgeRate(history));
    if (history.surgeMissCount == 0
        || expectedRate * clock.getActiveSecondsSince(history.surgeStartTick)
            > 1 + history.surgeMissCount / 4f) {
      history.surgeMissCount = 0;
      history.surgeStartTick = clock.getActiveTick();
    }
    float seconds = clock.getActiveSecondsSince(history.surgeStartTick - 1);
    int missCount = ++history.surgeMissCount;
    if (!detectsChanges
        || missCount < MIN_SIGNIFICANT_COUNT * Math.max(1, expectedRate * seconds)) {
      return false;
    }
    float keptShare = seconds / Math.max(seconds, getExposure(history));
    version.table.forEachPage(page ->
        page.hitCount =
            page.lastHitTick < history.surgeStartTick
                ? 0
                : Math.min(page.hitCount, 1 + keptShare * page.hitCount));
    history.surgeMissCount = 0;
    history.surgeRate = missCount / seconds;
    history.remainingBurstCount += history.surgeRate;
    history.surgeEndTick =
        clock.getActiveTick() + (int) (SURGE_SECONDS * CacheClock.TICKS_PER_SECOND);
    history.exposureSeconds = seconds;
    history.estimateTick = clock.getActiveTick();
    return true;
  }

  /** Returns whether the last hit is more than 5 times {@code longestGapTicks} ago. */
  public boolean hasGoneIdle(VersionHistory history) {
    return detectsChanges
        && history.hitCount >= MIN_SIGNIFICANT_COUNT
        && clock.getActiveSecondsSince(history.lastHitTick) > MIN_IDLE_SECONDS
        && clock.getActiveTick() - history.lastHitTick > IDLE_GAP_RATIO * history.longestGapTicks;
  }

  /**
   * Returns the expected hits per second of a page or an omitted range, if this reader serves it.
   */
  double getHitRate(CachedVersion version, int entry) {
    VersionHistory history = version.history;
    PageTable table = version.table;
    float hitCount = table.getHitCount(entry);
    Role role = table.getRole(entry);
    double weight = getWeight(version, entry);
    double sharedRate = role == Role.NONE ? 0 : history.rateDensity * weight;
    if (hitCount == 0) {
      return sharedRate;
    } else if (role != Role.REPLICA) {
      return Math.max(sharedRate, (hitCount - 1) / (3 * FALLBACK_SECONDS));
    }
    return isOutlier(hitCount, history.backgroundDensity * weight)
        ? Math.max(sharedRate, (hitCount - 1) / getExposure(history))
        : sharedRate + history.outlierShare * Math.min(1, hitCount) / getExposure(history);
  }

  /**
   * Returns whether a standby page has had a second's worth of its replica's probes. Hedges and
   * retries are a few percent of those, and so stay below that in {@link #FALLBACK_SECONDS}.
   */
  static boolean hasReplicaTraffic(CachedVersion version, int entry) {
    return version.table.getHitCount(entry)
        > 1 + version.history.rateDensity * getWeight(version, entry);
  }

  /** Returns whether enough probes support the entry's rate to justify reading it. */
  boolean isPrefetchEligible(CachedVersion version, int entry) {
    PageTable table = version.table;
    return version.history.evidenceDensity * getWeight(version, entry) * MAX_BYTES_PER_PROBE
            >= table.getLength(entry)
        || isOutlier(version, entry);
  }

  boolean isOutlier(CachedVersion version, int entry) {
    float hitCount = version.table.getHitCount(entry);
    return hitCount >= MIN_EVIDENCE_COUNT
        && isOutlier(hitCount, version.history.backgroundDensity * getWeight(version, entry));
  }

  private static boolean isOutlier(float hitCount, double expectedCount) {
    return hitCount >= MIN_EVIDENCE_COUNT + 1.5 * expectedCount + 3 * Math.sqrt(expectedCount);
  }

  /** Ages the version's counts and derives its rates. */
  void updateEstimate(CachedVersion version) {
    VersionHistory history = version.history;
    if (hasGoneIdle(history)) {
      clearCounts(version);
    }
    if (clock.getActiveSecondsSince(history.fleetRateTick) > FLEET_RATE_TIMEOUT_SECONDS) {
      history.fleetRate = 0;
    }
    ageCounts(version);
    history.keyWeights = keyWeights;
    PageSum all = sumBackground(version, Double.POSITIVE_INFINITY);
    PageSum background = all;
    for (int previousCount = 0;
        background.probedPageCount != previousCount
            && background.hitCount >= MIN_EVIDENCE_COUNT; ) {
      previousCount = background.probedPageCount;
      background = sumBackground(version, background.getDensity());
    }
    history.backgroundDensity = (float) background.getDensity();
    history.outlierShare =
        (all.probedPageCount - background.probedPageCount) / (all.probedPageCount + 1f);
    history.rateDensity = 0;
    history.evidenceDensity = 0;

    boolean isReadAheadSufficient =
        clock.getActiveTick() < history.sequentialEndTick
            && all.length > maxSequentialBytes
            && background.hitCount < all.hitCount / 4;
    boolean usesFleetRate = history.fleetRate > 0 && !isReadAheadSufficient;
    ObjectDescriptor object = version.version.object();
    double objectWeight =
        getWeight(history, object.firstKey(), object.lastKey(), object.directoryOffset());
    if (usesFleetRate) {
      raiseEstimate(
          version,
          history.fleetRate / version.copyCount,
          history.fleetRate * history.fleetExposureSeconds,
          objectWeight);
    } else if (!version.table.hasDirectory()) {
      raiseEstimate(version, history.hitRate, MIN_EVIDENCE_COUNT, objectWeight);
    }
    if (!isReadAheadSufficient) {
      raiseEstimate(version, getSurgeRate(history), MIN_SIGNIFICANT_COUNT, all.weight);
    }
    if (all.hitCount > 0) {
      // Beside the planner's rate, the local count is reduced by two standard deviations.
      double count =
          background.hitCount + (usesFleetRate ? -2 * Math.sqrt(background.hitCount) : PRIOR_COUNT);
      boolean isEvidence =
          background.hitCount >= MIN_EVIDENCE_COUNT || CachedVersion.isReadWhole(version.version);
      raiseEstimate(
          version,
          count / history.exposureSeconds,
          isEvidence ? background.hitCount : 0,
          background.weight);
    }
  }

  /**
   * Raises the estimate to {@code rate}, which {@code probeCount} probes of {@code weight} show.
   */
  private static void raiseEstimate(
      CachedVersion version, double rate, double probeCount, double weight) {
    VersionHistory history = version.history;
    if (weight > 0 && rate > 0) {
      history.rateDensity = (float) Math.max(history.rateDensity, rate / weight);
      history.evidenceDensity = (float) Math.max(history.evidenceDensity, probeCount / weight);
    }
  }

  private record PageSum(double hitCount, double weight, long length, int probedPageCount) {
    double getDensity() {
      return hitCount == 0 ? 0 : hitCount / weight;
    }
  }

  /** Sums the pages in the replica role that are no outliers at {@code countDensity}. */
  private PageSum sumBackground(CachedVersion version, double countDensity) {
    PageTable table = version.table;
    double totalCount = 0;
    double totalWeight = 0;
    long totalLength = 0;
    int probedPageCount = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      if (table.isReplicaPage(entry)) {
        float hitCount = table.getHitCount(entry);
        double weight = getWeight(version, entry);
        if (hitCount == 0 || !isOutlier(hitCount, countDensity * weight)) {
          totalCount += hitCount;
          totalWeight += weight;
          totalLength += table.getLength(entry);
          probedPageCount += hitCount > 0 ? 1 : 0;
        }
      }
    }
    return new PageSum(totalCount, totalWeight, totalLength, probedPageCount);
  }

  /** Applies the decay, and clears the counts of pages whose probes have stopped. */
  private void ageCounts(CachedVersion version) {
    VersionHistory history = version.history;
    PageTable table = version.table;
    float seconds = clock.getActiveSecondsSince(history.estimateTick);
    float decay = (float) Math.exp(-seconds / DECAY_SECONDS);
    float fallbackDecay = (float) Math.exp(-seconds / FALLBACK_SECONDS);
    history.exposureSeconds = decay * getExposure(history);
    history.estimateTick = clock.getActiveTick();
    double totalCount = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      CachedPage page = table.getPage(entry);
      if (page != null && page.hitCount > 0) {
        boolean isReplica = table.getRole(entry) == Role.REPLICA;
        page.hitCount *= isReplica ? decay : fallbackDecay;
        boolean hasStopped =
            isReplica
                ? isBehindCampaign(history, page)
                : clock.getActiveSecondsSince(page.lastHitTick) > FALLBACK_SECONDS;
        if (hasStopped || page.hitCount < CachedPage.MIN_HIT_COUNT) {
          page.hitCount = 0;
        }
        totalCount += page.hitCount;
      }
    }
    history.hitCount = (float) totalCount;
    history.estimatedHitCount = history.hitCount;
  }

  /** Returns whether 8 expected hits of the page have not come while its version had others. */
  private boolean isBehindCampaign(VersionHistory history, CachedPage page) {
    float idleSeconds =
        (float) (history.lastHitTick - page.lastHitTick) / CacheClock.TICKS_PER_SECOND;
    return detectsChanges
        && idleSeconds > MIN_IDLE_SECONDS
        && page.hitCount * Math.min(1, idleSeconds / history.exposureSeconds)
            > MIN_SIGNIFICANT_COUNT;
  }

  public void clearHistory(CachedVersion version) {
    clearCounts(version);
    version.history.fleetRate = 0;
    version.history.hitRate = 0;
  }

  private void clearCounts(CachedVersion version) {
    VersionHistory history = version.history;
    version.table.forEachPage(page -> page.hitCount = 0);
    history.hitCount = 0;
    history.surgeRate = 0;
    history.exposureSeconds = CLEARED_EXPOSURE_SECONDS;
    history.estimateTick = clock.getActiveTick();
  }

  float getSurgeRate(VersionHistory history) {
    return clock.getActiveTick() < history.surgeEndTick ? history.surgeRate : 0;
  }

  private float getExposure(VersionHistory history) {
    return history.exposureSeconds + clock.getActiveSecondsSince(history.estimateTick);
  }
}
