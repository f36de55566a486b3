package io.roost.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.roost.cache.CacheStatistics;
import io.roost.cache.SegmentCache;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.ReplicaSelector;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Member;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.Topology;
import io.roost.protocol.wire.TopSegments;
import io.roost.reader.ReaderServer;
import io.roost.reader.fleet.Catalog;
import io.roost.reader.fleet.DataPlane;
import io.roost.reader.fleet.FleetDriver;
import io.roost.reader.fleet.FleetSettings;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One reader process: the real {@link FleetDriver} and {@link ReplicaSelector}, and a real or
 * modelled cache. Its catalog poll is modelled, and has a reserve that throttling leaves.
 */
public final class SimulatedReader implements Catalog {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final long FRESHNESS_NANOS = MILLISECONDS.toNanos(1900);
  private static final long MAX_CLOCK_SKEW_MILLIS = 500;

  /** As in a process with a memory limit of 4 GiB. */
  private static final int RATE_HEAP_BYTES = 26 << 20;

  public static final int MAX_RATED_SEGMENT_COUNT = RATE_HEAP_BYTES / Planner.RATED_SEGMENT_BYTES;

  public final int machineIndex;
  final SimulatedProcess process;
  final SimulatedPageSource pageSource;

  /** Null if the cache is modelled. */
  final @Nullable SegmentCache cache;

  final ModelledCache modelledCache;

  /** The checks that wait for this reader's cache. */
  int pendingCheckCount;

  private final SimulatedCluster cluster;
  private final SimulatedEndpoints endpoints;
  private final FleetDriver driver;
  private final Map<List<String>, Integer> forwardedCounts = new LinkedHashMap<>();
  private ReplicaSelector selector;
  private long freshUntilNanos;

  SimulatedReader(SimulatedCluster cluster, int machineIndex, String id, RandomGenerator random) {
    this.cluster = cluster;
    this.machineIndex = machineIndex;
    ClusterSettings settings = cluster.settings;
    long cacheBytes = settings.cache().dataBytes();
    process =
        new SimulatedProcess(
            cluster.clock, random.nextLong(-MAX_CLOCK_SKEW_MILLIS, MAX_CLOCK_SKEW_MILLIS));
    endpoints = new SimulatedEndpoints(cluster, process, machineIndex);
    var self =
        new Member(
            id,
            SimulatedNetwork.getAddress(machineIndex),
            random.nextLong() | Long.MIN_VALUE,
            settings.getZone(machineIndex));
    selector = ReplicaSelector.forReader(Topology.EMPTY, endpoints::getEndpoint, self);
    driver =
        new FleetDriver(
            new FleetSettings(self, cacheBytes, RATE_HEAP_BYTES, settings.copyShare()),
            process,
            new SimulatedTransport(cluster, process, machineIndex, endpoints),
            cluster.store.openFleetStore(machineIndex));
    pageSource = new SimulatedPageSource(cluster, this);
    modelledCache = new ModelledCache(process, cacheBytes, this::drainForwardedCounts);
    if (machineIndex < settings.realCacheCount()) {
      cache =
          new SegmentCache(settings.cache(), new SizeOnlyStore(cacheBytes), pageSource, process);
      cache.followRateLimits(pageSource.queue::getRateLimit);
      process.scheduleRepeatedly(MAINTENANCE_INTERVAL, cache::runMaintenance);
      driver.start(
          this,
          DataPlane.of(
              cache,
              this,
              CompletableFuture.allOf(),
              /* hasCheckBacklog= */ () -> false,
              this::drainForwardedCounts,
              pageSource.queue::getRateLimit,
              pageSource.queue::scaleRateLimit));
    } else {
      cache = null;
      driver.start(this, modelledCache);
    }
    process.scheduleRepeatedly(POLL_INTERVAL, this::pollCatalog);
  }

  public FleetDriver getDriver() {
    return driver;
  }

  /** Returns what {@code /readyz} would report. */
  public boolean isReady() {
    return driver.isJoined() && isFresh();
  }

