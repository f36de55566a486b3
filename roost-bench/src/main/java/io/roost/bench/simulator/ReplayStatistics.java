package io.roost.bench.simulator;

import io.roost.bench.driver.Scenario;
import io.roost.bench.report.Formats;
import io.roost.bench.workload.CheckKind;
import io.roost.cache.CacheStatistics;
import io.roost.protocol.wire.TopSegments;
import io.roost.simulation.cluster.ClusterCounters;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The counts of one simulated design after the warm-up. */
public final class ReplayStatistics {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A design without a cluster counts only its reads. */
  ClusterCounters counters;

  TopSegments top = TopSegments.UNREACHABLE;

  private final SimulationSettings settings;
  private final DoubleSummaryStatistics[] fillByWindow;
  private final long[] checksByWindow;
  private final double[] missesByWindow;
  private final double[] missesByKind = new double[CheckKind.values().length];
  private final Map<Scenario, DoubleSummaryStatistics> sideMissRatios = new LinkedHashMap<>();
  private long maxMetadataBytes;

  ReplayStatistics(SimulationSettings settings) {
    this.settings = settings;
    checksByWindow =
        new long
            [(int) Math.ceilDiv(settings.getEndNanos() - settings.getWarmUpNanos(), WINDOW_NANOS)];
    missesByWindow = new double[checksByWindow.length];
    fillByWindow = new DoubleSummaryStatistics[checksByWindow.length];
    Arrays.setAll(fillByWindow, _ -> new DoubleSummaryStatistics());
    counters = new ClusterCounters(settings.readerCount());
  }

  @SuppressWarnings("EnumOrdinal")
  void recordCheck(long timeNanos, CheckKind kind, double missCount) {
    if (timeNanos >= settings.getWarmUpNanos()) {
      int window = getWindow(timeNanos);
      checksByWindow[window]++;
      missesByWindow[window] += missCount;
      missesByKind[kind.ordinal()] += missCount;
    }
  }

  void recordRead(long timeNanos, int byteCount) {
    if (timeNanos >= settings.getWarmUpNanos()) {
      counters.storeReadCount++;
      counters.storeBytes += byteCount;
    }
  }

  String formatRouting() {
    return "Checks with one round trip %.1f%%, inside their zone %.1f%%, on data with one copy %.1f%%, failed %.3f%% (until second %.1f), busiest reader over the mean %.2f%n"
        .formatted(
            100 - 100 * getForwardedRatio(),
            100 * counters.dividePerCheck(counters.inZoneCount),
            100 * counters.dividePerCheck(counters.singleCopyCount),
            100 * counters.dividePerCheck(counters.failedCount),
            Math.max(
                    0,
                    counters.lastFailureNanos
                        - ClusterReplay.START_NANOS
                        - settings.getWarmUpNanos())
                / 1e9,
            counters.getImbalance());
  }

  void recordSideRequest(Scenario scenario, double missRatio) {
    sideMissRatios.computeIfAbsent(scenario, _ -> new DoubleSummaryStatistics()).accept(missRatio);
  }

  /** Returns a line for each scenario, with its own misses and those of the checks beside it. */
  String formatSideTraffic() {
    var lines = new StringBuilder();
    sideMissRatios.forEach((scenario, missRatios) -> {
      int firstWindow = Math.max(0, getWindow(TimeUnit.SECONDS.toNanos(scenario.startSecond())));
      long windowCount =
          Math.ceilDiv(TimeUnit.SECONDS.toNanos(scenario.durationSeconds()), WINDOW_NANOS);
      lines.append(
          "Side traffic %s: %.2f%% of its ids miss, and %.3f%% of the other checks%n"
              .formatted(
                  Formats.formatName(scenario.getSidePattern()),
                  100 * missRatios.getAverage(),
                  100
                      * Arrays.stream(getWindowMissRatios())
                          .skip(firstWindow)
                          .limit(windowCount)
                          .average()
                          .orElse(Double.NaN)));
    });
    return lines.toString();
  }

  void recordCache(long timeNanos, CacheStatistics cache) {
    maxMetadataBytes = Math.max(maxMetadataBytes, cache.metadataBytes());
    if (timeNanos >= settings.getWarmUpNanos()) {
      fillByWindow[getWindow(timeNanos)].accept(
          (double) cache.cachedBytes() / cache.capacityBytes());
    }
  }

  /** Returns the share of the probes that missed which read the directory and then the page. */
  public double getTwoReadShare() {
    return counters.twoReadMissCount / counters.missCount;
  }

  /** Returns the mean share of a cache that is in use, for every 10 s. */
  public double[] getWindowFillRatios() {
    return Arrays.stream(fillByWindow).mapToDouble(DoubleSummaryStatistics::getAverage).toArray();
  }

  /** Returns the share of the checks whose reader was no replica of some operand. */
  public double getForwardedRatio() {
    return counters.dividePerCheck(counters.forwardedCount);
  }

  public long getMaxMetadataBytes() {
    return maxMetadataBytes;
  }

  /** Returns the bytes that the mean reader loads from the store and from peers. */
  public double getFillBytesPerSecond() {
    return (counters.storeBytes + counters.peerBytes)
        / settings.readerCount()
        / settings.measuredSeconds();
  }

  /** Returns the share of checks that waited for the store. */
  public double getMissRatio() {
    return dividePerCheck(Arrays.stream(missesByWindow).sum());
  }

  /** Returns the part of {@link #getMissRatio} that checks of one kind contribute. */
  @SuppressWarnings("EnumOrdinal")
  public double getMissRatio(CheckKind kind) {
    return dividePerCheck(missesByKind[kind.ordinal()]);
  }

  /** Returns the miss ratio of every 10 s. */
  public double[] getWindowMissRatios() {
    return IntStream.range(0, checksByWindow.length)
        .mapToDouble(i -> missesByWindow[i] / checksByWindow[i])
        .toArray();
  }

  public double getReadsPerCheck() {
    return dividePerCheck(counters.storeReadCount);
  }

  public double getReadBytesPerCheck() {
    return dividePerCheck(counters.storeBytes);
  }

  private int getWindow(long timeNanos) {
    return (int) ((timeNanos - settings.getWarmUpNanos()) / WINDOW_NANOS);
  }

  private double dividePerCheck(double count) {
    return count / Arrays.stream(checksByWindow).sum();
  }
}
