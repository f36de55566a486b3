package io.roost.reader.service;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.roost.cache.CacheStatistics;
import io.roost.cache.disk.DiskFailure;
import io.roost.cache.disk.DiskStatistics;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.peer.FillStatistics;
import io.roost.protocol.Release;
import io.roost.protocol.RequestClass;
import io.roost.query.check.CheckStatistics;
import io.roost.query.fetch.FetchStatistics;
import io.roost.query.memory.MemoryPlan;
import io.roost.query.memory.MemoryStatistics;
import io.roost.query.memory.ResidentMemory;
import io.roost.query.scan.ScanStatistics;
import io.roost.query.version.VersionStatistics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** One scrape of {@code /metrics}. */
final class MetricsPage {
  private final List<MetricSnapshot> snapshots;

  MetricsPage(List<MetricSnapshot> initialSnapshots) {
    snapshots = new ArrayList<>(initialSnapshots);
  }

  void addStatistics(ReaderStatistics statistics) {
    CacheStatistics cache = statistics.cache();
    addCounter("roost_cache_hits", "Probes answered from the cache", cache.hitCount());
    addCounter("roost_cache_misses", "Probes that waited for a read", cache.missCount());
    addCounters(
        "roost_cache_remote_misses",
        "Misses that waited for a peer or the store",
        "class",
        new RequestClass[] {RequestClass.CHECK, RequestClass.BATCH},
        type ->
            type == RequestClass.CHECK
                ? cache.remoteCheckMissCount()
                : cache.remoteBatchMissCount());
    addCounter("roost_cache_evictions", "Pages evicted", cache.evictionCount());
    addCounter("roost_cache_prefetched_bytes", "Bytes prefetched", cache.prefetchedBytes());
    addCounter(
        "roost_cache_derived_bytes", "Bytes supplied by change sets", statistics.derivedBytes());
    addGauge("roost_cache_used_bytes", "Cached data", cache.cachedBytes());
    addGauge("roost_cache_capacity_bytes", "Memory for cached data", cache.capacityBytes());
    addGauge("roost_cache_metadata_bytes", "Heap of the cache's index", cache.metadataBytes());
    addMemoryStatistics(statistics.memory());

    VersionStatistics versions = statistics.versions();
    addGauge("roost_segments", "Segments in the catalog", versions.segmentCount());
    addGauge(
        "roost_freshness_age_seconds",
        "Age of the last poll that confirmed the catalog",
        versions.freshnessMillis() / 1e3);
    addCounter("roost_catalog_poll_failures", "Failed polls", versions.pollFailureCount());
    addCounter("roost_pointer_reads", "Pointer reads for requests", versions.pointerReadCount());

    addCounter(
        "roost_version_regressions",
        "Pointer reads that contradict the history or a version seen earlier",
        versions.regressionCount());

    addFetchStatistics(statistics.fetches());
    // The dashboard uses this counter, so every reader has it.
    addCounter(
        "roost_disk_check_reads",
        "Disk reads that checks waited for",
        statistics.disk() == null ? 0 : statistics.disk().checkReadCount());
    if (statistics.disk() != null) {
      addDiskStatistics(statistics.disk());
    }

    FillStatistics fills = statistics.fills();
    addCounter("roost_fill_requests", "Page requests sent to peers", fills.requestCount());
    addCounter("roost_fill_failures", "Failed page requests sent to peers", fills.failureCount());
    addCounter("roost_fill_received_bytes", "Bytes read from peers", fills.receivedBytes());
    addCounter("roost_fill_sent_bytes", "Bytes that peers have read", fills.sentBytes());

    CheckStatistics checks = statistics.checks();
    addCounter("roost_checks_forwarded", "Checks that needed a peer", checks.forwardedCheckCount());
    addCounter("roost_peer_requests", "Checks sent to peers", checks.peerRequestCount());
    addCounter("roost_peer_failures", "Failed checks sent to peers", checks.peerFailureCount());
    addGauge("roost_checks_pending_bytes", "Heap of waiting checks", checks.pendingBytes());

    ScanStatistics scans = statistics.scans();
    addGauge("roost_scans_active", "Scans that are running", scans.activeCount());
    addGauge("roost_scans_queued", "Scans that wait for admission", scans.queuedCount());
    addGauge("roost_scans_reserved_bytes", "Memory that scans hold", scans.reservedBytes());
    addCounter("roost_scans_refused", "Scans refused as overloaded", scans.refusedCount());
    addGauge("roost_connections", "Open inbound connections", statistics.connectionCount());
    addGauge(
        "roost_connection_buffer_bytes",
        "Partial requests and unsent replies",
        statistics.connectionBufferBytes());
    addGauge(
        "roost_admitted_bytes",
        "Reservations in all budgets of requests",
        statistics.admittedBytes());
  }

