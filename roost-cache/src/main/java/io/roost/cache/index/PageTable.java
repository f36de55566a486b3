package io.roost.cache.index;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a version's page directory that this reader needs. A reader holds a small share of
 * each large segment, so whole directories would not fit on its heap.
 *
 * <p>The entries cut the chunk keys 0..65535 into consecutive ranges. An entry is a page or a range
 * of omitted pages, each with the empty keys before it, or the empty keys after the last page. Only
 * an entry's role and its {@link CachedPage} change, on the cache thread. A thread that does not
 * see a new record yet reports a miss.
 */
public final class PageTable {
  public static final int MAX_KEY = 0xFFFF;

  private static final int OFFSET_FIELD = 0;
  private static final int CHECKSUM_FIELD = 1;

  /** The cardinality, which is 0 unless the entry is a page, and above it the role. */
  private static final int CARDINALITY_FIELD = 2;

  private static final int FIELD_COUNT = 3;
  private static final int ROLE_SHIFT = 29;
  private static final Role[] ROLES = Role.values();
  private static final int ENTRY_HEAP_BYTES = FIELD_COUNT * Integer.BYTES + 12;
  private static final int PAGE_HEAP_BYTES = 80;

  private final CachedVersion version;
  private final char[] lastKeys;
  private final int[] entryFirstKeys;
  private final int[] fields;
  private final @Nullable CachedPage[] pages;

  /** Counts the probes of empty keys, in an object of several pages. Its cardinality is 0. */
  private final @Nullable CachedPage emptyPage;

  private final KeySearch search;

  private volatile @Nullable LocationCache locationCache;
  private int recordCount;

  /** Creates the table that omits every page. */
  PageTable(CachedVersion version) {
    this.version = version;
    ObjectDescriptor object = version.version.object();
    lastKeys = new char[] {(char) object.lastKey(), MAX_KEY};
    fields = new int[2 * FIELD_COUNT];
    entryFirstKeys = new int[] {object.firstKey(), MAX_KEY + 1};
    pages = new CachedPage[2];
    emptyPage = null;
    search = KeySearch.create(lastKeys);
  }

  /** Creates the table of the {@code selected} page indexes, with the version's page records. */
  PageTable(CachedVersion version, PageDirectory directory, BitSet selected) {
    this.version = version;
    int pageCount = directory.getPageCount();
    int entryCount = 1;
    for (int i = 0; i < pageCount; i++) {
      entryCount += startsEntry(selected, i) ? 1 : 0;
    }
    lastKeys = new char[entryCount];
    entryFirstKeys = new int[entryCount];
    fields = new int[entryCount * FIELD_COUNT];
    pages = new CachedPage[entryCount];
    emptyPage = pageCount > 1 ? new CachedPage(version, 0, 0, 0, 0) : null;
    int entry = -1;
    for (int i = 0; i < pageCount; i++) {
      if (startsEntry(selected, i)) {
        int base = ++entry * FIELD_COUNT;
        entryFirstKeys[entry] = directory.getFirstKey(i);
        fields[base + OFFSET_FIELD] = directory.getOffset(i);
        fields[base + CHECKSUM_FIELD] = directory.getChecksum(i);
        fields[base + CARDINALITY_FIELD] = selected.get(i) ? directory.getCardinality(i) : 0;
      }
      lastKeys[entry] = (char) directory.getLastKey(i);
    }
    lastKeys[++entry] = MAX_KEY;
    search = KeySearch.create(lastKeys);
    entryFirstKeys[entry] = MAX_KEY + 1;
    fields[entry * FIELD_COUNT + OFFSET_FIELD] = directory.getOffset(pageCount);
    for (CachedPage page : version.table.pages) {
      if (page != null) {
        setPage(findEntry(page.firstKey), page);
      }
    }
  }

  private static boolean startsEntry(BitSet selected, int pageIndex) {
    return pageIndex == 0 || selected.get(pageIndex) || selected.get(pageIndex - 1);
  }

  /** Returns whether the table was made from the directory. */
  public boolean hasDirectory() {
    return getOffset(0) != 0;
  }

  /** Returns the number of pages and omitted ranges. The final empty keys have this index. */
  public int getEntryCount() {
    return lastKeys.length - 1;
  }

  /** Returns the entry whose range holds {@code key}. */
  public int findEntry(int key) {
    return search.findEntry(lastKeys, key);
  }

  /** Sets the first key and the location of the entry that holds each of {@code ids}. */
  public void locateIds(int[] ids, int start, int end, int[] firstKeys, long[] locations) {
    for (int i = start; i < end; i++) {
      int entry = findEntry(ids[i] >>> 16);
      firstKeys[i] = getFirstKey(entry);
      locations[i] = entry;
    }
    // The records miss the CPU's caches, so they are read in a short loop of their own.
    @Nullable CachedPage[] records = pages;
    for (int i = start; i < end; i++) {
      locations[i] = getLocation(records[(int) locations[i]]);
    }
  }

  /** As {@link #locateIds}, through a {@link LocationCache}. The table must have pages. */
  public void locateIdsThroughCache(
      int[] ids, int start, int end, int[] firstKeys, long[] locations, int tick) {
    LocationCache cache = locationCache;
    if (cache == null || cache.isExpired(tick)) {
      cache = new LocationCache(this, tick);
      locationCache = cache;
    }
    cache.locateIds(ids, start, end, firstKeys, locations);
  }

  public void discardLocationCache() {
    locationCache = null;
  }

  long getLocation(int entry) {
    return getLocation(pages[entry]);
  }

  private static long getLocation(@Nullable CachedPage page) {
    return page == null ? CachedPage.NO_LOCATION : page.getLocation();
  }

