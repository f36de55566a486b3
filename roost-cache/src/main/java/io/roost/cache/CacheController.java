package io.roost.cache;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.Page;
import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.MetadataBudget;
import io.roost.cache.index.ProbeBuffer;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.DirectoryLoader;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.PageLoader;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.memory.PageStore;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.EvictionQueue;
import io.roost.cache.policy.LoadSampler;
import io.roost.cache.policy.PageRanker;
import io.roost.cache.policy.PinWindow;
import io.roost.cache.policy.Popularity;
import io.roost.cache.policy.ProbeCounter;
import io.roost.cache.policy.ReadAhead;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Connects the parts that change the cache's content, and answers misses. Confined to the cache
 * thread.
 */
final class CacheController {
  // The shares of the cache and the times for which pages are pinned.
  private static final double MISS_WINDOW_SHARE = 0.005;
  private static final int MISS_WINDOW_SECONDS = 10;
  private static final double SCAN_WINDOW_SHARE = 0.01;
  private static final int SCAN_WINDOW_SECONDS = 120;
  private static final double READ_AHEAD_SHARE = 0.125;
  private static final int READ_AHEAD_SECONDS = 60;
  private static final int MIN_WINDOW_BYTES = 512 << 10;

  final CacheClock clock = new CacheClock();
  final ProbeBuffer probes = new ProbeBuffer();
  final PageStore store;
  final MetadataBudget metadataBudget;
  final VersionIndex index;
  final EvictionQueue queue;
  final Popularity popularity;
  final PageRanker ranker;
  final ProbeCounter counter;
  final LoadSampler sampler;
  final PinWindow missWindow;
  final PinWindow readAheadWindow;
  final PageLoader pageLoader;
  final BatchLoader batchLoader = new BatchLoader(this);
  final DirectoryLoader directoryLoader;
  final LocalDisk disk;
  final DiskLoader diskLoader;
  final VersionLifecycle versions;
  final PageImporter importer;
  final DerivedPages derivedPages;
  final DerivingPageSource derivingSource;
  private final VersionSweeper sweeper;
  private final CacheSettings settings;

  CacheController(
      CacheSettings settings, PageStore store, PageSource pageSource, Executor cacheThread) {
    this.settings = settings;
    this.store = store;
    metadataBudget = new MetadataBudget(settings.metadataBytes());
    directoryLoader = new DirectoryLoader(pageSource, cacheThread, metadataBudget);
    index = new VersionIndex(metadataBudget);
    disk = pageSource.getDisk();
    diskLoader = new DiskLoader(disk, this, cacheThread);
    queue = new EvictionQueue(store);
    derivedPages = new DerivedPages(store, probes, clock);
    popularity = new Popularity(settings, clock);
    ranker = new PageRanker(settings, clock, index, popularity, queue);
    derivingSource = new DerivingPageSource(pageSource, index, store, derivedPages, cacheThread);
    pageLoader = new PageLoader(derivingSource, cacheThread, clock, ranker);
    versions =
        new VersionLifecycle(clock, index, popularity, ranker, queue, pageLoader, directoryLoader);
    missWindow = createWindow(Feature.RECENCY_WINDOWS, MISS_WINDOW_SHARE, MISS_WINDOW_SECONDS);
    readAheadWindow = createWindow(Feature.READ_AHEAD, READ_AHEAD_SHARE, READ_AHEAD_SECONDS);
    sampler = new LoadSampler(index, ranker);
    counter =
        new ProbeCounter(
            clock,
            index,
            popularity,
            new ReadAhead(clock, readAheadWindow, missWindow, versions.prefetcher::loadPinnedPages),
            sampler);
    importer =
        new PageImporter(
            this, createWindow(Feature.RECENCY_WINDOWS, SCAN_WINDOW_SHARE, SCAN_WINDOW_SECONDS));
    sweeper = new VersionSweeper(this);
  }

  private PinWindow createWindow(Feature feature, double share, int durationSeconds) {
    long capacityBytes = store.getCapacityBytes();
    long maxBytes =
        Math.max((long) (share * capacityBytes), Math.min(MIN_WINDOW_BYTES, capacityBytes / 8));
    return new PinWindow(
        clock, ranker, settings.isEnabled(feature) ? maxBytes : 0, durationSeconds);
  }

  void answerMiss(SegmentVersion version, int id, CompletableFuture<Boolean> result) {
    CachedVersion replaced = index.findVersion(version);
    if (replaced != null && replaced.successor != null) {
      // The probe may have run while the page was being replaced.
      byte answer = derivedPages.probe(replaced, id);
      if (answer != PageStore.NOT_CACHED) {
        result.complete(answer == PageStore.PRESENT);
        return;
      }
      // A pinned version that has outlived its successor needs pages of its own again.
      replaced.isDerivable &= !replaced.isRetired;
    }
    openVersion(
        version,
        id >>> 16,
        id >>> 16,
        Priority.CHECK,
        result,
        cached -> countMiss(cached, id),
        cached -> answerId(cached, id, result));
  }

