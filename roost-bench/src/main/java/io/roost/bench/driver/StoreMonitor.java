package io.roost.bench.driver;

import static java.util.Objects.requireNonNull;

import io.roost.bench.report.Metric;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreOperation;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads the counters of every shard of the test store. */
final class StoreMonitor implements AutoCloseable {
  private final StoreLocation location;
  private final ObjectStore store;
  private final List<StoreControlClient> shards;

  StoreMonitor(Fleet fleet) {
    location = fleet.store();
    store = location.open();
    shards =
        location.endpoints().stream()
            .map(endpoint -> new StoreControlClient(List.of(endpoint), fleet.tokens().store()))
            .toList();
  }

  /** Returns one source of totals per shard, because a shard's counters restart with it. */
  List<Supplier<Map<Metric, Long>>> getSources() {
    return shards.stream()
        .<Supplier<Map<Metric, Long>>>map(shard -> () -> readTotals(shard))
        .toList();
  }

  /** Returns one of the sources' totals, summed over the shards. */
  long readTotal(Metric metric) {
    return shards.stream().mapToLong(shard -> readTotals(shard).getOrDefault(metric, 0L)).sum();
  }

  private static Map<Metric, Long> readTotals(StoreControlClient shard) {
    StoreStatistics statistics = shard.getStatistics();
    return Map.of(
        Metric.STORE_REQUESTS, statistics.getRequestCount(),
        Metric.STORE_GETS, statistics.filterByOperation(StoreOperation.GET).getRequestCount(),
        Metric.STORE_THROTTLED_REQUESTS, statistics.getThrottledCount(),
        Metric.STORE_READ_BYTES, statistics.getBytesSent());
  }

  SegmentVersion readCurrentVersion(SyntheticSegment segment) {
    return requireNonNull(
        new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier())
            .readPointer(segment.getName())
            .getPublishedPointer()
            .getData());
  }

  /**
   * Returns how many bytes of the object of {@code version} the store has sent, except to writers.
   */
  long readObjectBytes(SegmentVersion version) {
    String key = location.prefix() + version.getObjectKey();
    return shards.stream()
        .mapToLong(shard ->
            shard.getObjectBytesSent(location.bucket(), key, LocalCluster.WRITER_NAME_PREFIX))
        .sum();
  }

  @Override
  public void close() {
    shards.forEach(StoreControlClient::close);
    store.close();
  }
}
