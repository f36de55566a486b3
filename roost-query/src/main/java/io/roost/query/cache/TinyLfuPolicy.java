package io.roost.query.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.MemorySegment;

/** Admits and evicts pages by Caffeine's W-TinyLFU, weighted by page size. */
final class TinyLfuPolicy {
  private final PageStore store;
  private final Cache<CachedPage, Boolean> pages;
  private final java.util.Queue<CachedPage> victims =
      new java.util.concurrent.ConcurrentLinkedQueue<>();
  long cachedBytes;
  long pageCount;
  long evictionCount;

  TinyLfuPolicy(PageStore store) {
    this.store = store;
    pages =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(store.getCapacityBytes())
            .<CachedPage, Boolean>weigher((page, _) -> page.getCachedLength())
            .<CachedPage, Boolean>evictionListener(
                (page, _, _) -> victims.add(java.util.Objects.requireNonNull(page)))
            .build();
  }

  void recordHit(CachedPage page) {
    var _ = pages.getIfPresent(page);
  }

  void offerPage(CachedVersion version, CachedPage page, MemorySegment source, long offset) {
    if (page.isCached || version.isRemoved) {
      return;
    }
    pages.put(page, true);
    pages.cleanUp();
    for (CachedPage victim; (victim = victims.poll()) != null; ) {
      evictPage(victim);
    }
    if (pages.asMap().containsKey(page)
        && cachedBytes + page.getCachedLength() <= store.getCapacityBytes()) {
      store.addPage(page, source, offset);
      page.isCached = true;
      cachedBytes += page.getCachedLength();
      pageCount++;
    }
  }

  void evictPage(CachedPage page) {
    pages.invalidate(page);
    if (page.isCached) {
      page.isCached = false;
      store.removePage(page);
      cachedBytes -= page.getCachedLength();
      pageCount--;
      evictionCount++;
    }
  }
}
