package io.roost.bench.report;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.TenantTraffic;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.TrafficModel;
import io.roost.bench.workload.TrafficSettings;
import io.roost.bench.workload.Workload;
import io.roost.protocol.Arguments;

/**
 * The settings on which all shards of a run must agree.
 *
 * @param echoSeconds how long the echo is measured before the warm-up
 * @param shardCount the number of processes that send checks
 * @param driversPerShard the number of threads, with clients of their own, that send them in each
 */
public record RunSettings(
    DatasetSettings dataset,
    TrafficSettings traffic,
    ClientKind client,
    int zoneCount,
    int echoSeconds,
    int warmUpSeconds,
    int measuredSeconds,
    int shardCount,
    int driversPerShard) {
  private static final int MAX_SECONDS = 4 * 3_600;

  /** How checks reach the readers. */
  public enum ClientKind {
    /** The Java client, which sends each check to its owner. */
    JAVA,
    /** HTTP/1.1 to a random reader. */
    HTTP
  }

  public RunSettings {
    Arguments.checkRange("zoneCount", zoneCount, 1, 16);
    Arguments.checkRange("echoSeconds", echoSeconds, 1, 600);
    Arguments.checkRange("warmUpSeconds", warmUpSeconds, 0, MAX_SECONDS);
    Arguments.checkRange("measuredSeconds", measuredSeconds, 1, MAX_SECONDS);
    Arguments.checkRange("shardCount", shardCount, 1, 10_000);
    Arguments.checkRange("driversPerShard", driversPerShard, 1, 256);
  }

  public RunSettings withPeriods(int warmUpSeconds, int measuredSeconds) {
    return new RunSettings(
        dataset,
        traffic,
        client,
        zoneCount,
        echoSeconds,
        warmUpSeconds,
        measuredSeconds,
        shardCount,
        driversPerShard);
  }

  public int countSeconds() {
    return warmUpSeconds + measuredSeconds;
  }

  /** Returns the number of drivers in all shards. */
  public int countDrivers() {
    return shardCount * driversPerShard;
  }

  public TrafficModel createTrafficModel() {
    return traffic.workload() == Workload.TENANTS
        ? new TenantTraffic(new Dataset(dataset), traffic, warmUpSeconds, measuredSeconds)
        : createTraffic();
  }

  /** Returns the model of a workload other than {@link Workload#TENANTS}. */
  public Traffic createTraffic() {
    return new Traffic(new Dataset(dataset), traffic);
  }
}
