package io.roost.cache.policy;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.VersionIndex;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.wire.TopSegments;
import io.roost.protocol.wire.TopSegments.Load;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Samples the load of the last 30 to 60 s by segment, and estimates the misses of a smaller and a
 * larger cache. Thread-safe: it reads the cache's records without locking, which only blurs a
 * figure. journal/decisions/top.md has the model and its errors.
 *
 * <p>A larger cache would add the uncached pages of the highest ranks. Each miss is recorded with
 * the rank that its page had <i>before</i> it, so traffic that the policy cannot predict counts as
 * missing at any size.
 */
public final class LoadSampler {
  private static final int PERIOD_TICKS = 30 * CacheClock.TICKS_PER_SECOND;

  /** A page this many ranks above the lowest cached ones is missing for another cause than size. */
  private static final int MARGIN_RANK_COUNT = 8;

  private final ProbeSample probes = new ProbeSample();
  private final ProbeSample misses = new ProbeSample();
  private final ProbeSample remoteMisses = new ProbeSample();
  private final VersionIndex index;
  private final PageRanker ranker;
  private volatile int windowTicks;

  public LoadSampler(VersionIndex index, PageRanker ranker) {
    this.index = index;
    this.ranker = ranker;
  }

  /** Call it on the cache thread. */
  public void advanceTick(int tick) {
    if (tick % PERIOD_TICKS == 0) {
      List.of(probes, misses, remoteMisses).forEach(ProbeSample::startPeriod);
    }
    windowTicks = Math.min(tick, PERIOD_TICKS + tick % PERIOD_TICKS);
  }

  void recordProbes(String segment, int probeCount) {
    probes.addProbes(segment, 0, probeCount);
  }

  /** Records misses of memory, for which {@code id} is typical. */
  public void recordMisses(SegmentVersion version, int id, int missCount) {
    CachedVersion cached = index.findVersion(version);
    int rank = cached == null ? 0 : ranker.getSharedRank(cached, id >>> 16, id >>> 16);
    misses.addProbes(version.segment(), rank, missCount);
  }

  public void recordRemoteMisses(SegmentVersion version, int missCount) {
    remoteMisses.addProbes(version.segment(), 0, missCount);
  }

  /** Visits every page, so it must run neither on an event loop nor on the cache thread. */
  public TopSegments summarizeLoad(TopSegments.Order order, long capacityBytes) {
    double seconds = Math.max(1.0, windowTicks) / CacheClock.TICKS_PER_SECOND;
    var ranks = new RankHistogram();
    Map<String, Load> loads = new HashMap<>();
    probes.visitEntries(
        (name, _, count) -> loads.merge(name, new Load(name, count / seconds, 0, 0, 0), Load::add));
    remoteMisses.visitEntries(
        (name, _, count) -> loads.merge(name, new Load(name, 0, 0, count / seconds, 0), Load::add));
    misses.visitEntries((name, rank, count) -> {
      loads.merge(name, new Load(name, 0, count / seconds, 0, 0), Load::add);
      ranks.missRates[rank] += count / seconds;
    });
    Load total = loads.values().stream().reduce(new Load("", 0, 0, 0, 0), Load::add);

    var top = new TreeSet<>(order.createComparator());
    for (CachedVersion newest : index.getNewestVersions()) {
      var stored = new Load(newest.version.segment(), 0, 0, 0, addPages(newest, ranks));
      total = total.add(stored);
      Load sampled = loads.remove(stored.segment());
      top.add(sampled == null ? stored : stored.add(sampled));
      if (top.size() > TopSegments.MAX_LIMIT) {
        top.removeLast();
      }
    }
    top.addAll(loads.values());

    // Standby copies keep their share of any size, and save no miss while the fleet is healthy.
    LocalAssignment assignment = index.getAssignment();
    double standbyShare = assignment == null ? 0 : assignment.getAssignment().standbyShare();
    double usableBytes = capacityBytes - Math.min(ranks.standbyBytes, standbyShare * capacityBytes);
    return new TopSegments(
        1,
        0,
        total,
        Math.min(
            Math.max(total.checkRate(), total.missRate()),
            total.missRate() + ranks.sumLostHits(usableBytes / 2)),
        Math.max(0, total.missRate() - ranks.sumSavedMisses(usableBytes)),
        top.stream().limit(TopSegments.MAX_LIMIT).toList());
  }

  /** Adds the pages of a segment's versions to {@code ranks}, and returns their cached bytes. */
  private long addPages(CachedVersion newest, RankHistogram ranks) {
    long cachedBytes = 0;
    for (CachedVersion cached = newest; cached != null; cached = cached.older) {
      PageTable table = cached.table;
      for (int entry = 0; entry < table.getEntryCount(); entry++) {
        CachedPage page = table.getPage(entry);
        boolean isReplica = table.getRole(entry) == Role.REPLICA;
        if (page != null && page.isCached()) {
          cachedBytes += page.getCachedLength();
          ranks.cachedBytes[page.listIndex >> 1] += isReplica ? page.getCachedLength() : 0;
          ranks.standbyBytes += isReplica ? 0 : page.getCachedLength();
        } else if (isReplica && !cached.isReplaced) {
          int rank =
              ranker.getSharedRank(cached, table.getFirstKey(entry), table.getLastKey(entry));
          ranks.uncachedBytes[rank] +=
              table.getLength(entry) * ranker.estimateCompression(cached.version.object());
        }
      }
    }
    return cachedBytes;
  }

  /** The pages in the replica role and the misses, by rank. */
  private static final class RankHistogram {
    final double[] cachedBytes = new double[EvictionQueue.MAX_RANK + 1];
    final double[] uncachedBytes = new double[cachedBytes.length];
    final double[] missRates = new double[cachedBytes.length];
    double standbyBytes;

    /** Returns the expected hits per second of the pages beyond the best {@code keptBytes}. */
    double sumLostHits(double keptBytes) {
      double excessBytes = Arrays.stream(cachedBytes).sum() - keptBytes;
      double hitRate = 0;
      for (int rank = 0; rank < EvictionQueue.MAX_RANK && excessBytes > 0; rank++) {
        hitRate += Math.min(excessBytes, cachedBytes[rank]) * EvictionQueue.getHitRatePerByte(rank);
        excessBytes -= cachedBytes[rank];
      }
      return hitRate;
    }

    /** Returns the misses per second that a second cache of {@code capacityBytes} would answer. */
    double sumSavedMisses(double capacityBytes) {
      // The rank below which a tenth of the capacity lies, where free space has the lowest.
      int marginalRank = cachedBytes.length;
      for (double bytes = 0; marginalRank > 0 && bytes < 0.9 * capacityBytes; ) {
        bytes += cachedBytes[--marginalRank];
      }
      double freeBytes = capacityBytes;
      double missRate = 0;
      for (int rank = Math.min(marginalRank + MARGIN_RANK_COUNT, EvictionQueue.MAX_RANK);
          rank > 0 && freeBytes > 0;
          rank--) {
        missRate += missRates[rank] * Math.min(1, freeBytes / Math.max(1, uncachedBytes[rank]));
        freeBytes -= uncachedBytes[rank];
      }
      return missRate;
    }
  }
}
