package io.roost.writer.service;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectionReport;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.gc.RetentionLease;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer's periodic tasks: garbage collection, head repair, catalog polls and the readiness
 * probe.
 */
final class Maintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /**
   * Never written. The store's "no such key" shows that it is reachable and accepts the
   * credentials.
   */
  private static final String PROBE_KEY = "catalog/probe";

  private final ObjectStore store;
  private final Publisher publisher;
  private final WriterMetrics metrics;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          5, Thread.ofPlatform().daemon().name("roost-maintenance").factory());
  private volatile boolean isStoreReachable;
  private volatile boolean hasPolledCatalog;

  Maintenance(ObjectStore store, Publisher publisher, WriterMetrics metrics) {
    this.store = store;
    this.publisher = publisher;
    this.metrics = metrics;
  }

  void startTasks(CollectorOptions options, Duration collectionInterval) {
    var collector = new GarbageCollector(store, options);
    var lease = new RetentionLease(store, options.retention(), StorageEnvironment.SYSTEM);
    scheduleTask(() -> renewLease(lease), PROBE_INTERVAL);
    scheduleTask(this::probeStore, PROBE_INTERVAL);
    scheduleTask(this::pollCatalog, PROBE_INTERVAL);
    var catalog = new CatalogWriter(store, StorageEnvironment.SYSTEM);
    scheduleTask(() -> repairHead(catalog), PROBE_INTERVAL);
    scheduleTask(() -> collectGarbage(collector), collectionInterval);
  }

  /** Throws {@code store_unavailable} unless the last probe succeeded. */
  void checkStore() {
    if (!isStoreReachable || !hasPolledCatalog) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE, "The writer cannot read from the store");
    }
  }

  private void scheduleTask(Runnable task, Duration interval) {
    var _ = scheduler.scheduleWithFixedDelay(task, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void probeStore() {
    try {
      var _ = StoreRetrier.withBackoff(PROBE_INTERVAL).call(() -> store.get(PROBE_KEY));
      isStoreReachable = true;
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (isStoreReachable && !scheduler.isShutdown()) {
        LOGGER.warn("The store is unreachable: {}", failure.getMessage());
      }
      isStoreReachable = false;
    }
    metrics.storeReachable.set(isStoreReachable ? 1 : 0);
  }

  private void pollCatalog() {
    try {
      publisher.pollCatalog();
    } catch (RuntimeException | OutOfMemoryError failure) {
      // The probe or the head repair reports the cause.
      LOGGER.debug("Cannot poll the catalog: {}", failure.getMessage());
    }
    hasPolledCatalog = true;
  }

  /** Readers serve few segments without the head, so this cannot wait for the next collection. */
  private void repairHead(CatalogWriter catalog) {
    try {
      catalog.repairHead();
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (!scheduler.isShutdown()) {
        LOGGER.warn("Cannot check or repair the catalog head: {}", failure.getMessage());
      }
    }
  }

  private void renewLease(RetentionLease lease) {
    try {
      lease.renewIfDue();
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (isStoreReachable && !scheduler.isShutdown()) {
        LOGGER.warn("Cannot record --retention for other collectors: {}", failure.getMessage());
      }
    }
  }

  private void collectGarbage(GarbageCollector collector) {
    long startNanos = System.nanoTime();
    List<String> problems;
    try {
      CollectionReport report = collector.collectGarbage();
      metrics.freedBytes.inc(report.getFreedBytes());
      LOGGER.info(
          "Collection: {} actions, {} bytes freed",
          report.actions().size(),
          report.getFreedBytes());
      problems = report.problems();
    } catch (RuntimeException | OutOfMemoryError failure) {
      problems = List.of(RoostException.from(failure).getMessage());
    }
    if (problems.isEmpty()) {
      metrics.lastGoodCollection.set(System.currentTimeMillis() / 1e3);
    } else if (!scheduler.isShutdown()) {
      problems.forEach(problem -> LOGGER.warn("Collection problem: {}", problem));
      metrics.collectionFailures.inc();
    }
    metrics.collectionDuration.set((System.nanoTime() - startNanos) / 1e9);
    metrics.collections.inc();
  }

  /** A collection may stop at any step, so this does not wait for one. */
  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
