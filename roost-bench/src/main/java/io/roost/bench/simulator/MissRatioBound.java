package io.roost.bench.simulator;

import io.roost.bench.workload.Campaign;
import io.roost.bench.workload.CheckStream;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.Variant;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.CacheSettings;
import io.roost.simulation.cluster.IdealCache;
import io.roost.simulation.cluster.ModelObject;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The lowest possible miss ratio: that of one ideal cache which knows every page's true rate at
 * each instant, holds the pages with the most hits per byte in their smaller form, and loads them
 * in no time. Ordered campaigns, publishes and page directories cost it nothing.
 */
public final class MissRatioBound {
  private static final int INSTANT_COUNT = 8;

  private MissRatioBound() {}

  /** Returns the bound for a fleet with {@code cacheBytes} in all, averaged over the interval. */
  public static double computeBound(
      Traffic traffic, long cacheBytes, long fromNanos, long toNanos) {
    return computeBound(
        traffic, SegmentModels.createObjects(traffic.getDataset()), cacheBytes, fromNanos, toNanos);
  }

  static double computeBound(
      Traffic traffic, List<ModelObject> objects, long cacheBytes, long fromNanos, long toNanos) {
    return IntStream.range(0, INSTANT_COUNT)
        .parallel()
        .mapToDouble(i ->
            computeBoundAt(
                traffic,
                objects,
                cacheBytes,
                fromNanos + (toNanos - fromNanos) * (2 * i + 1) / (2 * INSTANT_COUNT)))
        .average()
        .orElseThrow();
  }

  private static double computeBoundAt(
      Traffic traffic, List<ModelObject> objects, long cacheBytes, long timeNanos) {
    Dataset dataset = traffic.getDataset();
    IdSpace ids = dataset.getSettings().idSpace();
    double[] uniformShares = traffic.getSegmentShares(timeNanos);
    double[] memberShares = new double[uniformShares.length];
    for (int i = Dataset.GLOBAL_COUNT; i < uniformShares.length; i++) {
      uniformShares[i] /= 2;
      memberShares[i] = uniformShares[i];
    }
    List<Campaign> campaigns = traffic.getCampaigns(timeNanos);
    double campaignShare = 1 - Arrays.stream(traffic.getSegmentShares(timeNanos)).sum();
    for (Campaign campaign : campaigns) {
      if (!campaign.ordered()) {
        double share = campaignShare / campaigns.size();
        double residentShare = share * dataset.getEuResidents().getCardinality() / ids.idCount();
        uniformShares[dataset.getEuResidents().getIndex()] += share;
        uniformShares[dataset.getOptedOut().getIndex()] += residentShare;
        memberShares[campaign.getAudience().getIndex()] += residentShare;
      }
    }

    Variant variant = traffic.getSettings().variant();
    CacheSettings settings = CacheSettings.of(cacheBytes, 0);
    var cache = new IdealCache();
    for (int i = 0; i < objects.size(); i++) {
      ModelObject object = objects.get(i);
      PageDirectory directory = object.directory;
      double cardinality = (double) object.descriptor.cardinality();
      long rank = 0;
      for (int page = 0; page < directory.getPageCount(); page++) {
        double firstId = directory.getFirstKey(page) * 65536.0 - ids.firstId();
        double endId = (directory.getLastKey(page) + 1) * 65536.0 - ids.firstId();
        long endRank = rank + directory.getCardinality(page);
        double share =
            uniformShares[i] * getShare(variant, firstId / ids.idCount(), endId / ids.idCount())
                + memberShares[i] * getShare(variant, rank / cardinality, endRank / cardinality);
        cache.addPage(share, object.getCachedLength(settings, page));
        rank = endRank;
      }
    }
    return cache.computeMissRate(cacheBytes);
  }

  /** Returns the share of a segment's checks between two fractions of its ids or members. */
  private static double getShare(Variant variant, double from, double to) {
    return Math.max(
        0, getShareBelow(variant, Math.min(to, 1)) - getShareBelow(variant, Math.max(from, 0)));
  }

  private static double getShareBelow(Variant variant, double fraction) {
    double narrowPart =
        Math.clamp(fraction - CheckStream.NARROW_START, 0, CheckStream.NARROW_WIDTH);
    return switch (variant) {
      case HOT_IDS ->
          (fraction
                  + Math.floor(fraction * CheckStream.HOT_ID_COUNT + 0.5)
                      / CheckStream.HOT_ID_COUNT)
              / 2;
      case NARROW_RANGE ->
          CheckStream.NARROW_SHARE * narrowPart / CheckStream.NARROW_WIDTH
              + (1 - CheckStream.NARROW_SHARE)
                  * (fraction - narrowPart)
                  / (1 - CheckStream.NARROW_WIDTH);
      default -> fraction;
    };
  }
}
