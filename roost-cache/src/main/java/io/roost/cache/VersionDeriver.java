package io.roost.cache;

import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.DerivingPageSource.Change;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.Successor;
import io.roost.cache.load.ChangeBlockLoader;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeIndex.Block;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Converts the cached pages of a version into those of the next, if that has a change set.
 * Thread-safe; no method blocks.
 *
 * <p>Each verified page takes over the memory of the pages that it was derived from, so the cache
 * never holds both versions, and the old one is answered through its {@link Successor}. The new
 * version is not prefetched until its derivation has ended, however that ends. The derivations of
 * one segment run in the order of their versions.
 *
 * <p>A derivation reserves the heap for the change sets and directories of all versions that it
 * spans before it reads any. Until they fit, its segment waits with only its newest version.
 */
public final class VersionDeriver {
  /** Bounds both the versions that wait for their turn and those that polls have skipped. */
  private static final int MAX_VERSION_GAP = 16;

  /** The large changes being read may take this share of the metadata budget. */
  private static final double MAX_LOADING_SHARE = 0.4;

  /** The change sets and directories of running derivations may take this share of it. */
  private static final double MAX_RESERVED_SHARE = 0.2;

  /** The futures of one version's derivation, and the index of a large change. */
  private static final int VERSION_BYTES = 8 << 10;

  private final SegmentCache cache;
  private final CacheController controller;
  private final Executor cacheThread;
  private final Function<SegmentVersion, CompletableFuture<Optional<ChangeRecord>>> changeSets;
  private final ChangeBlockLoader blockLoader;
  private final Executor worker;
  private volatile Consumer<SegmentVersion> listener = _ -> {};
  private final LongAdder derivedBytes = new LongAdder();

  /** The derivations in progress, oldest first. Confined to the cache thread. */
  private final Map<String, Deque<CompletableFuture<?>>> derivationsBySegment = new HashMap<>();

  /** The versions that wait for heap, in order of arrival. Confined to the cache thread. */
  private final SequencedMap<String, SegmentVersion> waitingVersions = new LinkedHashMap<>();

  /** The heap of the large changes that are being read. */
  private final AtomicLong loadingBytes = new AtomicLong();

  /** The sum of {@link #estimateHeapBytes} over the running derivations. */
  private final AtomicLong reservedBytes = new AtomicLong();

  /**
   * Creates a deriver.
   *
   * @param changeSets reads a version's change set, and fails after a short timeout
   * @param fetcher reads the blocks of large changes
   * @param worker encodes pages, on a thread that is no event loop
   */
  public VersionDeriver(
      SegmentCache cache,
      Function<SegmentVersion, CompletableFuture<Optional<ChangeRecord>>> changeSets,
      RangeFetcher fetcher,
      Executor worker) {
    this.cache = cache;
    this.changeSets = changeSets;
    this.worker = worker;
    blockLoader = new ChangeBlockLoader(fetcher);
    controller = cache.controller;
    cacheThread = cache.cacheThread;
  }

  /** Derives what it can, and then acts like {@link SegmentCache#onNewVersion}. */
  public void onNewVersion(SegmentVersion version) {
    if (controller.index.findNewest(version.segment()) != null) {
      cacheThread.execute(() -> queueDerivation(version));
    }
  }

  /**
   * {@code listener} receives, on the worker, each version whose small change set has been applied.
   * A large one takes readers unequal times.
   */
  public void setListener(Consumer<SegmentVersion> listener) {
    this.listener = listener;
  }

  /** Returns the stored size of all pages that were derived or passed on unchanged. */
  public long getDerivedBytes() {
    return derivedBytes.sum();
  }

  /** Returns the heap that running derivations hold outside the cache's index. */
  public long getHeapBytes() {
    return loadingBytes.get() + reservedBytes.get();
  }

  private void queueDerivation(SegmentVersion version) {
    if (!ChangeSet.isWrittenFor(version, 0)) {
      controller.loadNewVersion(version);
      return;
    }
    waitingVersions.merge(
        version.segment(),
        version,
        (waiting, next) -> next.version() >= waiting.version() ? next : waiting);
    startWaitingDerivations();
  }

  private void startWaitingDerivations() {
    while (!waitingVersions.isEmpty()) {
      SegmentVersion version = waitingVersions.pollFirstEntry().getValue();
      if (!tryStartDerivation(version)) {
        waitingVersions.putFirst(version.segment(), version);
        return;
      }
    }
  }

