package io.roost.cache.policy;

import io.roost.cache.index.CachedPage;
import io.roost.cache.memory.PageStore;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cached pages in order of rank, the logarithm of their expected hits per byte. A page enters
 * only by displacing pages of a lower rank, and the capacity is never exceeded. Standby copies
 * beyond their share count as free space. Confined to the cache thread, except for the counters.
 */
public final class EvictionQueue {
  /** The rank of an infinite value. Each factor of 2 spans four ranks. */
  public static final int MAX_RANK = getRank(Double.POSITIVE_INFINITY);

  /** Each rank has a list of standby copies, at an even index, and then one of the other pages. */
  private static final int LIST_COUNT = 2 * (MAX_RANK + 1);

  private final PageStore store;
  private final @Nullable CachedPage[] heads = new CachedPage[LIST_COUNT];
  private final long[] bytesByList = new long[LIST_COUNT];
  private final BitSet usedLists = new BitSet();
  private final BitSet usedStandbyLists = new BitSet();
  private final AtomicLong cachedBytes = new AtomicLong();
  private final AtomicLong pageCount = new AtomicLong();
  private final AtomicLong evictionCount = new AtomicLong();
  private long standbyBytes;
  private double standbyShare;
  private long maxStandbyBytes;

  public EvictionQueue(PageStore store) {
    this.store = store;
  }

  /** Returns the exponent and the first two mantissa bits of a non-negative value. */
  public static int getRank(double hitRatePerByte) {
    return Float.floatToRawIntBits((float) hitRatePerByte) >>> 21;
  }

  /** Returns the lowest value that has {@code rank}. */
  public static double getHitRatePerByte(int rank) {
    return Float.intBitsToFloat(rank << 21);
  }

  public void setStandbyShare(double share) {
    standbyShare = share;
    maxStandbyBytes = (long) (share * store.getCapacityBytes());
  }

  /**
   * Resizes the store. The pages in released memory are evicted whatever their rank, because moving
   * them would first compact many regions.
   */
  public void setMemoryLimit(long byteCount) {
    store.setMemoryLimit(byteCount, page -> evictPage((CachedPage) page));
    setStandbyShare(standbyShare);
    evictUntilFree(0, /* isStandby= */ false);
  }

  /** Returns the lowest rank at which {@code byteCount} more bytes can enter. */
  public int findAdmissionRank(long byteCount, boolean isStandby) {
    long excessBytes = standbyBytes - maxStandbyBytes;
    BitSet lists = isStandby && excessBytes + byteCount > 0 ? usedStandbyLists : usedLists;
    return findRankAbove(
        lists, byteCount - getFreeBytes() - (isStandby ? 0 : Math.max(0, excessBytes)));
  }

  /** Returns the hits per second and byte below which the last fiftieth of the capacity lies. */
  public float getMarginalHitRate() {
    int rank = findRankAbove(usedLists, getCapacityBytes() / 50 - getFreeBytes());
    return (float) Math.min(1, getHitRatePerByte(Math.min(rank, MAX_RANK)));
  }

  /** Returns the lowest rank that a standby copy needs to stay once the cache is full. */
  public int findStandbyRetentionRank() {
    return findRankAbove(usedStandbyLists, standbyBytes - maxStandbyBytes + 1);
  }

  /** Returns the lowest rank that has {@code byteCount} bytes of {@code lists} below it. */
  private int findRankAbove(BitSet lists, long byteCount) {
    long missingBytes = byteCount;
    int listIndex = -1;
    while (missingBytes > 0) {
      listIndex = lists.nextSetBit(listIndex + 1);
      if (listIndex < 0) {
        return MAX_RANK + 1;
      }
      missingBytes -= bytesByList[listIndex];
    }
    return (listIndex >> 1) + 1;
  }

  /** Caches a verified page if it fits after evicting pages below {@code rank}. */
  void offerPage(CachedPage page, int rank, boolean isStandby, MemorySegment source, long offset) {
    int length = page.getCachedLength();
    if (rank < findAdmissionRank(length, isStandby)) {
      return;
    }
    evictUntilFree(length, isStandby);
    store.addPage(page, source, offset);
    page.setCached(true);
    linkPage(page, getListIndex(rank, isStandby));
    cachedBytes.addAndGet(length);
    pageCount.incrementAndGet();
  }

  private void evictUntilFree(int length, boolean isStandby) {
    while (getFreeBytes() < length) {
      boolean evictsStandby = standbyBytes + (isStandby ? length : 0) > maxStandbyBytes;
      evictPage(
          Objects.requireNonNull(
              heads[(evictsStandby ? usedStandbyLists : usedLists).nextSetBit(0)]));
    }
  }

  /** Frees a page that is no longer needed, which counts as no eviction. */
  public void removePage(CachedPage page) {
    page.setCached(false);
    store.removePage(page);
    unlinkPage(page);
    cachedBytes.addAndGet(-page.getCachedLength());
    pageCount.decrementAndGet();
  }

  /** Caches {@code target} in the place of {@code source}, an identical page of another version. */
  public void movePage(CachedPage source, CachedPage target) {
    target.setCachedLength(source.getCachedLength());
    source.setCached(false);
    store.movePage(source, target);
    target.setCached(true);
    unlinkPage(source);
    linkPage(target, source.listIndex);
  }

  void updateRank(CachedPage page, int rank, boolean isStandby) {
    int listIndex = getListIndex(rank, isStandby);
    if (page.listIndex != listIndex) {
      unlinkPage(page);
      linkPage(page, listIndex);
    }
  }

  public long getCapacityBytes() {
    return store.getCapacityBytes();
  }

  public long getFreeBytes() {
    return store.getCapacityBytes() - cachedBytes.get();
  }

  public long getCachedBytes() {
    return cachedBytes.get();
  }

  public long getPageCount() {
    return pageCount.get();
  }

  public long getEvictionCount() {
    return evictionCount.get();
  }

  /** Notes the page's rank in its version, so that it is loaded again when there is room. */
  private void evictPage(CachedPage page) {
    page.version.raisePrefetchRank(
        isStandbyList(page.listIndex) ? Role.STANDBY : Role.REPLICA, page.listIndex >> 1);
    removePage(page);
    evictionCount.incrementAndGet();
  }

  private static int getListIndex(int rank, boolean isStandby) {
    return 2 * rank + (isStandby ? 0 : 1);
  }

  private static boolean isStandbyList(int listIndex) {
    return listIndex % 2 == 0;
  }

  private void linkPage(CachedPage page, int listIndex) {
    CachedPage head = heads[listIndex];
    if (head != null) {
      head.previous = page;
    }
    page.listIndex = (short) listIndex;
    page.next = head;
    heads[listIndex] = page;
    addListBytes(listIndex, page.getCachedLength());
  }

  private void unlinkPage(CachedPage page) {
    if (page.previous != null) {
      page.previous.next = page.next;
    } else {
      heads[page.listIndex] = page.next;
    }
    if (page.next != null) {
      page.next.previous = page.previous;
    }
    page.previous = null;
    page.next = null;
    addListBytes(page.listIndex, -page.getCachedLength());
  }

  private void addListBytes(int listIndex, int byteCount) {
    bytesByList[listIndex] += byteCount;
    usedLists.set(listIndex, heads[listIndex] != null);
    if (isStandbyList(listIndex)) {
      standbyBytes += byteCount;
      usedStandbyLists.set(listIndex, heads[listIndex] != null);
    }
  }
}
