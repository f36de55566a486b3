package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.bench.driver.Scenario;
import io.roost.bench.report.RunSettings;
import io.roost.bench.simulator.CacheSimulator;
import io.roost.bench.simulator.SimulationSettings;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.Workload;
import io.roost.cache.CacheSettings;
import io.roost.cli.options.Sizes;
import io.roost.protocol.Arguments;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.fleet.planner.AssignmentPlanner;
import io.roost.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Simulate the fleet's cache policy on a workload, in virtual time, and print miss ratios.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class BenchCacheCommand implements Runnable {
  @Option(
      names = "--cache",
      required = true,
      paramLabel = "SIZE",
      description = "Cache of each reader.")
  private String cacheSize = "";

  @Option(names = "--readers", paramLabel = "N", description = "Number of readers.")
  private @Nullable Integer readerCount;

  @Option(
      names = "--kill",
      paramLabel = "N",
      description = "Readers that die after the warm-up, zone by zone, without a handover.")
  private int killedReaderCount;

  @Option(
      names = "--sampled-readers",
      paramLabel = "N",
      description = "Readers whose caches stand for the fleet. Default: ${DEFAULT-VALUE}.")
  private int sampledReaderCount = 24;

  @Option(
      names = "--restart",
      description = "Kill all readers after the warm-up, and start them again.")
  private boolean restartsFleet;

  @Option(
      names = "--store-reads",
      paramLabel = "N",
      description = "GET/s of the store. Default: 20000 at full scale, otherwise 5500.")
  private @Nullable Integer storeReadRate;

  @Option(
      names = "--copy-share",
      paramLabel = "PERCENT",
      description = "Share of the cache that copies may take. Default: ${DEFAULT-VALUE}.")
  private int copyPercent = (int) Math.round(100 * AssignmentPlanner.DEFAULT_COPY_SHARE);

  @Option(names = "--baselines", description = "Also simulate LRU and W-TinyLFU caches.")
  private boolean includesBaselines;

  @Option(
      names = "--ablations",
      description = "Also simulate the policy without each of its parts.")
  private boolean includesAblations;

  @Mixin private BenchRunOptions run = new BenchRunOptions();

  @Override
  public void run() {
    RunSettings workload = run.createSettings(1);
    List<Scenario> scenarios = run.parseScenarios(workload);
    if (scenarios.stream().anyMatch(scenario -> scenario.kind() != Scenario.Kind.SIDE_TRAFFIC)) {
      throw Arguments.createError(
          "--scenario needs real readers, except for side-traffic: use 'roost bench'");
    }
    if (!scenarios.isEmpty() && workload.traffic().workload() == Workload.TENANTS) {
      throw Arguments.createError("--scenario side-traffic does not work with --workload tenants");
    }
    Scale scale = run.data.getScale();
    int readers = requireNonNullElse(readerCount, scale.getReaderCount());
    Arguments.checkRange("--readers", readers, 1, 10_000);
    Arguments.checkRange("--kill", killedReaderCount, 0, readers - 1L);
    Arguments.checkRange("--sampled-readers", sampledReaderCount, 1, 10_000);
    Arguments.checkRange("--copy-share", copyPercent, 0, 90);
    int readRate = requireNonNullElse(storeReadRate, scale == Scale.FULL ? 20_000 : 5_500);
    Arguments.checkRange("--store-reads", readRate, 1, Integer.MAX_VALUE);
    long cacheBytes = Sizes.parseSize("--cache", cacheSize);
    var settings =
        new SimulationSettings(
            readers,
            scale.getZoneCount(),
            sampledReaderCount,
            CacheSettings.of(cacheBytes, MemoryPlan.getCacheMetadataBytes(cacheBytes)),
            copyPercent / 100.0,
            readRate,
            workload.warmUpSeconds(),
            workload.measuredSeconds(),
            killedReaderCount,
            restartsFleet,
            scenarios);
    SimulatedCluster.disableLogging();
    System.out.print(
        new CacheSimulator(workload.createTrafficModel(), settings)
            .createReport(includesBaselines, includesAblations));
  }
}
