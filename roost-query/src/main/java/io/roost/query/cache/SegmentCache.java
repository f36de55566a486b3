package io.roost.query.cache;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.query.cache.DirectoryLoader.LoadedDirectory;
import io.roost.query.fetch.RangeFetcher;
import io.roost.query.fetch.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A reader's cache of verified pages. Thread-safe; no method blocks on I/O. Loads on demand only.
 */
public final class SegmentCache {
  public static final byte ABSENT = 0;
  public static final byte PRESENT = 1;
  public static final byte NOT_CACHED = 2;

  private final Executor cacheThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("roost-cache").daemon().factory());
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final CacheSettings settings;
  private final PageStore store;
  private final VersionIndex index;
  private final TinyLfuPolicy policy;
  private final PageLoader pageLoader;
  private final DirectoryLoader directoryLoader;

  public SegmentCache(
      CacheSettings settings,
      RangeFetcher fetcher,
      CacheEnvironment environment,
      LongSupplier nanoClock) {
    this.settings = settings;
    store = new PageArena(settings.dataBytes());
    index = new VersionIndex(environment);
    policy = new TinyLfuPolicy(store);
    pageLoader = new PageLoader(fetcher, cacheThread, policy::offerPage);
    directoryLoader = new DirectoryLoader(fetcher, cacheThread, settings.metadataBytes() / 4);
  }

  /** Answers from the cache without locks or allocation: PRESENT, ABSENT or NOT_CACHED. */
  public byte probe(SegmentVersion version, int id) {
    CachedVersion cached = index.findVersion(version);
    if (cached == null) {
      return NOT_CACHED;
    }
    PageTable table = cached.table;
    int entry = table.findEntry(id >>> 16);
    CachedPage page = table.getPage(entry);
    byte result =
        id >>> 16 < table.getFirstKey(entry)
            ? ABSENT
            : page == null ? NOT_CACHED : store.probe(page, id);
    if (result != NOT_CACHED) {
      hitCount.increment();
      if (page != null) {
        policy.recordHit(page);
      }
    }
    return result;
  }

  /** Sets {@code results[i]} to the probe of {@code ids[i]} in {@code versions[i]}. */
  public void probeAll(SegmentVersion[] versions, int[] ids, int count, byte[] results) {
    for (int i = 0; i < count; i++) {
      results[i] = probe(versions[i], ids[i]);
    }
  }

  /** Answers a probe that missed, sharing the store read with other waiters. */
  public CompletableFuture<Boolean> load(SegmentVersion version, int id) {
    missCount.increment();
    int key = id >>> 16;
    return submit(() -> {
      CachedVersion cached = index.findCovering(version, key, key);
      return cached != null
          ? loadPage(cached, id)
          : directoryLoader.loadDirectory(
              version, loaded -> loadPage(addVersion(version, loaded, key), id));
    });
  }

  private CachedVersion addVersion(SegmentVersion version, LoadedDirectory loaded, int key) {
    CachedVersion cached = index.addVersion(version, loaded.directory(), key, key);
    MemorySegment object = loaded.object();
    PageTable table = cached.table;
    for (int entry = 0; object != null && table.isPage(entry); entry++) {
      try {
        Page.verify(
            object, table.getOffset(entry), table.getLength(entry), table.getChecksum(entry));
        policy.offerPage(cached, table.getOrCreatePage(entry), object, table.getOffset(entry));
      } catch (CorruptDataException _) {
        // A check that needs this page reads it again, and fails if it is still corrupt.
      }
    }
    return cached;
  }

  private CompletableFuture<Boolean> loadPage(CachedVersion cached, int id) {
    byte answer = probe(cached.version, id);
    if (answer != NOT_CACHED) {
      hitCount.decrement();
      return CompletableFuture.completedFuture(answer == PRESENT);
    }
    int entry = cached.table.findEntry(id >>> 16);
    PageLoader.Fetch fetch = cached.table.getOrCreatePage(entry).fetch;
    var result = new CompletableFuture<Boolean>();
    (fetch != null ? fetch : pageLoader.fetchPages(cached, entry, entry, Priority.CHECK))
        .addWaiter(id, result);
    index.updateHeapBytes(cached);
    return result;
  }

  /** Reports a newer version. A demand-only cache loads it at its first miss. */
  public void onNewVersion(SegmentVersion version) {}

  /** Frees a deleted segment's pages. */
  public void onDelete(String segment) {
    cacheThread.execute(() -> {
      for (CachedVersion cached; (cached = index.findNewest(segment)) != null; ) {
        removeVersion(cached);
      }
    });
  }

  /** Returns the verified directory, shared and cached. */
  public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    return submit(() ->
        directoryLoader.loadDirectory(
            version,
            loaded -> {
              directoryLoader.retainDirectory(version, loaded.directory());
              return CompletableFuture.completedFuture(loaded.directory());
            }));
  }

  /** Returns whether the page whose first chunk key is {@code firstKey} is cached. */
  public boolean hasPage(SegmentVersion version, int firstKey) {
    CachedPage page = index.findPage(version, firstKey);
    return page != null && page.isCached;
  }

  /** Writes a cached page in its stored form, without counting a hit. False if not cached. */
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    CachedPage page = index.findPage(version, firstKey);
    return page != null && store.copyPage(page, destination);
  }

  /** Offers a page that a scan has verified. A demand-only cache declines it. */
  public void offerPage(
      SegmentVersion version, PageDirectory directory, int pageIndex, MemorySegment page) {}

  /** Returns the hints for a handover of the matching slots. A demand-only cache has none. */
  public List<WarmHint> exportHints(IntPredicate slots) {
    return List.of();
  }

  /** Takes a hint. A demand-only cache ignores it. */
  public CompletableFuture<Void> warm(SegmentVersion version, WarmHint hint) {
    return CompletableFuture.allOf();
  }

  /** Reports a change of the member list. */
  public void onPlacementChange() {}

  /** Enforces the metadata budget. Call it every 100 ms. */
  public void runMaintenance() {
    cacheThread.execute(() -> {
      long limitBytes = settings.metadataBytes() * 3 / 4;
      if (index.getHeapBytes() > limitBytes) {
        List<CachedVersion> versions = index.listVersions();
        var shares = new java.util.IdentityHashMap<CachedVersion, Double>();
        versions.forEach(cached -> shares.put(cached, getCachedShare(cached.table)));
        versions.sort(
            java.util.Comparator.comparingDouble(cached -> shares.getOrDefault(cached, 0.0)));
        for (int i = 0; index.getHeapBytes() > limitBytes * 0.9; i++) {
          removeVersion(versions.get(i));
        }
      }
    });
  }

  private static double getCachedShare(PageTable table) {
    double cachedCount = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      CachedPage page = table.getPage(entry);
      cachedCount += page != null && page.isCached ? 1 : 0;
    }
    return cachedCount / table.getEntryCount();
  }

  public CacheStatistics getStatistics() {
    return new CacheStatistics(
        hitCount.sum(),
        missCount.sum(),
        policy.cachedBytes,
        store.getCapacityBytes(),
        index.getHeapBytes(),
        policy.pageCount,
        policy.evictionCount,
        0);
  }

  private void removeVersion(CachedVersion cached) {
    for (int entry = 0; entry < cached.table.getEntryCount(); entry++) {
      CachedPage page = cached.table.getPage(entry);
      if (page != null) {
        policy.evictPage(page);
      }
    }
    index.removeVersion(cached);
  }

  private <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, cacheThread);
  }
}
