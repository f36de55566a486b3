package io.roost.bench.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.bench.driver.Scenario;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SideTraffic;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.TrafficModel;
import io.roost.cache.CacheSettings;
import io.roost.protocol.wire.TopSegments;
import io.roost.simulation.cluster.ClusterSettings;
import io.roost.simulation.cluster.ModelObject;
import io.roost.simulation.cluster.SimulatedCatalog;
import io.roost.simulation.cluster.SimulatedCluster;
import io.roost.simulation.cluster.SimulatedReader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Feeds a benchmark's traffic to a {@link SimulatedCluster}. */
final class ClusterReplay extends Replay {
  /** The readers form a fleet in this time, before the first check. */
  static final long START_NANOS = SECONDS.toNanos(20);

  private final SimulatedCluster cluster;

  ClusterReplay(
      TrafficModel traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      CacheSettings cache) {
    this(traffic, objects, settings, startCluster(traffic, objects, settings, cache));
  }

  private ClusterReplay(
      TrafficModel traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      SimulatedCluster cluster) {
    super(traffic, objects, settings, cluster.clock);
    this.cluster = cluster;
    for (Scenario scenario : settings.sideScenarios()) {
      scheduleSideRequest(scenario, scenario.createSideTraffic((Traffic) traffic));
    }
    scheduleAt(0, this::sampleCaches);
    scheduleAt(settings.getWarmUpNanos(), this::startMeasuring);
  }

  private static SimulatedCluster startCluster(
      TrafficModel traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      CacheSettings cache) {
    var cluster =
        new SimulatedCluster(
            new ClusterSettings(
                traffic.getSettings().seed(),
                settings.readerCount(),
                settings.zoneCount(),
                settings.sampledReaderCount(),
                cache,
                settings.copyShare(),
                (double) settings.storeReadsPerSecond() / settings.readerCount()),
            new SimulatedCatalog(
                traffic.getDataset().getSegments().stream().map(SyntheticSegment::getName).toList(),
                objects));
    IntStream.range(0, settings.readerCount()).forEach(cluster::startReader);
    cluster.clock.advanceTo(START_NANOS);
    return cluster;
  }

  @Override
  double countMisses(Query query, long id) {
    int[] operands = new int[query.operands().size()];
    Arrays.setAll(operands, i -> query.operands().get(i).getIndex());
    return cluster.runCheck(operands, (int) id, operand -> isDecisive(query, operand, id))
        ? cluster.getMissWeight()
        : 0;
  }

  @Override
  void publishVersion(int segmentIndex) {
    cluster.publishVersion(segmentIndex);
  }

  @Override
  ReplayStatistics replayTraffic(int shardCount) {
    super.replayTraffic(shardCount).counters = cluster.takeCounters();
    statistics.top =
        TopSegments.sum(
            cluster.listReaders().stream()
                .flatMap(reader -> reader.summarizeLoad().stream())
                .toList(),
            TopSegments.Order.MISSES,
            0);
    return statistics;
  }

  /** Readers die zone by zone, and the last ones first, since the others have the real caches. */
  private void startMeasuring() {
    cluster.takeCounters();
    int aliveCount = settings.readerCount() - settings.killedReaderCount();
    cluster.listReaders().stream()
        .sorted(Comparator.comparingInt(reader -> reader.machineIndex % settings.zoneCount()))
        .skip(settings.restartsFleet() ? 0 : aliveCount)
        .forEach(SimulatedReader::kill);
    IntStream.range(0, settings.restartsFleet() ? aliveCount : 0).forEach(cluster::startReader);
  }

  private void sampleCaches() {
    cluster.listReaders().stream()
        .flatMap(reader -> reader.getCacheStatistics().stream())
        .forEach(cache -> statistics.recordCache(getNowNanos(), cache));
    cluster.clock.scheduleSeconds(1, this::sampleCaches);
  }

  private void scheduleSideRequest(Scenario scenario, SideTraffic requests) {
    if (requests.hasNext()) {
      SideTraffic.Request request = requests.next();
      scheduleAt(
          request.timeNanos(),
          () -> {
            long[] ids = request.ids();
            double missCount =
                ids.length == 1
                    ? countMisses(request.query(), ids[0])
                    : cluster.getMissWeight()
                        * cluster.runBatch(
                            request.query().operands().getFirst().getIndex(),
                            Arrays.stream(ids).sorted().mapToInt(id -> (int) id).toArray());
            statistics.recordSideRequest(scenario, missCount / ids.length);
            scheduleSideRequest(scenario, requests);
          });
    }
  }
}