  public Optional<CacheStatistics> getCacheStatistics() {
    return Optional.ofNullable(cache).map(SegmentCache::getStatistics);
  }

  public Optional<TopSegments> summarizeLoad() {
    return Optional.ofNullable(cache).map(real -> real.summarizeLoad(TopSegments.Order.MISSES));
  }

  /** As SIGKILL. */
  public void kill() {
    process.exit();
  }

  /** As SIGTERM. The result completes when the process has exited. */
  public CompletableFuture<?> terminate() {
    return driver
        .drain()
        .thenComposeAsync(
            _ -> exitWhenIdle(cluster.clock.getNanos() + ReaderServer.DRAIN_TIMEOUT.toNanos()),
            process);
  }

  /** As SIGSTOP and SIGCONT. */
  public void setPaused(boolean isPaused) {
    process.setPaused(isPaused);
  }

  @Override
  public boolean isFresh() {
    return cluster.clock.getNanos() < freshUntilNanos;
  }

  @Override
  public @Nullable SegmentVersion findLatestVersion(String segment) {
    return cluster.catalog.findLatestVersion(segment);
  }

  @Override
  public Stream<SegmentVersion> streamVersions() {
    return cluster.catalog.streamVersions();
  }

  boolean answersQueries() {
    return isFresh() && !driver.getMembers().isEmpty() && !driver.hasLeft();
  }

  SegmentPlacement locateVersion(SegmentVersion version) {
    return driver
        .getAssignment()
        .getAssignment()
        .serving()
        .locateSegment(version.segment(), version.chooseLayout());
  }

  /** Returns the reader that loads {@code id} for this one, which may be this one. */
  SimulatedReader findReplica(SegmentPlacement segment, int id) {
    if (!selector.getTopology().equals(segment.getTopology())) {
      selector =
          ReplicaSelector.forReader(
              segment.getTopology(), endpoints::getEndpoint, driver.getSelf());
    }
    SegmentPlacement[] operands = {segment};
    int partitionId = segment.getLastKey(id >>> 16) << 16;
    List<Endpoint> failed = new ArrayList<>();
    while (!selector.isActingReplica(segment, id)) {
      Endpoint endpoint =
          selector.selectEndpoint(
              operands, partitionId, Scope.ALL, failed, cluster.clock.getNanos());
      if (endpoint == null) {
        break;
      }
      SimulatedReader peer = SimulatedEndpoints.connect(endpoint);
      if (peer != null) {
        return peer;
      }
      failed.add(endpoint);
    }
    return this;
  }

  /** Returns whether the probe hits. A modelled cache hits whatever it is asked to load. */
  boolean probeCache(SegmentVersion version, int id, boolean isReplica) {
    if (cache != null) {
      return cache.probe(version, id) != SegmentCache.NOT_CACHED;
    }
    if (isReplica) {
      modelledCache.recordProbe(version, id);
    }
    return isReplica;
  }

  void recordForwardedCheck(List<String> segments) {
    forwardedCounts.merge(segments, 1, Integer::sum);
  }

  private Map<List<String>, Integer> drainForwardedCounts() {
    Map<List<String>, Integer> counts = new LinkedHashMap<>(forwardedCounts);
    forwardedCounts.clear();
    return counts;
  }

  private CompletableFuture<Void> exitWhenIdle(long deadlineNanos) {
    if (pendingCheckCount == 0 || cluster.clock.getNanos() >= deadlineNanos) {
      process.exit();
      return CompletableFuture.allOf();
    }
    var timer = new CompletableFuture<Void>();
    process.schedule(MAINTENANCE_INTERVAL.toNanos(), () -> timer.complete(null));
    return timer.thenCompose(_ -> exitWhenIdle(deadlineNanos));
  }

  private void pollCatalog() {
    if (cluster.store.isReachable(machineIndex)) {
      freshUntilNanos = cluster.clock.getNanos() + FRESHNESS_NANOS;
    }
  }
}
