package io.roost.bench.simulator;

import io.roost.bench.simulator.DemandReplay.Policy;
import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.TrafficModel;
import io.roost.cache.CacheSettings;
import io.roost.cache.CacheSettings.Feature;
import io.roost.simulation.cluster.ModelObject;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Compares Roost's cache policy with the lowest possible miss ratio and with other designs. */
public final class CacheSimulator {
  private final TrafficModel traffic;
  private final SimulationSettings settings;
  private final List<ModelObject> objects;

  public CacheSimulator(TrafficModel traffic, SimulationSettings settings) {
    this.traffic = traffic;
    this.settings = settings;
    objects = SegmentModels.createObjects(traffic.getDataset());
  }

  public double computeBound() {
    return computeBound(1);
  }

  /** Returns NaN for the workload {@code tenants}, whose rates have no model. */
  private double computeBound(double cacheShare) {
    if (!(traffic instanceof Traffic modelled)) {
      return Double.NaN;
    }
    return MissRatioBound.computeBound(
        modelled,
        objects,
        (long) (cacheShare * getFleetBytes()),
        settings.getWarmUpNanos(),
        settings.getEndNanos());
  }

  public ReplayStatistics simulateFleet(Set<Feature> disabledFeatures) {
    var cache =
        new CacheSettings(
            settings.cache().dataBytes(), settings.cache().metadataBytes(), disabledFeatures);
    return new ClusterReplay(traffic, objects, settings, cache).replayTraffic(1);
  }

  /** Simulates the designs in parallel and returns a table of their results. */
  public String createReport(boolean includesBaselines, boolean includesAblations) {
    Map<String, Supplier<ReplayStatistics>> designs = new LinkedHashMap<>();
    designs.put("Roost", () -> simulateFleet(Set.of()));
    for (Feature feature : includesAblations ? Feature.values() : new Feature[0]) {
      designs.put(
          "Roost without " + feature.name().toLowerCase(Locale.ROOT),
          () -> simulateFleet(Set.of(feature)));
    }
    if (includesBaselines) {
      designs.put(
          "LRU per reader",
          () ->
              new DemandReplay(
                      traffic, objects, settings, Policy.LRU, settings.cache().dataBytes(), false)
                  .replayTraffic(settings.readerCount()));
      for (Policy policy : Policy.values()) {
        for (boolean usesEliasFano : List.of(false, true)) {
          designs.put(
              "Partitioned " + policy + (usesEliasFano ? ", Elias-Fano" : ""),
              () ->
                  new DemandReplay(
                          traffic, objects, settings, policy, getFleetBytes(), usesEliasFano)
                      .replayTraffic(1));
        }
      }
    }
    double bound = computeBound();
    List<ReplayStatistics> results =
        List.copyOf(designs.values()).parallelStream().map(Supplier::get).toList();
    var report =
        new StringBuilder(
            "Data %.1f GiB, fleet cache %.2f GiB, lowest possible miss ratio %.3f%%%n%n"
                .formatted(
                    objects.stream().mapToLong(object -> object.descriptor.length()).sum() / 0x1p30,
                    getFleetBytes() / 0x1p30,
                    100 * bound));
    report.append(
        "%-34s %8s %9s %11s %13s %12s%n"
            .formatted("Design", "Misses", "x lowest", "Worst 10 s", "GETs / 1,000", "MB / 1,000"));
    int row = 0;
    for (String name : designs.keySet()) {
      ReplayStatistics statistics = results.get(row++);
      report.append(
          "%-34s %7.3f%% %9.2f %10.3f%% %13.2f %12.2f%n"
              .formatted(
                  name,
                  100 * statistics.getMissRatio(),
                  statistics.getMissRatio() / bound,
                  100 * Arrays.stream(statistics.getWindowMissRatios()).max().orElseThrow(),
                  1000 * statistics.getReadsPerCheck(),
                  statistics.getReadBytesPerCheck() / 1000));
    }
    return report
        .append(formatDetails(results.getFirst()))
        .append(results.getFirst().formatSideTraffic())
        .toString();
  }

  private String formatDetails(ReplayStatistics roost) {
    return """

    Lowest possible miss ratio in the cache that copies leave: %.3f%%
    Misses that need two serial reads %.1f%%, fill traffic %.1f MB/s a reader, index at most %.1f MiB
    %sMisses by kind of check, %%: %s
    Misses by 10 s, %%: %s
    Cache in use by 10 s, %%: %s
    Misses/s in roost top at the end: %.1f, or %.1f at half and %.1f at twice the memory
    """
        .formatted(
            100 * computeBound(1 - settings.copyShare()),
            100 * roost.getTwoReadShare(),
            roost.getFillBytesPerSecond() / 1e6,
            roost.getMaxMetadataBytes() / 0x1p20,
            roost.formatRouting(),
            Arrays.stream(CheckKind.values())
                .map(kind ->
                    "%s %.3f"
                        .formatted(
                            kind.name().toLowerCase(Locale.ROOT), 100 * roost.getMissRatio(kind)))
                .collect(Collectors.joining(", ")),
            formatPercentages("%.2f", roost.getWindowMissRatios()),
            formatPercentages("%.0f", roost.getWindowFillRatios()),
            roost.top.total().missRate(),
            roost.top.missRateAtHalfMemory(),
            roost.top.missRateAtDoubleMemory());
  }

  private static String formatPercentages(String format, double[] ratios) {
    return Arrays.stream(ratios)
        .mapToObj(ratio -> format.formatted(100 * ratio))
        .collect(Collectors.joining(" "));
  }

  private long getFleetBytes() {
    return settings.cache().dataBytes() * (settings.readerCount() - settings.killedReaderCount());
  }
}
