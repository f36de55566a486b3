package io.roost.cache;

import io.roost.bitmap.PageDirectory;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a version's page directory that this reader needs. A reader owns a small share of
 * each large segment, so whole directories would not fit on its heap.
 *
 * <p>The entries cut the chunk keys 0..65535 into consecutive ranges. An entry is a page with the
 * empty keys before it, a range of omitted pages, or the empty keys after the last page. Entries
 * are immutable. Only the cache thread creates {@link CachedPage} records; a thread that does not
 * see a new one yet reports a miss.
 */
final class PageTable {
  private static final int MAX_KEY = 0xFFFF;
  private static final int FIRST_KEY_FIELD = 0;
  private static final int OFFSET_FIELD = 1;
  private static final int LENGTH_FIELD = 2;
  private static final int CHECKSUM_FIELD = 3;
  private static final int CARDINALITY_FIELD = 4;
  private static final int FIELD_COUNT = 5;
  private static final int ENTRY_HEAP_BYTES = FIELD_COUNT * Integer.BYTES + 6;
  private static final int PAGE_HEAP_BYTES = 72;

  /** Stands for every range of empty keys. Its cardinality is 0. */
  private static final CachedPage EMPTY_PAGE = new CachedPage(0, 0, 0, 0);

  static final PageTable ALL_OMITTED = new PageTable();

  private final char[] lastKeys;
  private final int[] fields;
  private final @Nullable CachedPage[] pages;

  /** Entries per key in 16.16 fixed point: the exact index if all pages are equally wide. */
  private final long entryDensity;

  private int recordCount;

  private PageTable() {
    lastKeys = new char[] {MAX_KEY};
    fields = new int[FIELD_COUNT];
    pages = new CachedPage[1];
    entryDensity = 0;
  }

  /** Creates the table of the {@code selected} page indexes of {@code directory}. */
  PageTable(PageDirectory directory, BitSet selected) {
    int pageCount = directory.getPageCount();
    int entryCount = 1;
    for (int i = 0; i < pageCount; i++) {
      entryCount += startsEntry(selected, i) ? 1 : 0;
    }
    lastKeys = new char[entryCount];
    fields = new int[entryCount * FIELD_COUNT];
    pages = new CachedPage[entryCount];
    int entry = -1;
    for (int i = 0; i < pageCount; i++) {
      if (startsEntry(selected, i)) {
        int base = ++entry * FIELD_COUNT;
        fields[base + FIRST_KEY_FIELD] = directory.getFirstKey(i);
        fields[base + OFFSET_FIELD] = directory.getOffset(i);
        fields[base + LENGTH_FIELD] = selected.get(i) ? directory.getLength(i) : 0;
        fields[base + CHECKSUM_FIELD] = directory.getChecksum(i);
        fields[base + CARDINALITY_FIELD] = directory.getCardinality(i);
      }
      lastKeys[entry] = (char) directory.getLastKey(i);
    }
    entryDensity = entry < 0 ? 0 : ((entry + 1L) << 16) / (lastKeys[entry] + 1);
    lastKeys[entry + 1] = MAX_KEY;
    fields[(entry + 1) * FIELD_COUNT + FIRST_KEY_FIELD] = MAX_KEY + 1;
  }

  private static boolean startsEntry(BitSet selected, int pageIndex) {
    return pageIndex == 0 || selected.get(pageIndex) || selected.get(pageIndex - 1);
  }

  int getEntryCount() {
    return lastKeys.length;
  }

  /** Returns the entry whose range holds {@code key}. */
  int findEntry(int key) {
    char[] keys = lastKeys;
    int guess = (int) Math.min((key * entryDensity) >>> 16, keys.length - 1);
    if (keys[guess] >= key && (guess == 0 || keys[guess - 1] < key)) {
      return guess;
    }
    int low = 0;
    for (int remaining = keys.length; remaining > 1; ) {
      int half = remaining >>> 1;
      low += half & ((keys[low + half - 1] - key) >> 31);
      remaining -= half;
    }
    return low;
  }

  /** Returns the entry's first key that may hold ids. Its keys below that are empty. */
  int getFirstKey(int entry) {
    return fields[entry * FIELD_COUNT + FIRST_KEY_FIELD];
  }

  int getLastKey(int entry) {
    return lastKeys[entry];
  }

  /** Returns whether the entry describes a page, which the remaining accessors require. */
  boolean isPage(int entry) {
    return getLength(entry) != 0;
  }

  int getOffset(int entry) {
    return fields[entry * FIELD_COUNT + OFFSET_FIELD];
  }

  int getLength(int entry) {
    return fields[entry * FIELD_COUNT + LENGTH_FIELD];
  }

  int getChecksum(int entry) {
    return fields[entry * FIELD_COUNT + CHECKSUM_FIELD];
  }

  /** Returns the stored size of the adjacent pages {@code firstEntry..lastEntry}. */
  int getRangeLength(int firstEntry, int lastEntry) {
    return getOffset(lastEntry) + getLength(lastEntry) - getOffset(firstEntry);
  }

  @Nullable CachedPage getPage(int entry) {
    return pages[entry];
  }

  /** Returns the record of the page that decides {@code key}, or null if there is none yet. */
  @Nullable CachedPage findPage(int key) {
    int entry = findEntry(key);
    CachedPage page = pages[entry];
    return key < (page != null ? page.firstKey : getFirstKey(entry)) ? EMPTY_PAGE : page;
  }

  int getHitCount(int entry) {
    CachedPage page = pages[entry];
    return page == null ? 0 : page.hitCount & Integer.MAX_VALUE;
  }

  void forEachPage(Consumer<CachedPage> action) {
    for (CachedPage page : pages) {
      if (page != null) {
        action.accept(page);
      }
    }
  }

  /** Forgets the record of a page that is neither cached nor being read. */
  void removePage(int entry) {
    pages[entry] = null;
    recordCount--;
  }

  CachedPage getOrCreatePage(int entry) {
    CachedPage page = pages[entry];
    if (page == null) {
      page =
          new CachedPage(
              getFirstKey(entry), getLastKey(entry), getLength(entry), getCardinality(entry));
      setPage(entry, page);
    }
    return page;
  }

  /** Takes over the page records of an earlier table of the same version. */
  void adoptPages(PageTable previous) {
    previous.forEachPage(page -> setPage(findEntry(page.firstKey), page));
  }

  long getHeapBytes() {
    return (long) lastKeys.length * ENTRY_HEAP_BYTES + (long) recordCount * PAGE_HEAP_BYTES;
  }

  int getKeySpan(int entry) {
    return getLastKey(entry) - getFirstKey(entry) + 1;
  }

  int getCardinality(int entry) {
    return fields[entry * FIELD_COUNT + CARDINALITY_FIELD];
  }

  private void setPage(int entry, CachedPage page) {
    pages[entry] = page;
    recordCount++;
  }
}
