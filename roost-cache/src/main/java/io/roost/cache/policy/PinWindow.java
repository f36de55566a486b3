package io.roost.cache.policy;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.PageTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The most recently pinned pages, within a size and an age. A pinned page outranks all others, so
 * it stays for the accesses that follow its first one, while the size bounds what one-off traffic
 * can displace. Confined to the cache thread.
 */
public final class PinWindow {
  /** Bounds the number of entries, and so their heap. */
  private static final int MIN_ENTRY_BYTES = 8 << 10;

  private final SequencedMap<CachedPage, Integer> endTicks = new LinkedHashMap<>();
  private final CacheClock clock;
  private final PageRanker ranker;
  private final long maxBytes;
  private final int durationTicks;
  private long pinnedBytes;

  /** {@code maxBytes} limits the stored size of the pages. */
  public PinWindow(CacheClock clock, PageRanker ranker, long maxBytes, int durationSeconds) {
    this.clock = clock;
    this.ranker = ranker;
    this.maxBytes = maxBytes;
    durationTicks = durationSeconds * CacheClock.TICKS_PER_SECOND;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /** Starts or renews the page's pin, and unpins the oldest pages beyond the size. */
  public void pinPage(CachedPage page) {
    if (endTicks.putLast(page, clock.getTick() + durationTicks) == null) {
      addPins(page, 1);
    }
    while (pinnedBytes > maxBytes) {
      addPins(endTicks.pollFirstEntry().getKey(), -1);
    }
  }

  public void unpinExpiredPages() {
    while (!endTicks.isEmpty() && endTicks.firstEntry().getValue() <= clock.getTick()) {
      addPins(endTicks.pollFirstEntry().getKey(), -1);
    }
  }

  public void unpinNonReplicaPages() {
    for (CachedPage page : List.copyOf(endTicks.keySet())) {
      PageTable table = page.version.table;
      var _ = !table.isReplicaPage(table.findEntry(page.firstKey)) && unpinPage(page);
    }
  }

  /** Returns whether the page was in this window. */
  boolean unpinPage(CachedPage page) {
    boolean wasPinned = page.pinCount > 0 && endTicks.remove(page) != null;
    if (wasPinned) {
      addPins(page, -1);
    }
    return wasPinned;
  }

  private void addPins(CachedPage page, int count) {
    pinnedBytes += (long) count * Math.max(MIN_ENTRY_BYTES, page.storedLength);
    page.pinCount = (byte) (page.pinCount + count);
    page.version.pinCount += count;
    ranker.updatePage(page);
  }
}
