package io.roost.simulation.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** The cluster's totals since the last {@link SimulatedCluster#takeCounters}. */
public final class ClusterCounters {
  public double checkCount;

  /** The checks that no reader accepted, or whose read was refused. */
  public double failedCount;

  /** When the latest of those started, on the virtual clock. It is not summed. */
  public long lastFailureNanos;

  /** The operands of checks that had to be loaded. */
  public double missCount;

  /** The misses that read the directory and then the page. */
  public double twoReadMissCount;

  /** The checks whose reader was no replica of an operand, even of one that was not needed. */
  public double forwardedCount;

  /** The checks that were not forwarded and stayed in their client's zone. */
  public double inZoneCount;

  /** The checks whose first operand's page has one replica and no standby copy. */
  public double singleCopyCount;

  public double storeReadCount;
  public double storeBytes;
  public double peerBytes;

  /** The requests from clients and peers, by machine index. */
  public final long[] requestCounts;

  /** The misses in partitions of which the reader is a replica, by machine index. */
  public final long[] replicaMissCounts;

  public ClusterCounters(int readerCount) {
    replicaMissCounts = new long[readerCount];
    requestCounts = new long[readerCount];
  }

  public static ClusterCounters sumCounters(List<ClusterCounters> parts) {
    var sum = new ClusterCounters(parts.getFirst().requestCounts.length);
    for (ClusterCounters part : parts) {
      sum.checkCount += part.checkCount;
      sum.failedCount += part.failedCount;
      sum.missCount += part.missCount;
      sum.twoReadMissCount += part.twoReadMissCount;
      sum.forwardedCount += part.forwardedCount;
      sum.inZoneCount += part.inZoneCount;
      sum.singleCopyCount += part.singleCopyCount;
      sum.storeReadCount += part.storeReadCount;
      sum.storeBytes += part.storeBytes;
      sum.peerBytes += part.peerBytes;
      Arrays.setAll(sum.requestCounts, i -> sum.requestCounts[i] + part.requestCounts[i]);
      Arrays.setAll(
          sum.replicaMissCounts, i -> sum.replicaMissCounts[i] + part.replicaMissCounts[i]);
    }
    return sum;
  }

  void recordFailure(double count, long startNanos) {
    failedCount += count;
    lastFailureNanos = Math.max(lastFailureNanos, startNanos);
  }

  public double dividePerCheck(double count) {
    return count / Math.max(1, checkCount);
  }

  /** Returns the busiest reader's requests over the mean. */
  public double getImbalance() {
    LongSummaryStatistics statistics = Arrays.stream(requestCounts).summaryStatistics();
    return statistics.getSum() == 0 ? 1 : statistics.getMax() / statistics.getAverage();
  }
}