  /** Returns false if {@code version} must wait for the heap of a running derivation. */
  private boolean tryStartDerivation(SegmentVersion version) {
    CachedVersion known = controller.index.findVersion(version);
    if (known != null && known.isDerivationStarted) {
      return true;
    }
    var queue = derivationsBySegment.getOrDefault(version.segment(), new ArrayDeque<>());
    if (queue.size() == MAX_VERSION_GAP || !hasCachedPredecessor(version)) {
      controller.loadNewVersion(version);
      return true;
    }
    long heapBytes = estimateHeapBytes(version);
    if (reservedBytes.get() > 0
        && reservedBytes.get() + heapBytes
            > MAX_RESERVED_SHARE * controller.metadataBudget.getLimitBytes()) {
      return false;
    }
    CompletableFuture<?> derivation =
        deriveVersion(version, queue.isEmpty() ? CompletableFuture.allOf() : queue.getLast());
    reservedBytes.addAndGet(heapBytes);
    queue.add(derivation);
    derivationsBySegment.put(version.segment(), queue);
    var _ =
        derivation.thenRun(() -> {
          var _ = queue.removeFirst();
          if (queue.isEmpty()) {
            derivationsBySegment.remove(version.segment());
          }
          reservedBytes.addAndGet(-heapBytes);
          controller.loadNewVersion(version);
          startWaitingDerivations();
        });
    return true;
  }

  /** Returns the heap for {@code version} and the skipped versions that its derivation follows. */
  private long estimateHeapBytes(SegmentVersion version) {
    long versionCount = 1;
    for (CachedVersion cached = controller.index.findNewest(version.segment());
        cached != null;
        cached = cached.older) {
      long gap = version.version() - cached.version.version();
      if (gap > 0 && gap <= MAX_VERSION_GAP) {
        versionCount = gap;
        if (cached.isDerivationStarted) {
          break;
        }
      }
    }
    return versionCount
        * (VERSION_BYTES
            + (long) Integer.BYTES * ChangeSet.getMaxIdCount(version)
            + version.object().directoryLength());
  }

  /** Returns a future that completes normally, on the cache thread and after {@code previous}. */
  private CompletableFuture<?> deriveVersion(
      SegmentVersion version, CompletableFuture<?> previous) {
    CachedVersion next = controller.versions.getOrAddVersion(version);
    next.isDerivationStarted = true;
    next.isDerivable = true;
    var change = new CompletableFuture<Change>();
    controller.derivingSource.changes.put(version, change);
    CompletableFuture<Optional<ChangeRecord>> read = changeSets.apply(version);
    CompletableFuture<PageDirectory> directory = cache.getDirectory(version);
    return previous
        .thenCompose(_ -> read)
        .thenComposeAsync(
            changeSet ->
                changeSet
                    .map(found -> applyChangeSet(found, next, directory, change))
                    .orElseGet(CompletableFuture::allOf),
            cacheThread)
        .handleAsync(
            (_, _) -> {
              next.isDerivable = false;
              controller.derivingSource.changes.remove(version, change);
              change.cancel(false);
              return next;
            },
            cacheThread);
  }

  private CompletableFuture<Void> applyChangeSet(
      ChangeRecord changeSet,
      CachedVersion next,
      CompletableFuture<PageDirectory> directory,
      CompletableFuture<Change> change) {
    CachedVersion known = controller.index.findVersion(changeSet.base());
    boolean isBaseSkipped =
        (known == null || !known.isDerivationStarted) && hasCachedPredecessor(changeSet.base());
    return CompletableFuture.allOf(
            directory,
            isBaseSkipped ? deriveVersion(changeSet.base(), CompletableFuture.allOf()) : directory)
        .thenComposeAsync(
            _ -> {
              CachedVersion base = controller.index.findVersion(changeSet.base());
              return base == null || next.isRemoved
                  ? CompletableFuture.allOf()
                  : derivePages(changeSet, base, next, directory.resultNow(), change);
            },
            cacheThread);
  }

