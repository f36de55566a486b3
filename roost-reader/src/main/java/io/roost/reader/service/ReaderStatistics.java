package io.roost.reader.service;

import io.roost.cache.CacheStatistics;
import io.roost.cache.disk.DiskStatistics;
import io.roost.cache.peer.FillStatistics;
import io.roost.query.check.CheckStatistics;
import io.roost.query.fetch.FetchStatistics;
import io.roost.query.memory.MemoryStatistics;
import io.roost.query.scan.ScanStatistics;
import io.roost.query.version.VersionStatistics;
import org.jspecify.annotations.Nullable;

/** A snapshot of the counters of a reader's components. */
public record ReaderStatistics(
    CacheStatistics cache,
    MemoryStatistics memory,
    VersionStatistics versions,
    CheckStatistics checks,
    FetchStatistics fetches,
    FillStatistics fills,
    @Nullable DiskStatistics disk,
    long derivedBytes,
    ScanStatistics scans,
    int connectionCount,
    long admittedBytes,
    long connectionBufferBytes) {}
