package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.policy.PinWindow;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Admits the pages that scans, peer fills and change sets supply. Confined to the cache thread. */
final class PageImporter {
  /** Limits the time that long scans spend on converting pages that leave the window unused. */
  private static final int MAX_PINNED_BYTES_PER_TICK = 512 << 10;

  private final CacheController controller;
  private final PinWindow scanWindow;
  private final AtomicLong remainingPinBytes;

  PageImporter(CacheController controller, PinWindow scanWindow) {
    this.controller = controller;
    this.scanWindow = scanWindow;
    remainingPinBytes = new AtomicLong(scanWindow.getMaxBytes());
  }

  void startTick() {
    scanWindow.unpinExpiredPages();
    remainingPinBytes.set(
        Math.min(remainingPinBytes.get(), scanWindow.getMaxBytes()) + MAX_PINNED_BYTES_PER_TICK);
  }

  /** Returns whether a scanned page would find room. Any thread may call this. */
  boolean acceptsScannedPages() {
    return remainingPinBytes.get() > 0 || controller.queue.getFreeBytes() >= Page.MAX_LENGTH;
  }

  CompletableFuture<PageDirectory> loadScanDirectory(SegmentVersion version) {
    return controller.directoryLoader.loadDirectory(
        version,
        Priority.CHECK,
        /* probeRate= */ 0,
        loaded -> {
          controller.directoryLoader.retainDirectory(version, loaded.directory());
          loaded.forEachIntactPage((bytes, pageIndex) ->
              offerPage(version, loaded.directory(), pageIndex, bytes, /* isScanned= */ true));
          return loaded.directory();
        });
  }

  /**
   * Offers a page at its rank, which a scan does not raise. The last scanned pages are pinned, so
   * that paging and repeated small counts find them in a full cache.
   */
  void offerPage(
      SegmentVersion version,
      PageDirectory directory,
      int pageIndex,
      MemorySegment bytes,
      boolean isScanned) {
    int key = directory.getFirstKey(pageIndex);
    if (controller.index.findCovering(version, key, key) == null
        && !controller.index.hasTableBudget(version)) {
      return;
    }
    PageTable table = controller.versions.addDirectory(version, directory, key, key).table;
    int entry = table.findEntry(key);
    if (isScanned && remainingPinBytes.get() > 0) {
      remainingPinBytes.addAndGet(-table.getLength(entry));
      scanWindow.pinPage(table.getOrCreatePage(entry));
    }
    controller.ranker.offerPage(table.getOrCreatePage(entry), bytes, 0);
  }

  /** See {@link SegmentCache#replacePage}. */
  void replacePage(
      SegmentVersion base,
      SegmentVersion next,
      PageDirectory nextDirectory,
      int pageIndex,
      @Nullable MemorySegment bytes) {
    int firstKey = nextDirectory.getFirstKey(pageIndex);
    PageTable table =
        controller.versions.addDirectory(next, nextDirectory, firstKey, firstKey).table;
    CachedPage page = table.getOrCreatePage(table.findEntry(firstKey));
    CachedVersion replaced = controller.index.findVersion(base);
    if (replaced != null) {
      replaced.isDerivable = true;
      PageTable baseTable = replaced.table;
      for (int entry = baseTable.findEntry(firstKey);
          entry < baseTable.getEntryCount() && baseTable.getLastKey(entry) <= page.lastKey;
          entry++) {
        CachedPage basePage = baseTable.getPage(entry);
        if (basePage == null || !basePage.isCached()) {
          continue;
        }
        if (bytes != null || page.isCached()) {
          controller.queue.removePage(basePage);
        } else if (basePage.hasSameShape(page)
            && baseTable.getChecksum(entry) == nextDirectory.getChecksum(pageIndex)) {
          controller.queue.movePage(basePage, page);
        }
      }
    }
    if (bytes != null) {
      controller.ranker.offerPage(page, bytes, 0);
    }
  }
}
