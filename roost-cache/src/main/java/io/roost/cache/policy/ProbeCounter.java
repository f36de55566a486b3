package io.roost.cache.policy;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.VersionHistory;
import io.roost.cache.index.VersionIndex;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.SegmentLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Adds probes to the hit counts and to the load report, leaving out those that predict no others:
 * the quick repeats of one id, and a burst far beyond the version's history, such as a single
 * batch. Traffic that continues is counted in full within seconds. Confined to the cache thread.
 */
public final class ProbeCounter {
  /** Repeats of an id count once in this time, until the page has {@link #MIN_HOT_COUNT} hits. */
  private static final float REPEAT_SECONDS = 2;

  private static final float MIN_HOT_COUNT = 4;

  /**
   * One tick counts at most this many probes of a version, plus half of its count so far and one
   * second of a surge's misses.
   */
  private static final float MIN_BURST_COUNT = 3;

  /** A page that has just become an outlier may be a campaign's, which will reach the others. */
  private static final float ARRIVAL_SECONDS = 2;

  /** A version is estimated again when its count has grown by this factor. */
  private static final float MAX_COUNT_GROWTH = 1.25f;

  /** Bounds the heap of a report that nobody collects. */
  private static final int MAX_REPORTED_SEGMENT_COUNT = 20_000;

  /** Batches are reported from the third report that has any in about this time. */
  private static final float BATCH_DECAY_SECONDS = 120;

  /** The same for the large batches of a version with steady traffic, which is cached anyway. */
  private static final float STEADY_BATCH_DECAY_SECONDS = 10;

  // Steady traffic has this many probes a second in the fleet, and no longer gap on this reader.
  private static final float MIN_STEADY_RATE = 25;
  private static final int MAX_STEADY_GAP_TICKS = 2 * CacheClock.TICKS_PER_SECOND;

  /** A probe in a batch takes about this share of the CPU time of one in a single check. */
  private static final float BATCH_PROBE_COST = 0.05f;

  private static final class Load {
    final VersionHistory history;
    long probeCount;
    long batchCount;
    double spreadCount;

    Load(VersionHistory history) {
      this.history = history;
    }
  }

  private final CacheClock clock;
  private final VersionIndex index;
  private final Popularity popularity;
  private final ReadAhead readAhead;
  private final LoadSampler sampler;
  private final SequencedSet<CachedVersion> outdatedVersions = new LinkedHashSet<>();
  private final KeySample.Sampler rangeKeys = new KeySample.Sampler();
  private final KeySample.Sampler pageKeys = new KeySample.Sampler();
  private Map<String, Load> loads = new HashMap<>();

  public ProbeCounter(
      CacheClock clock,
      VersionIndex index,
      Popularity popularity,
      ReadAhead readAhead,
      LoadSampler sampler) {
    this.sampler = sampler;
    this.clock = clock;
    this.index = index;
    this.popularity = popularity;
    this.readAhead = readAhead;
  }

  /** Counts the probes that {@link CachedPage#recordProbe} has collected. */
  public void countNewProbes(CachedPage page) {
    int probeCount = page.newProbeCount;
    int distinctCount = Math.min(page.newDistinctCount, probeCount);
    page.newProbeCount = 0;
    page.newDistinctCount = 0;
    if (probeCount <= 0 || distinctCount < 0) {
      return;
    }
    if (page.cardinality == 0) {
      reportLoad(page.version, probeCount, 0);
      sampleKey(page.version, page.lastId >>> 16, probeCount);
    } else {
      int key = Math.clamp(page.lastId >>> 16, page.firstKey, page.lastKey);
      countProbes(page.version, key, probeCount, distinctCount);
    }
  }

  /** Counts probes of the page that holds {@code key}. */
  public void countProbes(CachedVersion version, int key, int probeCount, int distinctCount) {
    reportLoad(version, probeCount, addHits(version, key, probeCount, distinctCount));
    sampleKey(version, key, probeCount);
    // Checks move to the newest version within seconds, even if others are published meanwhile.
    CachedVersion newest =
        version.isReplaced && !version.isRetired
            ? index.findNewest(version.version.segment())
            : null;
    CachedVersion successor = newest == null ? null : newest.findNewestOpened();
    if (successor != null && successor.version.version() > version.version.version()) {
      var _ = addHits(successor, key, probeCount, distinctCount);
    }
  }

  /** Reports probes that have been announced, which do not show that the version is in use. */
  public void reportAnnouncedLoad(CachedVersion version, int probeCount) {
    int lastProbeTick = version.lastProbeTick;
    addLoad(version, probeCount, probeCount);
    version.lastProbeTick = lastProbeTick;
  }

  /** Passes on the versions whose counts have outgrown their estimates. */
  public void drainOutdatedVersions(Consumer<CachedVersion> consumer) {
    while (!outdatedVersions.isEmpty()) {
      consumer.accept(outdatedVersions.removeFirst());
    }
  }

