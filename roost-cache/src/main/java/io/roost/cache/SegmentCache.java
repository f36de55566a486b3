package io.roost.cache;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.ProbeBuffer;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.ReadCost;
import io.roost.cache.memory.PageArena;
import io.roost.cache.memory.PageStore;
import io.roost.cache.policy.EvictionQueue;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.wire.TopSegments;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A reader's cache of verified pages, which keeps those with the most hits per byte. Thread-safe;
 * no method blocks on I/O.
 *
 * <p>A probe takes no lock and allocates nothing. Every change of the content runs on one cache
 * thread, so an event loop never waits for eviction or encoding. The methods that take a page's
 * bytes borrow that thread's role by taking its lock, and must not be called from an event loop.
 */
public final class SegmentCache {
  public static final byte ABSENT = PageStore.ABSENT;
  public static final byte PRESENT = PageStore.PRESENT;
  public static final byte NOT_CACHED = PageStore.NOT_CACHED;

  private final Object controllerLock = new Object();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder remoteCheckMissCount = new LongAdder();
  private final LongAdder remoteBatchMissCount = new LongAdder();
  private final MissBurstDetector missBursts = new MissBurstDetector();
  private final PageStore store;
  final Executor cacheThread;
  final CacheController controller;
  private final FleetUpdates fleetUpdates;
  private final VersionIndex index;
  private final ProbeBuffer probes;
  private long lastProbeCount;
  private volatile long memoryLimitBytes;
  private final AtomicBoolean hasNewMemoryLimit = new AtomicBoolean(true);

