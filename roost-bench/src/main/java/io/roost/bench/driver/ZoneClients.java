package io.roost.bench.driver;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.roost.bench.report.Metric;
import io.roost.bench.report.RunSettings;
import io.roost.bench.workload.Query;
import io.roost.client.AttemptListener;
import io.roost.client.RoostClient;
import io.roost.protocol.HostPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * One client for each zone of a driver. They take the checks in turn, and their requests are
 * counted.
 */
final class ZoneClients implements CheckClient, AutoCloseable {
  private final Fleet fleet;
  private final List<CheckClient> clients = new ArrayList<>();
  private final List<Runnable> closeActions = new ArrayList<>();
  private final Map<Metric, LongAdder> counters =
      Stream.of(Metric.HEDGES, Metric.RETRIES, Metric.CROSS_ZONE_REQUESTS)
          .collect(toMap(metric -> metric, _ -> new LongAdder()));
  private final AtomicLong checkCount = new AtomicLong();

  ZoneClients(RunSettings settings, Fleet fleet, int driverIndex) {
    this.fleet = fleet;
    var zones = new Zones(settings.zoneCount());
    for (int zone : zones.listClientZones(new Shard(driverIndex, settings.countDrivers()))) {
      Set<HostPort> zoneReaders = Set.copyOf(zones.selectReaders(fleet.readers(), zone));
      AttemptListener listener = (reader, kind) -> countRequest(kind, zoneReaders.contains(reader));
      clients.add(
          switch (settings.client()) {
            case JAVA -> connectJavaClient(zones.getName(zone), listener);
            case HTTP -> createHttpClient(listener);
          });
    }
  }

  private CheckClient connectJavaClient(String zone, AttemptListener listener) {
    RoostClient client =
        fleet.createClientBuilder().setZone(zone).setAttemptListener(listener).connect();
    closeActions.add(client::close);
    return CheckClient.wrapClient(client);
  }

  private CheckClient createHttpClient(AttemptListener listener) {
    var client = new ReaderHttpClient(fleet.tokens().read());
    closeActions.add(client::close);
    List<HostPort> readers = fleet.readers();
    return (query, ids) -> {
      HostPort reader = readers.get(ThreadLocalRandom.current().nextInt(readers.size()));
      listener.onAttempt(reader, AttemptListener.Kind.FIRST);
      return client.sendCheck(reader, query, ids);
    };
  }

  private void countRequest(AttemptListener.Kind kind, boolean isInZone) {
    if (kind != AttemptListener.Kind.FIRST) {
      incrementCounter(kind == AttemptListener.Kind.HEDGE ? Metric.HEDGES : Metric.RETRIES);
    }
    if (!isInZone) {
      incrementCounter(Metric.CROSS_ZONE_REQUESTS);
    }
  }

  private void incrementCounter(Metric metric) {
    requireNonNull(counters.get(metric)).increment();
  }

  Map<Metric, Long> readTotals() {
    return counters.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }

  @Override
  public CompletableFuture<CheckAnswer> sendCheck(Query query, long[] ids) {
    return clients
        .get(Math.floorMod(checkCount.incrementAndGet(), clients.size()))
        .sendCheck(query, ids);
  }

  int getClientCount() {
    return clients.size();
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