  /**
   * Runs {@code countProbes} and then {@code answerProbes} once the version's table covers {@code
   * firstKey..lastKey}, or fails {@code request}.
   */
  void openVersion(
      SegmentVersion version,
      int firstKey,
      int lastKey,
      Priority priority,
      CompletableFuture<?> request,
      Consumer<CachedVersion> countProbes,
      Consumer<CachedVersion> answerProbes) {
    CachedVersion known = index.findCovering(version, firstKey, lastKey);
    if (known != null) {
      countProbes.accept(known);
      answerProbes.accept(known);
      versions.prefetcher.startReads();
    } else if (!request.isDone()) {
      // The read may outlive the request, and must then not retain a batch's ids.
      var counting = new AtomicReference<>(countProbes);
      var answering = new AtomicReference<>(answerProbes);
      CompletableFuture<?> opening =
          versions.openVersion(
              version,
              firstKey,
              lastKey,
              priority,
              cached -> requireNonNull(counting.get()).accept(cached),
              cached -> requireNonNull(answering.get()).accept(cached));
      var _ =
          opening.whenComplete((_, failure) -> {
            if (failure != null && !request.isDone()) {
              request.completeExceptionally(RoostException.from(failure));
            }
          });
      var _ =
          request.handle((_, _) -> {
            if (priority == Priority.BATCH) {
              counting.set(_ -> {});
              answering.set(_ -> {});
            }
            return request.isCancelled() && opening.cancel(false);
          });
    }
  }

  /** Call once for each request that missed, after counting its probes. */
  void observeMiss(CachedVersion cached) {
    if (cached.rankWeight < 1) {
      var _ = versions.switches.updateWeights(cached.version.segment());
    }
    if (popularity.detectSurge(cached) || cached.history.estimatedHitCount == 0) {
      versions.rateVersion(cached);
    }
  }

  void loadNewVersion(SegmentVersion version) {
    CachedVersion newest = index.findNewest(version.segment());
    if (newest == null || newest.version.version() > version.version()) {
      return;
    }
    if (settings.isEnabled(Feature.VERSION_WARMING)
        && (newest.history.hitRate > 0 || newest.history.fleetRate > 0)) {
      versions.rateVersion(versions.getOrAddVersion(version));
      versions.prefetcher.startReads();
    } else if (newest.version.version() < version.version()) {
      versions.markReplaced(newest);
    }
  }

  void removeSegment(String segment) {
    for (CachedVersion cached = index.findNewest(segment); cached != null; cached = cached.older) {
      versions.markReplaced(cached);
      versions.removeVersion(cached);
    }
  }

  void setMemoryLimit(long byteCount) {
    long initialBytes = queue.getCachedBytes();
    queue.setMemoryLimit(byteCount);
    if (queue.getCachedBytes() < initialBytes) {
      versions.prefetcher.considerAllVersions();
    }
  }

  void runMaintenance(boolean hasProbes) {
    probes.drainPages(counter::countNewProbes);
    diskLoader.countSingleProbes();
    clock.advanceTick(hasProbes);
    sampler.advanceTick(clock.getTick());
    counter.drainOutdatedVersions(versions::rateVersion);
    missWindow.unpinExpiredPages();
    readAheadWindow.unpinExpiredPages();
    importer.startTick();
    derivingSource.advanceTick();
    batchLoader.removeEndedLoads();
    pageLoader.cancelAbandonedReads();
    directoryLoader.removeCancelledWaiters();
    CacheWarmer.runTick(this);
    versions.retireVersions();
    sweeper.sweepNextVersions();
    versions.enforceMetadataBudget();
    versions.prefetcher.startTick();
    versions.prefetcher.startReads();
  }

  private void countMiss(CachedVersion cached, int id) {
    int entry = cached.table.findEntry(id >>> 16);
    if (id >>> 16 < cached.table.getFirstKey(entry)) {
      counter.reportLoad(cached, 1, 0);
      return;
    }
    CachedPage page = cached.table.getOrCreatePage(entry);
    boolean isDistinct = page.recordProbe(id);
    counter.countNewProbes(page);
    missWindow.pinPage(page);
    if (isDistinct) {
      observeMiss(cached);
    }
  }

  private void answerId(CachedVersion cached, int id, CompletableFuture<Boolean> result) {
    int entry = cached.table.findEntry(id >>> 16);
    CachedPage page = cached.table.getPage(entry);
    if (id >>> 16 < cached.table.getFirstKey(entry)) {
      result.complete(false);
      return;
    }
    byte answer = page != null && page.isCached() ? store.probe(page, id) : PageStore.NOT_CACHED;
    if (answer != PageStore.NOT_CACHED) {
      result.complete(answer == PageStore.PRESENT);
    } else if (!result.isDone()) {
      versions.prefetcher.extendMiss(cached, entry);
      pageLoader.readPage(
          cached,
          entry,
          Priority.CHECK,
          result,
          (bytes, offset) -> result.complete(Page.contains(bytes, offset, id)));
    }
  }
}
