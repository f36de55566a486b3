package io.roost.protocol.placement;

import java.util.Arrays;

/** The fleet's probes of the segments that are placed by range, by chunk key. Not thread-safe. */
public final class KeyLoad {
  private final float[] probeCounts = new float[1 << Short.SIZE];
  private int sampleCount;

  public void addSample(KeySample sample) {
    sample.keys().forEach(key -> probeCounts[key] += sample.probesPerKey());
    sampleCount += sample.keys().size();
  }

  public int getSampleCount() {
    return sampleCount;
  }

  /** Returns each range slot's share of the probes. All are 0 without a sample. */
  public double[] getSlotShares(PartitionScheme scheme) {
    double[] counts = new double[scheme.rangeCount()];
    for (int key = 0; key < probeCounts.length && sampleCount > 0; key++) {
      counts[scheme.getRangeIndex(key << Short.SIZE)] += probeCounts[key];
    }
    double totalCount = Math.max(1, Arrays.stream(counts).sum());
    return Arrays.stream(counts).map(count -> count / totalCount).toArray();
  }

  /** Returns the busiest member's probes over the mean, if each slot has {@code replicaCount}. */
  public double computeImbalance(Topology topology, int replicaCount) {
    return computeLastingImbalance(topology, replicaCount, this);
  }

  /**
   * As {@link #computeImbalance}, for the load that each slot also has in {@code other}. The rest,
   * such as that of a campaign in id order, counts as evenly spread.
   */
  public double computeLastingImbalance(Topology topology, int replicaCount, KeyLoad other) {
    double[] slotShares = getSlotShares(topology.getScheme());
    double[] otherShares = other.getSlotShares(topology.getScheme());
    double[] shares = new double[topology.getMemberCount()];
    int columnCount = Math.min(replicaCount, topology.getRangeReplicaCount());
    for (int row = 0; row < slotShares.length; row++) {
      for (int column = 0; column < columnCount; column++) {
        shares[topology.getRangeRow(row)[column]] +=
            Math.min(slotShares[row], otherShares[row]) / columnCount;
      }
    }
    return Arrays.stream(shares).max().orElse(0) * shares.length + 1 - Arrays.stream(shares).sum();
  }
}
