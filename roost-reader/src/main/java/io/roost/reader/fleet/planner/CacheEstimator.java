package io.roost.reader.fleet.planner;

import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeyDistribution;
import java.util.DoubleSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Estimates which ids are hot in all segments, and what a byte of cache is worth. */
final class CacheEstimator {
  /** Copies may displace the pages that this share of the probes would hit. */
  private static final double MAX_DISPLACED_SHARE = 0.0003;

  private static final int MAX_PERIOD_SECONDS = 60;
  private static final double SMOOTHING_SECONDS = 20;

  private final KeyHistogram pageKeys = new KeyHistogram();
  private KeyDistribution keyWeights = KeyDistribution.UNIFORM;
  private DoubleSummaryStatistics newMarginalRates = new DoubleSummaryStatistics();
  private double marginalHitRate;
  private int elapsedSeconds;
  private int periodEndSecond = 1;

  void addSample(@Nullable CacheSample sample) {
    if (sample != null && sample.marginalHitRate() >= 0 && sample.marginalHitRate() <= 1) {
      pageKeys.addSample(sample.pageKeys());
      newMarginalRates.accept(sample.marginalHitRate());
    }
  }

  /** Continues from an earlier planner's weights, until it has a sample of some length. */
  void restoreKeyWeights(KeyDistribution weights) {
    keyWeights = weights;
    periodEndSecond = weights.equals(KeyDistribution.UNIFORM) ? 1 : MAX_PERIOD_SECONDS;
  }

  /** Call it once a second. The periods grow with the planner's age. */
  void endInterval() {
    if (pageKeys.hasSamples() && ++elapsedSeconds >= periodEndSecond) {
      keyWeights = pageKeys.endPeriod();
      periodEndSecond += Math.clamp(elapsedSeconds / 2, 1, MAX_PERIOD_SECONDS);
    }
    if (newMarginalRates.getCount() == 0) {
      return;
    }
    double newRate = newMarginalRates.getAverage();
    marginalHitRate += (newRate - marginalHitRate) / (marginalHitRate == 0 ? 1 : SMOOTHING_SECONDS);
    newMarginalRates = new DoubleSummaryStatistics();
  }

  KeyDistribution getKeyWeights() {
    return keyWeights;
  }

  /** Returns the bytes that copies may take, in a fleet with {@code probeRate} in all. */
  double getAffordableBytes(double probeRate) {
    return MAX_DISPLACED_SHARE * probeRate / Math.max(Double.MIN_NORMAL, marginalHitRate);
  }
}
