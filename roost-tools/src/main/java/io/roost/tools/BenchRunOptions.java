package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.bench.driver.Scenario;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.RunSettings.ClientKind;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.TrafficSettings;
import io.roost.bench.workload.Workload;
import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects a benchmark's data, traffic, duration and scenarios. */
final class BenchRunOptions {
  /** One thread sends this many without a backlog, on a core that is not shared. */
  private static final int CALLS_PER_SECOND_PER_DRIVER = 100_000;

  @Mixin BenchDataOptions data = new BenchDataOptions();

  @Option(
      names = "--workload",
      description =
          "send, flat, burst or tenants. Default: tenants if the data has any, otherwise send.")
  private @Nullable Workload requestedWorkload;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the traffic. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--offset",
      paramLabel = "SECONDS",
      description =
          "Continues the seed's traffic at this time, for readers that are still warm from an earlier run. Default: 0.")
  private int offsetSeconds;

  @Option(names = "--client", description = "java, or http to a random reader. Default: java.")
  private ClientKind client = ClientKind.JAVA;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Groups of readers and clients. Default: the scale's.")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--echo-duration",
      paramLabel = "SECONDS",
      description =
          "The measurement of the echo before the warm-up. Default: 10, or 2 at smoke scale.")
  private @Nullable Integer echoSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Traffic before the measurement. Default: 120, or 10 at smoke scale.")
  private @Nullable Integer warmUpSeconds;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The measured period. Default: 180, or 20 at smoke scale.")
  private @Nullable Integer measuredSeconds;

  @Option(names = "--rate", paramLabel = "N", description = "Checks per second, over all shards.")
  private @Nullable Double checksPerSecond;

  @Option(
      names = "--drivers",
      paramLabel = "N",
      description =
          "Threads of each shard that send checks, with clients of their own. Default: one for each 100,000 calls/s.")
  private @Nullable Integer driverCount;

  @Option(names = "--zipf", paramLabel = "EXPONENT", description = "Skew of segment popularity.")
  private @Nullable Double zipfExponent;

  @Option(names = "--campaigns", paramLabel = "N", description = "Campaigns that run at once.")
  private @Nullable Integer campaignCount;

  @Option(
      names = "--min-audience",
      paramLabel = "N",
      description = "Audiences have between N and 50 N members.")
  private @Nullable Long minAudienceCardinality;

  @Option(names = "--publishes-per-hour", paramLabel = "N", description = "Rate of publishes.")
  private @Nullable Integer publishesPerHour;

  @Option(names = "--counts-per-hour", paramLabel = "N", description = "Rate of counts.")
  private @Nullable Integer countsPerHour;

  @Option(
      names = "--scenario",
      paramLabel = "KIND[:READERS][@START][+SECONDS]",
      description =
          "republish, kill, pause, stall, restart, rolling-restart, updates, scans, cold-count, cold-counts, cold-campaigns, warmed-campaigns, replaced-campaigns, overload=PATTERN or side-traffic=PATTERN. READERS is a number, zone or all. START counts seconds from the start of the warm-up. Repeatable.")
  private List<String> scenarios = new ArrayList<>();

  RunSettings createSettings(int shardCount) {
    boolean smoke = data.getScale() == Scale.SMOKE;
    int warmUp = requireNonNullElse(warmUpSeconds, smoke ? 10 : 120);
    int measured = requireNonNullElse(measuredSeconds, smoke ? 20 : 180);
    DatasetSettings dataset = data.createSettings();
    boolean hasTenants = dataset.tenantCount() > 0;
    Workload workload =
        requireNonNullElse(requestedWorkload, hasTenants ? Workload.TENANTS : Workload.SEND);
    if (workload == Workload.TENANTS && !hasTenants) {
      throw Arguments.createError("--workload tenants needs --tenants N, or a peak scale");
    }
    TrafficSettings defaults =
        data.getScale().createTrafficSettings(seed, workload, data.getVariant());
    var traffic =
        new TrafficSettings(
            seed,
            workload,
            defaults.variant(),
            requireNonNullElse(checksPerSecond, defaults.checksPerSecond()),
            requireNonNullElse(zipfExponent, defaults.zipfExponent()),
            requireNonNullElse(campaignCount, defaults.campaignCount()),
            requireNonNullElse(
                minAudienceCardinality, data.shrinkSize(defaults.minAudienceCardinality())),
            requireNonNullElse(publishesPerHour, defaults.publishesPerHour()),
            requireNonNullElse(countsPerHour, defaults.countsPerHour()),
            /* burstStartSeconds= */ Math.max(0, warmUp + measured / 3),
            offsetSeconds);
    int zones = requireNonNullElse(zoneCount, data.getScale().getZoneCount());
    return new RunSettings(
        dataset,
        traffic,
        client,
        zones,
        requireNonNullElse(echoSeconds, smoke ? 2 : 10),
        warmUp,
        measured,
        shardCount,
        requireNonNullElse(driverCount, computeDriverCount(traffic, shardCount, zones)));
  }

  /** Several drivers are a multiple of the zones, so that every zone sends the same rate. */
  private static int computeDriverCount(TrafficSettings traffic, int shardCount, int zones) {
    int count =
        (int) Math.ceil(traffic.getPeakCallsPerSecond() / shardCount / CALLS_PER_SECOND_PER_DRIVER);
    return count == 1 ? 1 : Math.ceilDiv(count, Math.max(1, zones)) * zones;
  }

  List<Scenario> parseScenarios(RunSettings settings) {
    return scenarios.stream().map(text -> Scenario.parse(text, settings)).toList();
  }
}