  /** Returns the probes since the last call. */
  public List<SegmentLoad> drainLoad() {
    List<SegmentLoad> result = new ArrayList<>(loads.size());
    loads.forEach((segment, load) -> result.add(summarizeLoad(segment, load)));
    loads = HashMap.newHashMap(result.size());
    return result;
  }

  /**
   * Counts a batch as one probe until more have followed, so that it moves no replica. Batches that
   * are within a second of steady traffic move none, and do not count as such predecessors.
   */
  private SegmentLoad summarizeLoad(String segment, Load load) {
    VersionHistory history = load.history;
    long batchCount = Math.min(load.batchCount, load.probeCount);
    history.batchShare = (float) batchCount / Math.max(1, load.probeCount);
    long probeCount = load.probeCount;
    boolean isSteady =
        history.fleetRate >= MIN_STEADY_RATE && history.longestGapTicks <= MAX_STEADY_GAP_TICKS;
    if (batchCount > (isSteady ? history.fleetRate : 0)) {
      float seconds = clock.getActiveSecondsSince(history.batchReportTick);
      float decaySeconds = isSteady ? STEADY_BATCH_DECAY_SECONDS : BATCH_DECAY_SECONDS;
      history.batchReportCount =
          history.batchReportCount * (float) Math.exp(-seconds / decaySeconds) + 1;
      history.batchReportTick = clock.getActiveTick();
      probeCount -= history.batchReportCount > 2 ? 0 : batchCount - 1;
    }
    int count = Math.clamp(probeCount, 0, Integer.MAX_VALUE);
    return new SegmentLoad(segment, count, (int) Math.min(count, Math.rint(load.spreadCount)));
  }

  /** Returns the keys that were probed since the last call. */
  public CacheSample drainSample(float marginalHitRate) {
    return new CacheSample(rangeKeys.drainSample(), pageKeys.drainSample(), marginalHitRate);
  }

  private void sampleKey(CachedVersion version, int key, int probeCount) {
    pageKeys.addProbes(key, 1);
    float cost = 1 - (1 - BATCH_PROBE_COST) * version.history.batchShare;
    rangeKeys.addProbes(key, version.isByRange ? cost * probeCount : 0);
  }

  /** Adds probes to the load report alone. */
  public void reportLoad(CachedVersion version, int probeCount, float spreadCount) {
    sampler.recordProbes(version.version.segment(), probeCount);
    addLoad(version, probeCount, spreadCount);
  }

  private void addLoad(CachedVersion version, int probeCount, float spreadCount) {
    version.lastProbeTick = clock.getTick();
    Load load = loads.get(version.version.segment());
    if (load == null && loads.size() < MAX_REPORTED_SEGMENT_COUNT) {
      load = new Load(version.history);
      loads.put(version.version.segment(), load);
    }
    if (load != null) {
      load.probeCount += probeCount;
      load.spreadCount += spreadCount;
      load.batchCount += version.newBatchProbeCount;
    }
    version.newBatchProbeCount = 0;
  }

  /** Returns the number of probes that predict probes of other pages. */
  private float addHits(CachedVersion version, int key, int probeCount, int distinctCount) {
    VersionHistory history = version.history;
    startTick(history);
    int entry = version.table.findEntry(key);
    if (!version.table.isPage(entry) || history.remainingBurstCount < 1) {
      return 0;
    }
    CachedPage page = version.table.getOrCreatePage(entry);
    boolean isNewAccess =
        page.hitCount == 0 || clock.getActiveSecondsSince(page.lastHitTick) >= REPEAT_SECONDS;
    float count =
        Math.min(
            history.remainingBurstCount,
            (float)
                (page.hitCount >= MIN_HOT_COUNT
                    ? probeCount
                    : Math.max(distinctCount, isNewAccess ? 1 : 0)));
    if (count == 0) {
      return 0;
    }
    if (distinctCount > 0 && version.table.getRole(entry) == Role.REPLICA) {
      readAhead.observeProbe(page, entry);
    }
    if (!popularity.isOutlier(version, entry)) {
      page.lastNormalTick = clock.getActiveTick();
    }
    page.hitCount += count;
    page.lastHitTick = clock.getActiveTick();
    history.hitCount += count;
    history.remainingBurstCount -= count;
    if (history.hitCount > MAX_COUNT_GROWTH * history.estimatedHitCount) {
      outdatedVersions.add(version);
    }
    return clock.getActiveSecondsSince(page.lastNormalTick) < ARRIVAL_SECONDS
        ? Math.min(count, (float) distinctCount)
        : 0;
  }

  private void startTick(VersionHistory history) {
    int gapTicks = clock.getActiveTick() - history.lastHitTick;
    if (gapTicks != 0) {
      history.longestGapTicks =
          Math.max(gapTicks, history.longestGapTicks - 1 - (history.longestGapTicks >> 4));
      history.lastHitTick = clock.getActiveTick();
      history.remainingBurstCount =
          MIN_BURST_COUNT + history.hitCount / 2 + popularity.getSurgeRate(history);
    }
  }
}
