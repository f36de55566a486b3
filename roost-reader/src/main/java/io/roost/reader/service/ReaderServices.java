package io.roost.reader.service;

import io.roost.cache.SegmentCache;
import io.roost.protocol.Principal;
import io.roost.query.admission.AdmissionController;
import io.roost.query.check.CheckEngine;
import io.roost.query.memory.MemoryMonitor;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fill.PeerFills;
import io.roost.reader.fleet.FleetDriver;
import io.roost.server.AccessToken;
import io.roost.storage.StoreIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The components that front ends call.
 *
 * @param background runs work that is too slow for an event loop; it throws {@code overloaded} when
 *     its queue is full
 */
public record ReaderServices(
    VersionResolver resolver,
    SegmentCache cache,
    CheckEngine checks,
    ScanRunner scans,
    WarmService warming,
    TopService top,
    AdmissionController admission,
    PeerFills fills,
    FleetDriver fleet,
    StoreIdentity storeIdentity,
    AccessToken token,
    RequestMetrics requestMetrics,
    ReaderMonitor monitor,
    MemoryMonitor memoryMonitor,
    Executor background) {
  /** Lists the names that {@code principal} may read, in the background. */
  public CompletableFuture<List<String>> listNames(
      Principal principal, String prefix, String startAfter, int limit) {
    return CompletableFuture.supplyAsync(
        () -> principal.listReadable(prefix, startAfter, limit, resolver::listNames, name -> name),
        background);
  }
}
