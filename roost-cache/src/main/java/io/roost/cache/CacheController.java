package io.roost.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.PageLoader.Fetch;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Everything that changes the cache's content. Confined to the cache thread. */
final class CacheController {
  /** Readers may serve a replaced version for 2 s. Then its history is cleared. */
  private static final int RETIREMENT_TICKS = 2 * Popularity.TICKS_PER_SECOND;

  /** Each version is rated again at least this often. */
  private static final int SWEEP_TICKS = 4 * Popularity.TICKS_PER_SECOND;

  /** A check does not wait for a prefetch older than this, which the store may be throttling. */
  private static final int MAX_PREFETCH_WAIT_TICKS = 2;

  /** One part in this many of the metadata budget caches whole directories. */
  private static final int DIRECTORY_BUDGET_DIVISOR = 5;

  /** Maintenance keeps the tables between these shares of their budget, leaving room for more. */
  private static final double TRIMMED_BUDGET_SHARE = 0.85;

  private static final double MAX_UNTRIMMED_BUDGET_SHARE = 0.9;

  /** The amortized number of table entries that one hint may cause to be rated. */
  private static final int RATED_ENTRIES_PER_HINT = 64;

  /** An empty key range. */
  private static final int NO_KEY = -1;

  final VersionIndex index;
  final Popularity popularity;
  final EvictionQueue queue;
  final PageLoader pageLoader;
  final DirectoryLoader directoryLoader;
  private final Prefetcher prefetcher;
  private final ReservationBudget reservations;
  private final CacheSettings settings;
  private final CacheEnvironment environment;
  private final PageStore store;
  private final Executor cacheThread;
  private List<CachedVersion> sweepVersions = List.of();
  private int sweepIndex;
  private boolean knowsOwnedSlots;

  CacheController(
      CacheSettings settings,
      PageStore store,
      PageSource pageSource,
      CacheEnvironment environment,
      Executor cacheThread) {
    this.settings = settings;
    this.environment = environment;
    this.store = store;
    this.cacheThread = cacheThread;
    long directoryBytes = settings.metadataBytes() / DIRECTORY_BUDGET_DIVISOR;
    index = new VersionIndex(environment, settings.metadataBytes() - directoryBytes);
    popularity = new Popularity(settings, environment);
    queue = new EvictionQueue(store);
    reservations = new ReservationBudget(store.getCapacityBytes());
    pageLoader = new PageLoader(pageSource, cacheThread, () -> popularity.tick, this::admitPage);
    directoryLoader = new DirectoryLoader(pageSource, cacheThread, directoryBytes);
    prefetcher = new Prefetcher(settings, popularity, queue, pageLoader);
  }

  CompletableFuture<Boolean> answerMiss(SegmentVersion version, int id) {
    return openVersion(version, id >>> 16, id >>> 16, cached -> answerMiss(cached, id, null));
  }

  /** If the answer needs a read, {@code pageVisitor} first receives the verified page's bytes. */
  CompletableFuture<Boolean> answerMiss(
      CachedVersion cached, int id, @Nullable ObjLongConsumer<MemorySegment> pageVisitor) {
    PageTable table = cached.table;
    int entry = table.findEntry(id >>> 16);
    if (id >>> 16 < table.getFirstKey(entry)) {
      return completedFuture(false);
    }
    popularity.observeSlot(cached.getSlot(id >>> 16));
    CachedPage page = table.getOrCreatePage(entry);
    recordHit(cached, page);
    byte answer = store.probe(page, id);
    Fetch fetch = page.fetch;
    boolean needsRead =
        answer == SegmentCache.NOT_CACHED
            && (fetch == null
                || (fetch.priority != Priority.CHECK
                    && popularity.tick - fetch.startTick > MAX_PREFETCH_WAIT_TICKS));
    if (needsRead) {
      popularity.detectSurge(cached);
    }
    if (cached.estimateTick != popularity.tick) {
      rateVersion(cached);
    }
    var result = new CompletableFuture<Boolean>();
    if (answer != SegmentCache.NOT_CACHED) {
      result.complete(answer == SegmentCache.PRESENT);
    } else {
      (needsRead || fetch == null ? prefetcher.fetchMissedPage(cached, entry) : fetch)
          .addWaiter(id, pageVisitor, result);
    }
    prefetcher.startReads();
    return result;
  }

  /**
   * Counts a probe, on any thread. A read-ahead runs as a task of its own, because it can replace
   * the version's table and so invalidate the caller's entry indexes.
   */
  void recordHit(CachedVersion cached, CachedPage page) {
    if (page.cardinality != 0 && cached.recordHit(page, popularity.tick)) {
      cacheThread.execute(() -> readAhead(cached, page));
    }
  }