  /** Returns whether the table shows that the chunk {@code key} has no ids. */
  public boolean isEmptyKey(int key) {
    return key < getFirstKey(findEntry(key));
  }

  /** Returns whether the table omits no page of {@code firstKey..lastKey}. */
  public boolean coversKeys(int firstKey, int lastKey) {
    for (int entry = findEntry(firstKey); getFirstKey(entry) <= lastKey; entry++) {
      if (!isPage(entry)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the entry's first key that may hold ids. Its keys below that are empty. */
  public int getFirstKey(int entry) {
    return entryFirstKeys[entry];
  }

  public int getLastKey(int entry) {
    return lastKeys[entry];
  }

  public int getKeySpan(int entry) {
    return getLastKey(entry) - getFirstKey(entry) + 1;
  }

  public Role getRole(int entry) {
    return ROLES[fields[entry * FIELD_COUNT + CARDINALITY_FIELD] >>> ROLE_SHIFT];
  }

  @SuppressWarnings("EnumOrdinal")
  void setRole(int entry, Role role) {
    fields[entry * FIELD_COUNT + CARDINALITY_FIELD] =
        getCardinality(entry) | (role.ordinal() << ROLE_SHIFT);
  }

  public boolean isPage(int entry) {
    return getCardinality(entry) != 0;
  }

  public boolean isReplicaPage(int entry) {
    return isPage(entry) && getRole(entry) == Role.REPLICA;
  }

  /** Returns whether the entry is a page that is neither cached nor being read. */
  public boolean needsRead(int entry) {
    CachedPage page = pages[entry];
    return page == null ? isPage(entry) : !page.isCached() && page.pendingReadCount == 0;
  }

  public boolean isBeingRead(int entry) {
    CachedPage page = pages[entry];
    return page != null && page.pendingReadCount > 0;
  }

  public int getCardinality(int entry) {
    return fields[entry * FIELD_COUNT + CARDINALITY_FIELD] & ((1 << ROLE_SHIFT) - 1);
  }

  /** Returns the stored size of a page or of an omitted range. */
  public int getLength(int entry) {
    return hasDirectory() ? getRangeLength(entry, entry) : version.version.object().length();
  }

  /** Returns the stored size of the adjacent pages {@code firstEntry..lastEntry}. */
  public int getRangeLength(int firstEntry, int lastEntry) {
    return getOffset(lastEntry + 1) - getOffset(firstEntry);
  }

  public int getOffset(int entry) {
    return fields[entry * FIELD_COUNT + OFFSET_FIELD];
  }

  public int getChecksum(int entry) {
    return fields[entry * FIELD_COUNT + CHECKSUM_FIELD];
  }

  public @Nullable CachedPage getPage(int entry) {
    return pages[entry];
  }

  /** Returns the record of the page that decides {@code key}, or null if there is none. */
  public @Nullable CachedPage findPage(int key) {
    int entry = findEntry(key);
    CachedPage page = pages[entry];
    return key < (page != null ? page.firstKey : getFirstKey(entry)) ? emptyPage : page;
  }

  public float getHitCount(int entry) {
    CachedPage page = pages[entry];
    return page == null ? 0 : page.hitCount;
  }

  public void forEachPage(Consumer<CachedPage> action) {
    for (CachedPage page : pages) {
      if (page != null) {
        action.accept(page);
      }
    }
  }

  public void removePageIfUnused(int entry) {
    CachedPage page = pages[entry];
    if (page != null
        && needsRead(entry)
        && page.pinCount == 0
        && page.hitCount < CachedPage.MIN_HIT_COUNT) {
      pages[entry] = null;
      recordCount--;
    }
  }

  public CachedPage getOrCreatePage(int entry) {
    CachedPage page = pages[entry];
    if (page == null) {
      // A record without ids would answer for the omitted pages.
      if (!isPage(entry)) {
        throw new IllegalArgumentException("entry " + entry + " is no page of " + version.version);
      }
      page =
          new CachedPage(
              version,
              getFirstKey(entry),
              getLastKey(entry),
              getLength(entry),
              getCardinality(entry));
      setPage(entry, page);
    }
    return page;
  }

  /** Restores the verified directory, or returns null if the table omits pages. */
  public @Nullable PageDirectory toDirectory() {
    if (!coversKeys(0, MAX_KEY)) {
      return null;
    }
    ObjectDescriptor object = version.version.object();
    ByteBuffer bytes =
        ByteBuffer.allocate(object.directoryLength()).put(PageDirectory.encodeHeader());
    for (int entry = 0; entry < getEntryCount(); entry++) {
      bytes.put(
          PageDirectory.encodeEntry(
              getFirstKey(entry),
              getLastKey(entry),
              getOffset(entry + 1),
              getChecksum(entry),
              getCardinality(entry)));
    }
    return PageDirectory.parse(object, MemorySegment.ofBuffer(bytes.flip()));
  }

  /** Returns the heap of the entries of all pages of {@code object}. */
  static int getMaxEntryBytes(ObjectDescriptor object) {
    return (object.directoryLength() / PageDirectory.ENTRY_LENGTH + 1) * ENTRY_HEAP_BYTES;
  }

  int getHeapBytes() {
    LocationCache cache = locationCache;
    return lastKeys.length * ENTRY_HEAP_BYTES
        + (cache == null ? 0 : cache.getHeapBytes())
        + (recordCount + (emptyPage == null ? 0 : 1)) * PAGE_HEAP_BYTES;
  }

  private void setPage(int entry, CachedPage page) {
    pages[entry] = page;
    recordCount++;
  }
}
