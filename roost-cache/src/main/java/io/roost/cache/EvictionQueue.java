package io.roost.cache;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cached pages in order of rank, the logarithm of their expected hits per byte. A page enters
 * only by displacing pages of a lower rank, and the capacity is never exceeded. Confined to the
 * cache thread, except for the counters.
 */
final class EvictionQueue {
  /** The rank of an infinite value. Each factor of 2 spans four ranks. */
  static final int MAX_RANK = getRank(Float.POSITIVE_INFINITY);

  private final PageStore store;
  private final @Nullable CachedPage[] heads = new CachedPage[MAX_RANK + 1];
  private final long[] bytesByRank = new long[MAX_RANK + 1];
  private final BitSet usedRanks = new BitSet();
  private final AtomicLong cachedBytes = new AtomicLong();
  private final AtomicLong pageCount = new AtomicLong();
  private final AtomicLong evictionCount = new AtomicLong();

  EvictionQueue(PageStore store) {
    this.store = store;
  }

  /** Returns the exponent and the first two mantissa bits of a non-negative value. */
  static int getRank(float hitsPerByte) {
    return Float.floatToRawIntBits(hitsPerByte) >>> 21;
  }

  /** Returns the lowest rank at which {@code byteCount} more bytes can enter. */
  int findAdmissionRank(long byteCount) {
    long missingBytes = byteCount - getFreeBytes();
    int rank = 0;
    while (missingBytes > 0) {
      rank = usedRanks.nextSetBit(rank);
      if (rank < 0) {
        return MAX_RANK + 1;
      }
      missingBytes -= bytesByRank[rank++];
    }
    return rank;
  }

  /** Caches a verified page if it fits after evicting pages below {@code rank}. */
  void offerPage(CachedPage page, int rank, MemorySegment source, long offset) {
    if (rank < findAdmissionRank(page.cachedLength)) {
      return;
    }
    while (getFreeBytes() < page.cachedLength) {
      evictPage(Objects.requireNonNull(heads[usedRanks.nextSetBit(0)]));
    }
    store.addPage(page, source, offset);
    page.isCached = true;
    linkPage(page, rank);
    cachedBytes.addAndGet(page.cachedLength);
    pageCount.incrementAndGet();
  }

  void evictPage(CachedPage page) {
    page.isCached = false;
    store.removePage(page);
    unlinkPage(page);
    cachedBytes.addAndGet(-page.cachedLength);
    pageCount.decrementAndGet();
    evictionCount.incrementAndGet();
  }

  void updateRank(CachedPage page, int rank) {
    if (page.rank != rank) {
      unlinkPage(page);
      linkPage(page, rank);
    }
  }

  long getFreeBytes() {
    return store.getCapacityBytes() - cachedBytes.get();
  }

  long getCachedBytes() {
    return cachedBytes.get();
  }

  long getPageCount() {
    return pageCount.get();
  }

  long getEvictionCount() {
    return evictionCount.get();
  }

  private void linkPage(CachedPage page, int rank) {
    CachedPage head = heads[rank];
    if (head != null) {
      head.previous = page;
    }
    page.rank = (short) rank;
    page.next = head;
    heads[rank] = page;
    bytesByRank[rank] += page.cachedLength;
    usedRanks.set(rank);
  }

  private void unlinkPage(CachedPage page) {
    if (page.previous != null) {
      page.previous.next = page.next;
    } else {
      heads[page.rank] = page.next;
    }
    if (page.next != null) {
      page.next.previous = page.previous;
    }
    page.previous = null;
    page.next = null;
    bytesByRank[page.rank] -= page.cachedLength;
    usedRanks.set(page.rank, heads[page.rank] != null);
  }
}