  /** Hints the pages after {@code page} to their owners. */
  private void readAhead(CachedVersion cached, CachedPage page) {
    if (!settings.isEnabled(Feature.READ_AHEAD)) {
      return;
    }
    var _ =
        getDirectory(cached.version)
            .thenAccept(directory -> {
              for (WarmHint hint :
                  Hints.planReadAhead(cached, directory, page.lastKey, popularity.tick)) {
                if (environment.ownsSlot(hint.slot())) {
                  var _ = applyHint(cached.version, hint);
                } else {
                  environment.sendHint(hint);
                }
              }
            });
  }

  CompletableFuture<Void> applyHint(SegmentVersion version, WarmHint hint) {
    return openVersion(
        version,
        hint.firstKey(),
        hint.lastKey(),
        cached -> {
          PageTable table = cached.table;
          int firstEntry = table.findEntry(hint.firstKey());
          int lastEntry = table.findEntry(hint.lastKey());
          lastEntry -= table.getFirstKey(lastEntry) > hint.lastKey() ? 1 : 0;
          if (firstEntry > lastEntry) {
            return CompletableFuture.allOf();
          }
          if (hint.hitRate() == Hints.READ_AHEAD_RATE) {
            popularity.observeSlot(hint.slot());
            for (int entry = firstEntry; entry <= lastEntry; entry++) {
              reservations.reservePage(table.getOrCreatePage(entry), popularity.tick);
            }
          } else {
            popularity.importHistory(cached, firstEntry, lastEntry, hint);
          }
          rateHintedRange(cached, firstEntry, lastEntry);
          CompletableFuture<Void> completion =
              prefetcher.considerRange(cached, firstEntry, lastEntry);
          prefetcher.startReads();
          return completion;
        });
  }