  public SegmentCache(CacheSettings settings, PageSource pageSource) {
    this(
        settings,
        new PageArena(settings.dataBytes()),
        pageSource,
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("roost-cache").daemon().factory()));
    controller.pageLoader.setNanoClock(System::nanoTime);
  }

  /**
   * Creates a cache whose {@code executor} runs tasks in order and never inside {@code execute}.
   */
  public SegmentCache(
      CacheSettings settings, PageStore store, PageSource pageSource, Executor executor) {
    this.store = store;
    memoryLimitBytes = settings.dataBytes();
    cacheThread =
        task ->
            executor.execute(() -> {
              synchronized (controllerLock) {
                applyMemoryLimit();
                task.run();
              }
            });
    controller = new CacheController(settings, store, pageSource, cacheThread);
    fleetUpdates = new FleetUpdates(settings, controller, cacheThread);
    index = controller.index;
    probes = controller.probes;
  }

  /**
   * Returns {@link #PRESENT}, {@link #ABSENT}, or {@link #NOT_CACHED} if {@link #load} is needed.
   */
  public byte probe(SegmentVersion version, int id) {
    CachedVersion cached = index.findVersion(version);
    CachedPage page = cached == null ? null : cached.table.findPage(id >>> 16);
    if (page == null) {
      if (cached == null || !isOutsideObject(version, id)) {
        return probeSuccessors(cached, id);
      }
      hitCount.increment();
      return ABSENT;
    }
    byte result = page.cardinality == 0 ? ABSENT : store.probe(page, id);
    if (result == NOT_CACHED) {
      return probeSuccessors(cached, id);
    }
    hitCount.increment();
    probes.recordProbe(page, id);
    return result;
  }

  private byte probeSuccessors(@Nullable CachedVersion cached, int id) {
    byte result = cached == null ? NOT_CACHED : controller.derivedPages.probe(cached, id);
    if (result != NOT_CACHED) {
      hitCount.increment();
    }
    return result;
  }

  /** Creates the scratch state for one thread's probes of many ids. */
  public BatchProber createProber() {
    return new BatchProber(controller, hitCount);
  }

  /**
   * Answers a probe that missed. The store read is shared. It is dropped if it is slow to finish
   * and the futures of all its waiters are cancelled.
   */
  public CompletableFuture<Boolean> load(SegmentVersion version, int id) {
    missCount.increment();
    controller.sampler.recordMisses(version, id, 1);
    return controller.diskLoader.load(
        version,
        id,
        () ->
            submitLoad(
                version,
                1,
                remoteCheckMissCount,
                result -> controller.answerMiss(version, id, result)));
  }

  /**
   * Answers many probes that missed, with one store read for nearby pages.
   *
   * @param sortedIds in unsigned order
   */
  public CompletableFuture<boolean[]> loadAll(SegmentVersion version, int[] sortedIds) {
    missCount.add(sortedIds.length);
    if (sortedIds.length > 0) {
      controller.sampler.recordMisses(version, sortedIds[sortedIds.length / 2], sortedIds.length);
    }
    return controller.diskLoader.loadAll(
        version,
        sortedIds,
        ids ->
            submitLoad(
                version,
                ids.length,
                remoteBatchMissCount,
                result -> controller.batchLoader.startLoad(version, ids, result)));
  }

  /**
   * Reports a single check that the disk or a peer answers. Many of these in one place load their
   * page at once, whatever this reader's role, since prefetch and the planner need too long.
   */
  public void observeIndirectMiss(SegmentVersion version, int id) {
    if (missBursts.recordMiss(version, id, controller.clock.getTick())) {
      var _ =
          CompletableFuture.runAsync(
              () -> controller.answerMiss(version, id, new CompletableFuture<>()), cacheThread);
    }
  }

  /** Estimates what a {@link #load} of {@code id} would cost now. Takes no lock. */
  public ReadCost getReadCost(SegmentVersion version, int id) {
    return controller.disk.holdsKeys(version, id >>> 16, id >>> 16)
        ? ReadCost.DISK
        : controller.pageLoader.getReadCost(index.findVersion(version), id >>> 16);
  }

  /** Loads the pages of a newly published version whose predecessors were worth caching. */
  public void onNewVersion(SegmentVersion version) {
    if (index.findNewest(version.segment()) != null) {
      cacheThread.execute(() -> controller.loadNewVersion(version));
    }
  }

  /** Frees a deleted segment's pages. */
  public void onDelete(String segment) {
    if (index.findNewest(segment) != null) {
      cacheThread.execute(() -> controller.removeSegment(segment));
    }
  }

  /** Returns the verified directory, shared and cached. */
  public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    PageDirectory directory = findDirectory(version);
    return directory != null
        ? CompletableFuture.completedFuture(directory)
        : submitComposed(() -> controller.importer.loadScanDirectory(version));
  }

  /** Returns the verified directory if this reader has all of it. */
  public @Nullable PageDirectory findDirectory(SegmentVersion version) {
    PageDirectory directory = controller.directoryLoader.findDirectory(version);
    CachedVersion cached = index.findVersion(version);
    if (directory == null && cached != null) {
      directory = cached.table.toDirectory();
      if (directory != null && !CachedVersion.isReadWhole(version)) {
        controller.directoryLoader.retainDirectory(version, directory);
      }
    }
    return directory;
  }

  /** Returns whether a {@link #load} of {@code id} would read the directory and then the page. */
  public boolean needsTwoReads(SegmentVersion version, int id) {
    return !CachedVersion.isReadWhole(version)
        && index.findCovering(version, id >>> 16, id >>> 16) == null;
  }

  /** Returns whether the cache has a record of {@code version}, and so may answer for it. */
  public boolean hasVersion(SegmentVersion version) {
    return index.findVersion(version) != null;
  }

  /** Returns whether the page whose first chunk key is {@code firstKey} is cached. */
  public boolean hasPage(SegmentVersion version, int firstKey) {
    CachedVersion cached = index.findVersion(version);
    return DerivedPages.isCached(index.findPage(version, firstKey))
        || (cached != null && controller.derivedPages.hasPage(cached, firstKey));
  }

  /** Writes a cached page in its stored form, without counting a hit. False if not cached. */
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    CachedPage page = index.findPage(version, firstKey);
    CachedVersion cached = index.findVersion(version);
    return (page != null && store.copyPage(page, destination))
        || (cached != null && controller.derivedPages.copyPage(cached, firstKey, destination));
  }

  /** Offers a page that a scan has verified. Scans together displace at most 1% of the cache. */
  public void offerPage(
      SegmentVersion version, PageDirectory directory, int pageIndex, MemorySegment page) {
    if (controller.importer.acceptsScannedPages()) {
      synchronized (controllerLock) {
        controller.importer.offerPage(version, directory, pageIndex, page, /* isScanned= */ true);
      }
    }
  }

  /**
   * Offers verified pages that were read for a peer, which are kept if they outrank their victims.
   *
   * @param bytes the pages from {@code startIndex} on, valid until the future completes
   */
  public CompletableFuture<Void> offerPeerPages(
      SegmentVersion version, PageDirectory directory, int startIndex, MemorySegment bytes) {
    return CompletableFuture.runAsync(
        () -> {
          for (int i = startIndex, offset = 0;
              offset < bytes.byteSize();
              offset += directory.getLength(i++)) {
            controller.importer.offerPage(
                version, directory, i, bytes.asSlice(offset), /* isScanned= */ false);
          }
        },
        cacheThread);
  }

  /**
   * Caches a page of {@code next} in the memory of the pages of {@code base} that end in its key
   * range. It starts no prefetch, and {@code base} is never prefetched again.
   *
   * @param page the verified bytes, or null if the page is the same in both versions
   */
  public void replacePage(
      SegmentVersion base,
      SegmentVersion next,
      PageDirectory nextDirectory,
      int pageIndex,
      @Nullable MemorySegment page) {
    synchronized (controllerLock) {
      controller.importer.replacePage(base, next, nextDirectory, pageIndex, page);
    }
  }

  /** Sets this reader's roles. Until the first call, it is a replica of everything. */
  public void setAssignment(LocalAssignment assignment) {
    cacheThread.execute(() -> fleetUpdates.setAssignment(assignment));
  }

  /** Returns the assignment in effect, or null before the first. */
  public @Nullable LocalAssignment getAssignment() {
    return index.getAssignment();
  }

  /** Returns the probes that were answered or loaded since the last call. */
  public CompletableFuture<List<SegmentLoad>> drainLoad() {
    return CompletableFuture.supplyAsync(
        () -> {
          probes.drainPages(controller.counter::countNewProbes);
          return controller.counter.drainLoad();
        },
        cacheThread);
  }

  public CompletableFuture<CacheSample> drainSample() {
    return CompletableFuture.supplyAsync(fleetUpdates::drainSample, cacheThread);
  }

  /** Sets how the probes of a segment are spread over its ids. */
  public void setKeyWeights(KeyDistribution weights) {
    cacheThread.execute(() -> controller.popularity.setKeyWeights(weights));
  }

  /** Takes in fleet-wide rates, and starts to prefetch this reader's share of their segments. */
  public CompletableFuture<Void> applyRates(
      List<SegmentRate> rates, Function<String, @Nullable SegmentVersion> findLatestVersion) {
    controller.disk.applyRates(rates);
    return CompletableFuture.runAsync(
        () -> fleetUpdates.applyRates(rates, findLatestVersion), cacheThread);
  }

  /**
   * Measures what is still to be loaded of {@code segment}, or of all segments if it is null. It
   * visits every page, so call it only while the share is new.
   */
  public CompletableFuture<LoadProgress> measureProgress(@Nullable String segment) {
    return CompletableFuture.supplyAsync(() -> fleetUpdates.measureProgress(segment), cacheThread);
  }

  /** Drives aging, eviction order and prefetch. Call it every 100 ms. */
  public void runMaintenance() {
    cacheThread.execute(() -> {
      long probeCount = hitCount.sum() + missCount.sum();
      controller.runMaintenance(probeCount > lastProbeCount);
      lastProbeCount = probeCount;
    });
  }

  /**
   * Limits the memory for pages to {@code byteCount} or to {@link CacheSettings#dataBytes},
   * whichever is less. The caller returns the rest to the kernel, and the cache thread evicts the
   * affected pages before any queued task.
   */
  public void setMemoryLimit(long byteCount) {
    memoryLimitBytes = byteCount;
    store.releaseMemory(byteCount);
    hasNewMemoryLimit.set(true);
    cacheThread.execute(() -> {});
  }

  /** Limits the heap of the index. The next {@link #runMaintenance} evicts the excess. */
  public void setMetadataLimit(long byteCount) {
    controller.metadataBudget.setLimitBytes(byteCount);
  }

  /**
   * Makes reads longer while the store limits their number. {@code rateLimits} maps an object key
   * to its reads per second, or to infinity.
   */
  public void followRateLimits(ToDoubleFunction<String> rateLimits) {
    cacheThread.execute(() -> controller.pageLoader.setRateLimits(rateLimits));
  }

  private void applyMemoryLimit() {
    if (hasNewMemoryLimit.getAndSet(false)) {
      controller.setMemoryLimit(memoryLimitBytes);
    }
  }

  /** Returns about how much of the process's resident memory holds pages or their garbage. */
  public long getResidentBytes() {
    return store.getResidentBytes();
  }

  /**
   * Returns this reader's part of {@code roost top}. It visits every page, on the caller's thread.
   */
  public TopSegments summarizeLoad(TopSegments.Order order) {
    return controller.sampler.summarizeLoad(order, store.getCapacityBytes());
  }

  public CacheStatistics getStatistics() {
    EvictionQueue queue = controller.queue;
    return new CacheStatistics(
        hitCount.sum(),
        missCount.sum(),
        remoteCheckMissCount.sum(),
        remoteBatchMissCount.sum(),
        queue.getCachedBytes(),
        store.getCapacityBytes(),
        controller.metadataBudget.getUsedBytes(),
        queue.getPageCount(),
        queue.getEvictionCount(),
        controller.versions.prefetcher.getPrefetchedBytes());
  }

  private static boolean isOutsideObject(SegmentVersion version, int id) {
    return id >>> 16 < version.object().firstKey() || id >>> 16 > version.object().lastKey();
  }

  /** Runs {@code task} on the cache thread, with the returned future for it to complete. */
  private <T> CompletableFuture<T> submitLoad(
      SegmentVersion version, int idCount, LongAdder counter, Consumer<CompletableFuture<T>> task) {
    counter.add(idCount);
    controller.sampler.recordRemoteMisses(version, idCount);
    var result = new CompletableFuture<T>();
    cacheThread.execute(() -> {
      try {
        task.accept(result);
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    });
    return result;
  }

  private <T> CompletableFuture<T> submitComposed(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, cacheThread);
  }
}
