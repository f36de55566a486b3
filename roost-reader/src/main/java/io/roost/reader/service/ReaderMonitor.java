package io.roost.reader.service;

import io.roost.cache.CacheStatistics;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.Release;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReaderStatus;
import io.roost.protocol.wire.Requests;
import io.roost.query.memory.MemoryPlan;
import io.roost.query.memory.ResidentMemory;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fleet.FleetDriver;
import io.roost.storage.StoreIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reports a reader's readiness, status and metrics. Thread-safe. */
public final class ReaderMonitor {
  private static final String SERVING = "serving";
  private static final String EMPTY = "empty";
  private static final String STALE = "stale";
  private static final int SAMPLED_PEER_COUNT = 8;

  /** Half the timeout of the chart's readiness probe. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final MemoryPlan memory;
  private final VersionResolver resolver;
  private final FleetDriver fleet;
  private final ConnectionPool peers;
  private final StoreIdentity storeIdentity;
  private final RequestMetrics requestMetrics;
  private final Future<?> warmUp;
  private final Supplier<ReaderStatistics> statisticsSource;
  private final long startNanos = System.nanoTime();
  private volatile boolean isDraining;

  public ReaderMonitor(
      MemoryPlan memory,
      VersionResolver resolver,
      FleetDriver fleet,
      ConnectionPool peers,
      StoreIdentity storeIdentity,
      RequestMetrics requestMetrics,
      Future<?> warmUp,
      Supplier<ReaderStatistics> statisticsSource) {
    this.memory = memory;
    this.resolver = resolver;
    this.fleet = fleet;
    this.peers = peers;
    this.storeIdentity = storeIdentity;
    this.requestMetrics = requestMetrics;
    this.warmUp = warmUp;
    this.statisticsSource = statisticsSource;
  }

  public void markDraining() {
    isDraining = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  public boolean isReady() {
    return getState().equals(SERVING);
  }

  public boolean isStoreEmpty() {
    return resolver.getStatistics().segmentCount() == 0;
  }

  /** Throws {@code store_unavailable} with the state unless the reader should receive traffic. */
  public void checkReady() {
    String state = getState();
    if (!state.equals(SERVING)) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "The reader is " + state,
          RETRY_AFTER_MILLIS,
          Map.of(),
          null);
    }
  }

  /** As {@link #checkReady}, but a reader that drains still answers queries. */
  public void checkAnswering() {
    if (!isDraining) {
      storeIdentity.checkRestoreFinished();
      checkReady();
    }
  }

  /**
   * Returns whether this reader has lost the store and a sample of its peers has none that serves.
   * A load balancer then has no better reader, and this one's refusals carry a retry hint.
   */
  public CompletableFuture<Boolean> detectFleetOutage() {
    var isOutage = CompletableFuture.completedFuture(getState().equals(STALE));
    if (isOutage.resultNow()) {
      var members = new ArrayList<>(fleet.getMembers());
      members.remove(fleet.getSelf());
      Collections.shuffle(members);
      for (Member member : members.subList(0, Math.min(members.size(), SAMPLED_PEER_COUNT))) {
        var isPeerUnready =
            peers
                .getEndpoint(member)
                .send(Requests.STATUS, PEER_TIMEOUT)
                .handle((status, _) ->
                    status == null || !Set.of(SERVING, EMPTY).contains(status.state()));
        isOutage = isOutage.thenCombine(isPeerUnready, Boolean::logicalAnd);
      }
    }
    return isOutage;
  }

  /** Reads {@code /proc}, so it must not run on an event loop. */
  public ReaderStatus getStatus() {
    ReaderStatistics statistics = statisticsSource.get();
    CacheStatistics cache = statistics.cache();
    return new ReaderStatus(
        isReady() && isStoreEmpty() ? EMPTY : getState(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        statistics.versions().freshnessMillis(),
        statistics.versions().segmentCount(),
        ResidentMemory.read(ProcessHandle.current()).currentBytes(),
        memory.limitBytes(),
        cache.cachedBytes(),
        cache.capacityBytes(),
        cache.hitCount() + cache.missCount(),
        cache.missCount(),
        Release.NUMBER);
  }

  public ReaderStatistics getStatistics() {
    return statisticsSource.get();
  }

  /** Returns the Prometheus text. Reads {@code /proc}, so it must not run on an event loop. */
  public byte[] renderMetrics() {
    var page = new MetricsPage(requestMetrics.collectSnapshots());
    page.addRelease();
    page.addGauge("roost_ready", "1 if /readyz succeeds", isReady() ? 1 : 0);
    page.addGauge("roost_members", "Readers in this reader's placement", fleet.getMembers().size());
    page.addGauge("roost_planner", "1 if this reader is the planner", fleet.isPlanner() ? 1 : 0);
    page.addStatistics(statisticsSource.get());
    page.addProcessMetrics(memory);
    return page.render();
  }

  private String getState() {
    if (isDraining) {
      return "draining";
    }
    if (!warmUp.isDone() || !fleet.isJoined() || storeIdentity.isPending()) {
      return "joining";
    }
    return resolver.isReady() ? SERVING : STALE;
  }
}