  private CompletableFuture<Void> derivePages(
      ChangeRecord changeSet,
      CachedVersion base,
      CachedVersion next,
      PageDirectory directory,
      CompletableFuture<Change> change) {
    // The table must be complete before the ids take their part of the metadata budget.
    next.includesStandbyPages |= base.includesStandbyPages;
    controller.versions.addRolePages(next.version, directory);
    var keys = new BitSet();
    for (int i = 0; i < directory.getPageCount(); i++) {
      if (DerivedPages.coversKeys(base.table, directory.getFirstKey(i), directory.getLastKey(i))) {
        keys.set(directory.getFirstKey(i), directory.getLastKey(i) + 1);
      }
    }
    return loadIds(changeSet, next.version, keys)
        .thenComposeAsync(
            ids -> {
              var successor = new Successor(next, ids);
              base.successor = successor;
              controller.index.updateHeapBytes(base);
              var _ = controller.versions.switches.updateWeights(next.version.segment());
              change.complete(new Change(base, ids, keys));
              return CompletableFuture.runAsync(
                  () -> {
                    replacePages(base, successor, directory, keys);
                    if (changeSet instanceof ChangeSet) {
                      listener.accept(next.version);
                    }
                  },
                  worker);
            },
            cacheThread);
  }

  /** Returns inverted ids that are complete in the chunks {@code keys}. */
  private CompletableFuture<InvertedIds> loadIds(
      ChangeRecord record, SegmentVersion version, BitSet keys) {
    return switch (record) {
      case ChangeSet changeSet -> CompletableFuture.completedFuture(changeSet.ids());
      case ChangeIndex index ->
          loadBlocks(
              version,
              index.blocks().stream()
                  .filter(block -> {
                    int key = keys.nextSetBit(block.firstKey());
                    return key >= 0 && key <= block.lastKey();
                  })
                  .toList());
    };
  }

  private CompletableFuture<InvertedIds> loadBlocks(SegmentVersion version, List<Block> blocks) {
    long byteCount = ChangeBlockLoader.countIds(blocks) * Integer.BYTES;
    if (loadingBytes.get() + byteCount
        > MAX_LOADING_SHARE * controller.metadataBudget.getLimitBytes()) {
      return CompletableFuture.failedFuture(
          new RoostException(
              ErrorCode.OVERLOADED, "the metadata budget lacks " + byteCount + " bytes"));
    }
    CompletableFuture<InvertedIds> ids = blockLoader.loadIds(version, blocks);
    loadingBytes.addAndGet(byteCount);
    return ids.whenCompleteAsync((_, _) -> loadingBytes.addAndGet(-byteCount), cacheThread);
  }

  /** Derives the pages that lie in the chunks {@code keys}. Runs on the worker. */
  private void replacePages(
      CachedVersion base, Successor successor, PageDirectory directory, BitSet keys) {
    List<PageEntry> pages = PageEntry.listEntries(directory, 0, directory.getPageCount());
    for (int i = 0; i < pages.size(); i++) {
      PageEntry page = pages.get(i);
      if (!keys.get(page.firstKey())) {
        continue;
      }
      boolean isUnchanged =
          !successor.ids.hasIds(page.firstKey(), page.lastKey()) && hasEqualPage(base.table, page);
      MemorySegment bytes =
          isUnchanged ? null : controller.derivedPages.derivePage(base.table, successor.ids, page);
      if (isUnchanged || bytes != null) {
        successor.addVerifiedKeys(page.firstKey(), page.lastKey());
        cache.replacePage(base.version, successor.version.version, directory, i, bytes);
        derivedBytes.add(page.length());
      }
    }
  }

  /**
   * A cached page has been verified against its entry, so it also verifies against an equal one.
   */
  private static boolean hasEqualPage(PageTable table, PageEntry page) {
    int entry = table.findEntry(page.firstKey());
    return DerivedPages.isCached(table.getPage(entry))
        && table.getFirstKey(entry) == page.firstKey()
        && table.getLastKey(entry) == page.lastKey()
        && table.getLength(entry) == page.length()
        && table.getChecksum(entry) == page.checksum();
  }

  private boolean hasCachedPredecessor(SegmentVersion version) {
    for (CachedVersion cached = controller.index.findNewest(version.segment());
        cached != null;
        cached = cached.older) {
      long gap = version.version() - cached.version.version();
      PageTable table = cached.table;
      if (gap > 0
          && gap <= MAX_VERSION_GAP
          && IntStream.range(0, table.getEntryCount())
              .anyMatch(entry -> DerivedPages.isCached(table.getPage(entry)))) {
        return true;
      }
    }
    return false;
  }
}
