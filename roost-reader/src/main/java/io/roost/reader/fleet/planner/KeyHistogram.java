package io.roost.reader.fleet.planner;

import static io.roost.protocol.placement.KeyDistribution.KEY_COUNT;

import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.KeySample;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Estimates a {@link KeyDistribution} from the samples of two consecutive periods. Not thread-safe.
 *
 * <p>An aligned interval is halved only where that raises the likelihood of the samples by a
 * penalty. So uniform traffic gives no noise, and the resolution follows the number of samples. An
 * interval gets only the share that it has in both periods, which omits campaigns in id order.
 */
final class KeyHistogram {
  /** In natural units of likelihood. Chance exceeds it in about one interval of 2,000. */
  private static final double MIN_PENALTY = 6;

  private static final int MAX_INTERVAL_COUNT = 2048;

  /** One period's probes as a binary heap: node n covers the keys of nodes 2n and 2n + 1. */
  private static final class Period {
    final float[] probeCounts = new float[2 * KEY_COUNT];
    double squaredWeightSum;

    /** Returns a node's probes in units of the typical sample, whose variance is their number. */
    double getCount(int node) {
      return probeCounts[node] * (double) probeCounts[1] / Math.max(1, squaredWeightSum);
    }

    double getLikelihood(int node) {
      double count = getCount(node);
      return count == 0 ? 0 : count * Math.log(count * Integer.highestOneBit(node));
    }

    /** Returns the share with two standard deviations added. */
    double getMaxShare(int node) {
      return (getCount(node) + 2 * Math.sqrt(getCount(node)) + 2) / getCount(1);
    }
  }

  private Period earlier = new Period();
  private Period later = new Period();

  void addSample(KeySample sample) {
    sample.keys().forEach(key -> later.probeCounts[KEY_COUNT + key] += sample.probesPerKey());
    later.squaredWeightSum += sample.keys().size() * Math.pow(sample.probesPerKey(), 2);
  }

  /** Returns whether the current period has a sample. */
  boolean hasSamples() {
    return later.squaredWeightSum > 0;
  }

  /** Ends the current period, and returns the estimate from it and the one before, if any. */
  KeyDistribution endPeriod() {
    for (int node = KEY_COUNT - 1; node > 0; node--) {
      later.probeCounts[node] = later.probeCounts[2 * node] + later.probeCounts[2 * node + 1];
    }
    var splitNodes = new BitSet();
    for (double penalty = MIN_PENALTY;
        penalty == MIN_PENALTY || splitNodes.cardinality() >= MAX_INTERVAL_COUNT;
        penalty *= 2) {
      var _ = chooseSplits(1, penalty, splitNodes);
    }
    int[] firstKeys = new int[MAX_INTERVAL_COUNT];
    float[] shares = new float[MAX_INTERVAL_COUNT];
    int count = 0;
    for (int key = 0, node; key < KEY_COUNT; key += KEY_COUNT / Integer.highestOneBit(node)) {
      node = 1;
      for (int bit = Short.SIZE - 1; splitNodes.get(node); bit--) {
        node = 2 * node + ((key >> bit) & 1);
      }
      firstKeys[count] = key;
      shares[count++] = (float) estimateShare(node);
    }
    Period reused = earlier;
    earlier = later;
    later = reused;
    Arrays.fill(later.probeCounts, 0);
    later.squaredWeightSum = 0;
    return new KeyDistribution(firstKeys, Arrays.copyOf(shares, count));
  }

  /** Marks the nodes to split at or below {@code node}, and returns its penalized likelihood. */
  private double chooseSplits(int node, double penalty, BitSet splitNodes) {
    double whole = earlier.getLikelihood(node) + later.getLikelihood(node);
    double halves =
        node >= KEY_COUNT || earlier.probeCounts[node] + later.probeCounts[node] == 0
            ? whole
            : chooseSplits(2 * node, penalty, splitNodes)
                + chooseSplits(2 * node + 1, penalty, splitNodes)
                - penalty;
    splitNodes.set(node, halves > whole);
    return Math.max(whole, halves);
  }

  private double estimateShare(int node) {
    double meanShare =
        (earlier.getCount(node) + later.getCount(node) + 0.5)
            / (earlier.getCount(1) + later.getCount(1) + 1);
    return Math.min(meanShare, Math.min(earlier.getMaxShare(node), later.getMaxShare(node)));
  }
}