  private void addMemoryStatistics(MemoryStatistics memory) {
    addGauge(
        "roost_memory_cache_limit_bytes",
        "Memory that the cache may use now",
        memory.cacheLimitBytes());
    addGauge(
        "roost_memory_max_cache_limit_bytes",
        "Memory that the cache may use at most",
        memory.maxCacheLimitBytes());
    addCounter(
        "roost_memory_reclaimed_bytes", "Reductions of the cache's limit", memory.reclaimedBytes());
    addGauge(
        "roost_memory_max_growth_bytes",
        "Largest growth of resident memory outside the cache between two samples",
        memory.maxGrowthBytes());
  }

  private void addFetchStatistics(FetchStatistics fetches) {
    for (FetchStatistics.Counter counter : FetchStatistics.Counter.values()) {
      String name = counter.name().toLowerCase(Locale.ROOT);
      addCounters(
          "roost_store_" + name,
          "Data reads: " + name.replace('_', ' '),
          "priority",
          RangeFetcher.Priority.values(),
          priority -> fetches.getCount(priority, counter));
    }
    addGauge("roost_store_in_flight", "Data reads in flight", fetches.inFlightCount());
    addGauge("roost_store_queued", "Data reads that wait", fetches.queuedCount());
    addGauge(
        "roost_store_rate_limit",
        "Data reads per second that throttling allows, or 0 without a limit",
        Double.isFinite(fetches.rateLimit()) ? Math.round(fetches.rateLimit()) : 0);
    addGauge("roost_store_buffer_bytes", "Fetch buffers in use", fetches.usedBufferBytes());
  }

  private void addDiskStatistics(DiskStatistics disk) {
    addGauge("roost_disk_used_bytes", "Space of the disk cache's data", disk.usedBytes());
    addGauge("roost_disk_capacity_bytes", "Space that it may use", disk.capacityBytes());
    addGauge("roost_disk_objects", "Versions in the disk cache", disk.objectCount());
    addGauge(
        "roost_disk_backlog",
        "Versions and reads that the fill has yet to finish",
        disk.backlogCount());
    addCounter("roost_disk_reads", "Reads that the disk served", disk.readCount());
    addCounter("roost_disk_read_bytes", "Bytes that the disk served", disk.readBytes());
    addCounter("roost_disk_written_bytes", "Bytes written to disk", disk.writtenBytes());
    addCounters(
        "roost_disk_failures",
        "Disk faults, none of which fails a query",
        "kind",
        DiskFailure.values(),
        kind -> disk.failureCounts().getOrDefault(kind, 0L));
  }

  /** Adds a counter with one series for each of {@code labelValues}. */
  private <T extends Enum<T>> void addCounters(
      String name, String help, String label, T[] labelValues, ToLongFunction<T> counts) {
    var snapshot = CounterSnapshot.builder().name(name).help(help);
    for (T labelValue : labelValues) {
      snapshot.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(Labels.of(label, labelValue.name().toLowerCase(Locale.ROOT)))
              .value((double) counts.applyAsLong(labelValue))
              .build());
    }
    snapshots.add(snapshot.build());
  }

  void addProcessMetrics(MemoryPlan memory) {
    ProcessHandle process = ProcessHandle.current();
    ResidentMemory resident = ResidentMemory.read(process);
    Runtime runtime = Runtime.getRuntime();
    addGauge("roost_memory_limit_bytes", "The value of --memory-limit", memory.limitBytes());
    addGauge("roost_memory_resident_bytes", "Resident set size", resident.currentBytes());
    addGauge("roost_memory_peak_resident_bytes", "Peak resident set size", resident.peakBytes());
    addGauge(
        "roost_memory_heap_used_bytes",
        "Java heap in use, including garbage",
        runtime.totalMemory() - runtime.freeMemory());
    Duration cpuTime = process.info().totalCpuDuration().orElse(Duration.ZERO);
    addCounter("process_cpu_seconds", "User and system CPU time", cpuTime.toNanos() / 1e9);
  }

  void addRelease() {
    snapshots.add(
        InfoSnapshot.builder()
            .name("roost_build")
            .help("The release of this reader")
            .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(Labels.of("version", Release.NUMBER)))
            .build());
  }

  void addGauge(String name, String help, Number value) {
    snapshots.add(
        GaugeSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(
                GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }

  private void addCounter(String name, String help, Number value) {
    snapshots.add(
        CounterSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .value(value.doubleValue())
                    .build())
            .build());
  }

  byte[] render() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return text.toByteArray();
  }
}
