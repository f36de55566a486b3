package io.roost.cache.index;

import io.roost.cache.memory.PageStore;

/**
 * Maps chunk keys straight to page locations, for a table that batches keep probing. A lookup reads
 * one cache line, where the table needs four. Any thread may use and fill it without locking: each
 * word is valid alone, and a 64-bit JVM writes it whole.
 *
 * <p>A cached location may be outdated, which {@link PageStore#probeAll} detects, or belong to an
 * evicted page whose bytes are still intact. An instance expires long before a generation recurs.
 */
final class LocationCache {
  private static final int MAX_AGE_TICKS = 100;

  /** Bounds, within a factor of 2, the size for a table that omits most pages. */
  private static final int MAX_SLOTS_PER_PAGE = 4;

  private final PageTable table;
  private final int creationTick;
  private final int slotShift;
  private final int firstSlot;

  /** For each aligned range of keys that lies in one entry: its location, and its first key + 1. */
  private final long[] words;

  LocationCache(PageTable table, int tick) {
    this.table = table;
    creationTick = tick;
    int firstKey = table.getFirstKey(0);
    int lastKey = table.getLastKey(table.getEntryCount() - 1);
    int pageCount = 0;
    int pageKeyCount = 0;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      if (table.isPage(entry)) {
        pageCount++;
        pageKeyCount +=
            table.getLastKey(entry) - (entry == 0 ? firstKey - 1 : table.getLastKey(entry - 1));
      }
    }
    int slotKeyCount =
        Math.max(pageKeyCount / pageCount, (lastKey - firstKey) / (MAX_SLOTS_PER_PAGE * pageCount));
    slotShift = 31 - Integer.numberOfLeadingZeros(slotKeyCount);
    firstSlot = firstKey >>> slotShift;
    words = new long[2 * ((lastKey >>> slotShift) - firstSlot + 1)];
  }

  boolean isExpired(int tick) {
    return tick - creationTick > MAX_AGE_TICKS;
  }

  int getHeapBytes() {
    return words.length * Long.BYTES;
  }

  /** As {@link PageTable#locateIds}. */
  void locateIds(int[] ids, int start, int end, int[] firstKeys, long[] locations) {
    long[] slots = words;
    boolean isComplete = true;
    for (int i = start; i < end; i++) {
      int index = getIndex(ids[i]);
      boolean hasSlot = index >= 0 && index < slots.length - 1;
      long location = hasSlot ? slots[index] : CachedPage.NO_LOCATION;
      int firstKey = hasSlot ? (int) slots[index + 1] - 1 : -1;
      locations[i] = location;
      firstKeys[i] = firstKey;
      isComplete &= location != CachedPage.NO_LOCATION && firstKey >= 0;
    }
    for (int i = start; i < end && !isComplete; i++) {
      if (locations[i] == CachedPage.NO_LOCATION || firstKeys[i] < 0) {
        fillSlot(ids, i, firstKeys, locations);
      }
    }
  }

  private void fillSlot(int[] ids, int i, int[] firstKeys, long[] locations) {
    int entry = table.findEntry(ids[i] >>> 16);
    firstKeys[i] = table.getFirstKey(entry);
    locations[i] = table.getLocation(entry);
    int slotKey = ids[i] >>> 16 >>> slotShift << slotShift;
    int index = getIndex(ids[i]);
    if (locations[i] != CachedPage.NO_LOCATION
        && index >= 0
        && (entry == 0 || table.getLastKey(entry - 1) < slotKey)
        && table.getLastKey(entry) >= slotKey + (1 << slotShift) - 1) {
      words[index] = locations[i];
      words[index + 1] = firstKeys[i] + 1L;
    }
  }

  private int getIndex(int id) {
    return 2 * ((id >>> 16 >>> slotShift) - firstSlot);
  }
}
