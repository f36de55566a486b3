package io.roost.cache.policy;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Learns which id ranges are hot in all segments, as those of recently active users are. The weight
 * of a page is its stored length times the mean factor of its keys. A factor is 1 except where
 * several segments show at least four times the usual hits per byte, so uniform traffic adds no
 * noise. Confined to the cache thread.
 */
public final class KeyWeights {
  private static final int BUCKET_COUNT = 1024;
  private static final int MIN_ENTRY_COUNT = 8;
  private static final int MAX_SAMPLED_ENTRY_COUNT = 150_000;

  /** A version contributes at most this count, so that no single campaign makes a range hot. */
  private static final double MAX_VERSION_COUNT = 4;

  private static final double MIN_HOT_FACTOR = 4;
  private static final double MAX_FACTOR = 1000;

  private final double[] sampledCounts = new double[BUCKET_COUNT];

  /** The counts that the sampled versions would have at a factor of 1. */
  private final double[] expectedCounts = new double[BUCKET_COUNT];

  /** The sum of the factors of the buckets before each index, or null if all are 1. */
  private double @Nullable [] factorSums;

  private int keyShift;
  private int maxSampledKey;
  private int sampledEntryCount;

  double getWeight(PageTable table, int entry) {
    return factorSums == null
        ? table.getLength(entry)
        : getWeight(table.getFirstKey(entry), table.getLastKey(entry), table.getLength(entry));
  }

  double getWeight(int firstKey, int lastKey, int length) {
    return length * sumFactors(firstKey, lastKey + 1) / (lastKey + 1 - firstKey);
  }

  /** Adds the version's counts to the sample for the next {@link #updateFactors}. */
  public void sampleVersion(CachedVersion version) {
    PageTable table = version.table;
    if (version.history.hitCount == 0
        || table.getEntryCount() < MIN_ENTRY_COUNT
        || sampledEntryCount > MAX_SAMPLED_ENTRY_COUNT) {
      return;
    }
    sampledEntryCount += table.getEntryCount();
    maxSampledKey = Math.max(maxSampledKey, version.version.object().lastKey());
    double totalCount = 0;
    double totalWeight = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      if (table.isReplicaPage(entry)) {
        totalCount += table.getHitCount(entry);
        totalWeight += getWeight(table, entry);
      }
    }
    double usedCount = Math.min(totalCount, MAX_VERSION_COUNT);
    for (int entry = 0; entry < table.getEntryCount() && totalCount > 0; entry++) {
      if (table.isReplicaPage(entry)) {
        samplePage(
            table.getFirstKey(entry),
            table.getLastKey(entry) + 1,
            usedCount * table.getHitCount(entry) / totalCount,
            usedCount * table.getLength(entry) / totalWeight);
      }
    }
  }

  /**
   * Derives the factors from the sample and starts a new one. Returns whether any has changed much.
   */
  public boolean updateFactors() {
    int neededShift = Integer.SIZE - Integer.numberOfLeadingZeros(maxSampledKey / BUCKET_COUNT);
    double usualRatio = computeUsualRatio(computeUsualRatio(computeUsualRatio(MAX_FACTOR)));
    double[] sums = new double[BUCKET_COUNT + 1];
    boolean hasChanged = false;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      double factor =
          neededShift == keyShift && isHot(bucket, usualRatio)
              ? Math.min(MAX_FACTOR, sampledCounts[bucket] / expectedCounts[bucket] / usualRatio)
              : 1;
      double previousFactor = factorSums == null ? 1 : factorSums[bucket + 1] - factorSums[bucket];
      hasChanged |= Math.max(factor, previousFactor) > 2 * Math.min(factor, previousFactor);
      sums[bucket + 1] = sums[bucket] + factor;
    }
    if (hasChanged) {
      factorSums = sums[BUCKET_COUNT] == BUCKET_COUNT ? null : sums;
    }
    keyShift = neededShift;
    sampledEntryCount = 0;
    Arrays.fill(sampledCounts, 0);
    Arrays.fill(expectedCounts, 0);
    return hasChanged;
  }

  /** Divides a page's count among its buckets by their current factors, which sharpens them. */
  private void samplePage(int startKey, int endKey, double count, double expectedCount) {
    double countPerFactor = count / sumFactors(startKey, endKey);
    for (int key = startKey, nextKey;
        key < Math.min(endKey, BUCKET_COUNT << keyShift);
        key = nextKey) {
      int bucket = key >> keyShift;
      nextKey = Math.min(endKey, (bucket + 1) << keyShift);
      sampledCounts[bucket] += countPerFactor * sumFactors(key, nextKey);
      expectedCounts[bucket] += expectedCount * (nextKey - key) / (endKey - startKey);
    }
  }

  /** Returns sampled over expected counts in the buckets that are not hot at {@code usualRatio}. */
  private double computeUsualRatio(double usualRatio) {
    double sampledCount = 1;
    double expectedCount = 1;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (!isHot(bucket, usualRatio)) {
        sampledCount += sampledCounts[bucket];
        expectedCount += expectedCounts[bucket];
      }
    }
    return sampledCount / expectedCount;
  }

  private boolean isHot(int bucket, double usualRatio) {
    return sampledCounts[bucket]
        > MIN_HOT_FACTOR * usualRatio * expectedCounts[bucket] + 2 * MAX_VERSION_COUNT;
  }

  private double sumFactors(int startKey, int endKey) {
    return sumFactorsBelow(endKey) - sumFactorsBelow(startKey);
  }

  private double sumFactorsBelow(int key) {
    if (factorSums == null) {
      return key;
    }
    int bucket = Math.min(key >> keyShift, BUCKET_COUNT);
    double factor = bucket == BUCKET_COUNT ? 1 : factorSums[bucket + 1] - factorSums[bucket];
    return factorSums[bucket] * (1 << keyShift) + factor * (key - (bucket << keyShift));
  }
}
