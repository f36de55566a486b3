package io.roost.reader.service;

import io.roost.cache.CacheStatistics;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReaderStatus;
import io.roost.query.memory.MemoryPlan;
import io.roost.query.memory.ResidentMemory;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fleet.FleetDriver;
import io.roost.storage.StoreIdentity;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reports a reader's readiness, status and metrics. Thread-safe. */
public final class ReaderMonitor {
  private static final String SERVING = "serving";
  private static final int RETRY_AFTER_MILLIS = 1000;

  private final MemoryPlan memory;
  private final VersionResolver resolver;
  private final FleetDriver fleet;
  private final StoreIdentity storeIdentity;
  private final RequestMetrics requestMetrics;
  private final Supplier<ReaderStatistics> statisticsSource;
  private final long startNanos = System.nanoTime();
  private volatile boolean isDraining;

  public ReaderMonitor(
      MemoryPlan memory,
      VersionResolver resolver,
      FleetDriver fleet,
      StoreIdentity storeIdentity,
      RequestMetrics requestMetrics,
      Supplier<ReaderStatistics> statisticsSource) {
    this.memory = memory;
    this.resolver = resolver;
    this.fleet = fleet;
    this.storeIdentity = storeIdentity;
    this.requestMetrics = requestMetrics;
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

  /** Reads {@code /proc}, so it must not run on an event loop. */
  public ReaderStatus getStatus() {
    ReaderStatistics statistics = statisticsSource.get();
    CacheStatistics cache = statistics.cache();
    return new ReaderStatus(
        isReady() && isStoreEmpty() ? "empty" : getState(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        statistics.versions().freshnessMillis(),
        statistics.versions().segmentCount(),
        ResidentMemory.read(ProcessHandle.current()).currentBytes(),
        memory.limitBytes(),
        cache.cachedBytes(),
        cache.capacityBytes(),
        cache.hitCount() + cache.missCount(),
        cache.missCount());
  }

  public ReaderStatistics getStatistics() {
    return statisticsSource.get();
  }

  /** Returns the Prometheus text. Reads {@code /proc}, so it must not run on an event loop. */
  public byte[] renderMetrics() {
    var page = new MetricsPage(requestMetrics.collectSnapshots());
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
    if (!fleet.isJoined() || storeIdentity.isPending()) {
      return "joining";
    }
    return resolver.isReady() ? SERVING : "stale";
  }
}