  /**
   * A handover sends hundreds of hints for a large version. Rating all its pages for each would be
   * quadratic and delay misses, so most hints rely on the previous estimate.
   */
  private void rateHintedRange(CachedVersion cached, int firstEntry, int lastEntry) {
    PageTable table = cached.table;
    cached.unratedHintCount++;
    if (cached.estimateTick != popularity.tick
        || cached.unratedHintCount * RATED_ENTRIES_PER_HINT >= table.getEntryCount()) {
      rateVersion(cached);
      return;
    }
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      CachedPage page = table.getPage(entry);
      if (page != null && page.isCached) {
        queue.updateRank(page, popularity.getRank(cached, table, entry));
      }
    }
  }

  void warmNewVersion(SegmentVersion version) {
    CachedVersion newest = index.findNewest(version.segment());
    if (newest == null || newest.version.version() >= version.version()) {
      return;
    }
    markReplaced(newest);
    if (settings.isEnabled(Feature.VERSION_WARMING)
        && (newest.hitCount > 0 || newest.hitRate > 0)) {
      var _ =
          openVersion(
              version,
              0,
              NO_KEY,
              cached -> {
                rateVersion(cached);
                prefetcher.startReads();
                return CompletableFuture.allOf();
              });
    }
  }

  void removeSegment(String segment) {
    for (CachedVersion cached = index.findNewest(segment); cached != null; cached = cached.older) {
      markReplaced(cached);
      removeVersion(cached);
    }
  }

  CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    return directoryLoader.loadDirectory(
        version,
        loaded -> {
          directoryLoader.retainDirectory(version, loaded.directory());
          MemorySegment object = loaded.object();
          for (int i = 0; object != null && i < loaded.directory().getPageCount(); i++) {
            if (isIntact(object, loaded.directory(), i)) {
              keepScannedPage(
                  version, loaded.directory(), i, object.asSlice(loaded.directory().getOffset(i)));
            }
          }
          return completedFuture(loaded.directory());
        });
  }

  /**
   * Caches a verified page if it needs no eviction, and is owned or belongs to a small object,
   * which scans do not send to its owner.
   */
  void keepScannedPage(
      SegmentVersion version, PageDirectory directory, int pageIndex, MemorySegment bytes) {
    int key = directory.getFirstKey(pageIndex);
    if (queue.getFreeBytes() >= directory.getLength(pageIndex)
        && !index.isAboveBudgetShare(TRIMMED_BUDGET_SHARE)
        && (DirectoryLoader.isReadWhole(version)
            || environment.ownsSlot(
                Partitioning.getSlot(
                    version.segment(),
                    version.getLayout(),
                    environment.getReaderCount(),
                    key << 16)))) {
      CachedVersion cached = addVersion(version, directory, key, key);
      admitPage(cached, cached.table.getOrCreatePage(cached.table.findEntry(key)), bytes, 0);
    }
  }

  List<WarmHint> exportHints(IntPredicate slots) {
    return Hints.describeCachedPages(index.listVersions(), popularity, slots);
  }

  void updateOwnedSlots() {
    knowsOwnedSlots = true;
    popularity.updateOwnedSlots();
  }

  /** Rates the next share of the versions again, and enforces the metadata budget. */
  void runMaintenance(boolean hadProbes) {
    if (hadProbes) {
      popularity.advanceTick();
      if (popularity.tick % SWEEP_TICKS == 0) {
        sweepVersions = index.listVersions();
        sweepIndex = 0;
      }
      int endIndex =
          Math.min(
              sweepVersions.size(), sweepIndex + Math.ceilDiv(sweepVersions.size(), SWEEP_TICKS));
      for (; sweepIndex < endIndex; sweepIndex++) {
        sweepVersion(sweepVersions.get(sweepIndex));
      }
      prefetcher.startReads();
    }
    if (index.isAboveBudgetShare(MAX_UNTRIMMED_BUDGET_SHARE)) {
      List<CachedVersion> versions = index.listVersions();
      versions.sort(Comparator.comparingDouble(CachedVersion::getRetentionValue));
      for (int i = 0; i < versions.size() && index.isAboveBudgetShare(TRIMMED_BUDGET_SHARE); i++) {
        removeVersion(versions.get(i));
      }
    }
  }

  private void sweepVersion(CachedVersion cached) {
    if (!cached.isRemoved) {
      rateVersion(cached);
      if (cached.isReplaced && cached.retirementTick <= popularity.tick && cached.hitRate == 0) {
        removeVersion(cached);
      }
    }
  }

  /** Runs {@code action} once the version's table covers {@code firstKey..lastKey}. */
  <T> CompletableFuture<T> openVersion(
      SegmentVersion version,
      int firstKey,
      int lastKey,
      Function<CachedVersion, CompletableFuture<T>> action) {
    CachedVersion known = index.findCovering(version, firstKey, lastKey);
    if (known != null) {
      return action.apply(known);
    }
    return directoryLoader.loadDirectory(
        version,
        loaded -> {
          PageDirectory directory = loaded.directory();
          MemorySegment object = loaded.object();
          if (object == null) {
            return action.apply(addVersion(version, directory, firstKey, lastKey));
          }
          CachedVersion cached = addVersion(version, directory, 0, Character.MAX_VALUE);
          popularity.observeSlot(cached.getSlot(0));
          popularity.updateEstimate(cached);
          for (int i = 0; i < directory.getPageCount(); i++) {
            if (isIntact(object, directory, i)) {
              admitPage(cached, cached.table.getOrCreatePage(i), object, directory.getOffset(i));
            }
          }
          return action.apply(cached);
        });
  }

  /** A query that needs a page which fails here reads it again, and then reports the corruption. */
  private static boolean isIntact(MemorySegment object, PageDirectory directory, int pageIndex) {
    try {
      Page.verify(
          object,
          directory.getOffset(pageIndex),
          directory.getLength(pageIndex),
          directory.getChecksum(pageIndex));
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  private CachedVersion addVersion(
      SegmentVersion version, PageDirectory directory, int firstKey, int lastKey) {
    if (!knowsOwnedSlots) {
      updateOwnedSlots();
    }
    boolean isNew = index.findVersion(version) == null;
    CachedVersion newest = index.findNewest(version.segment());
    CachedVersion cached = index.addVersion(version, directory, firstKey, lastKey);
    if (isNew) {
      popularity.startHistory(cached);
      if (newest != null && newest.version.version() < version.version()) {
        popularity.inheritHistory(cached, newest);
        markReplaced(newest);
      }
    }
    return cached;
  }

  private void markReplaced(CachedVersion cached) {
    if (!cached.isReplaced) {
      cached.isReplaced = true;
      cached.retirementTick = popularity.tick + RETIREMENT_TICKS;
    }
  }

  private void admitPage(CachedVersion cached, CachedPage page, MemorySegment source, long offset) {
    if (!page.isCached && !cached.isRemoved) {
      PageTable table = cached.table;
      int entry = table.findEntry(page.firstKey);
      page.cachedLength =
          (char) popularity.getCachedLength(table, entry, Page.getChunkCount(source, offset));
      queue.offerPage(page, popularity.getRank(cached, table, entry), source, offset);
    }
  }

  private void rateVersion(CachedVersion cached) {
    cached.unratedHintCount = 0;
    popularity.updateEstimate(cached);
    PageTable table = cached.table;
    double cachedHitRate = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      CachedPage page = table.getPage(entry);
      if (page == null) {
        continue;
      }
      if (page.isCached) {
        queue.updateRank(page, popularity.getRank(cached, table, entry));
        cachedHitRate += popularity.getHitRate(cached, table, entry);
      } else if (page.hitCount == 0
          && page.fetch == null
          && page.reservedUntilTick <= popularity.tick
          && popularity.tick - page.lastHitTick > Hints.RESERVATION_TICKS) {
        table.removePage(entry);
      }
    }
    cached.cachedHitRate = (float) cachedHitRate;
    index.updateHeapBytes(cached);
    prefetcher.considerVersion(cached);
  }

  /** Does nothing while a read is in flight. */
  private void removeVersion(CachedVersion cached) {
    if (cached.pendingReadCount > 0) {
      return;
    }
    cached.table.forEachPage(page -> {
      if (page.isCached) {
        queue.evictPage(page);
      }
    });
    index.removeVersion(cached);
  }
}
