package io.roost.bench.simulator;

import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Where the simulated checks went after the warm-up. */
public final class RoutingStatistics {
  private final long[] checksByReader;
  private long forwardedCount;
  private long inZoneCount;
  private double singleCopyCount;

  RoutingStatistics(int readerCount) {
    checksByReader = new long[readerCount];
  }

  /** A check counts as forwarded if its reader lacks an operand, even one that is not needed. */
  void recordCheck(int reader, boolean isForwarded, boolean isInZone) {
    checksByReader[reader]++;
    forwardedCount += isForwarded ? 1 : 0;
    inZoneCount += isInZone && !isForwarded ? 1 : 0;
  }

  void recordSingleCopy(double weight) {
    singleCopyCount += weight;
  }

  /** Returns the share of checks whose first operand's page has one replica and no standby copy. */
  public double getSingleCopyShare() {
    return singleCopyCount / summarizeChecks().getSum();
  }

  public double getOneRoundTripShare() {
    return 1 - (double) forwardedCount / summarizeChecks().getSum();
  }

  public double getInZoneShare() {
    return (double) inZoneCount / summarizeChecks().getSum();
  }

  /** Returns the busiest reader's checks over the mean. */
  public double getImbalance() {
    return summarizeChecks().getMax() / summarizeChecks().getAverage();
  }

  String formatReport() {
    return "Checks with one round trip %.1f%%, inside their zone %.1f%%, on data with one copy %.1f%%, busiest reader over the mean %.2f%n"
        .formatted(
            100 * getOneRoundTripShare(),
            100 * getInZoneShare(),
            100 * getSingleCopyShare(),
            getImbalance());
  }

  private LongSummaryStatistics summarizeChecks() {
    return Arrays.stream(checksByReader).summaryStatistics();
  }
}
