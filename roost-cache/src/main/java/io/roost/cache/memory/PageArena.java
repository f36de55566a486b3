package io.roost.cache.memory;

import static io.roost.cache.memory.StoredPage.NO_LOCATION;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ContainerType;
import io.roost.bitmap.Page;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Off-heap page storage, read without locks or atomic writes.
 *
 * <p>Memory is cut into regions that are filled by bumping an offset. One region is always empty.
 * When the open region is full, the live pages of the region with the most garbage move into the
 * empty one, which becomes the open region. So no mix of page sizes can fragment the arena.
 *
 * <p>Invariant: a region's generation changes before any of its bytes are overwritten, and a page's
 * {@code location} carries the generation in which it was written. A reader loads the location,
 * reads the bytes, and accepts the result only if the region still has that generation. Otherwise
 * it may have read recycled memory, and discards the result or the exception.
 *
 * <p>The arena shrinks by clearing the locations in its last regions and returning their memory to
 * the kernel. For a reader that is an overwrite with zeros, which the invariant covers. Any thread
 * may do that, so every change holds the arena's monitor, and calls no code of the cache under it.
 */
public final class PageArena implements PageStore {
  private static final int MIN_REGION_BYTES = 128 << 10;
  private static final long MAX_BYTES =
      (long) Locations.MAX_REGION_BYTES * Locations.MAX_REGION_COUNT;
  private static final int TARGET_REGION_COUNT = 128;

  private final class Region {
    final int index;
    final long address;
    final List<StoredPage> pages = new ArrayList<>();
    int usedBytes;
    int liveBytes;

    Region(int index) {
      this.index = index;
      this.address = (long) index * regionBytes;
    }

    /** Call once no page has a location in this region. */
    void startGeneration() {
      pages.clear();
      usedBytes = 0;
      liveBytes = 0;
      generations[index]++;
    }
  }

  private static final ThreadLocal<EliasFano> DECODERS = ThreadLocal.withInitial(EliasFano::new);
  private static final ThreadLocal<StagedProbes> STAGED_PROBES =
      ThreadLocal.withInitial(StagedProbes::new);

  private final EliasFano encoder = new EliasFano();
  private final MemorySegment memory;
  private final int regionBytes;
  private final Region[] regions;
  private final int[] generations;
  private Region openRegion;
  private Region emptyRegion;

  /** The regions from this index on are released. */
  private int activeRegionCount;

  /** Follows {@link #activeRegionCount} in {@link #setMemoryLimit}, so never within a task. */
  private volatile int capacityRegionCount;

  /** The pages that have lost their bytes since the last {@link #setMemoryLimit}. */
  private List<StoredPage> releasedPages = new ArrayList<>();

  /** The end of the written memory. Regions are first opened in address order. */
  private volatile long residentBytes;

  public PageArena(long byteCount) {
    if (byteCount < 2 * MIN_REGION_BYTES || byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "byteCount is %d, expected %d..%d".formatted(byteCount, 2 * MIN_REGION_BYTES, MAX_BYTES));
    }
    long regionCount =
        Math.max(
            Math.min(TARGET_REGION_COUNT, byteCount / MIN_REGION_BYTES),
            Math.ceilDiv(byteCount, Locations.MAX_REGION_BYTES));
    regions = new Region[(int) regionCount];
    generations = new int[regions.length];
    regionBytes = (int) (byteCount / regions.length) & -Long.BYTES;
    memory = OffHeapMemory.allocate(Arena.ofAuto(), byteCount + EliasFanoProbes.PADDING_BYTES);
    for (int i = 0; i < regions.length; i++) {
      regions[i] = new Region(i);
    }
    openRegion = regions[0];
    emptyRegion = regions[1];
    activeRegionCount = regions.length;
    capacityRegionCount = regions.length;
  }

  /** Within this capacity some region always has room for the largest page once compacted. */
  @Override
  public long getCapacityBytes() {
    return (capacityRegionCount - 1L) * (regionBytes - Page.MAX_LENGTH);
  }

  @Override
  public long getResidentBytes() {
    return residentBytes;
  }

  @Override
  public synchronized void releaseMemory(long byteCount) {
    int regionCount = getRegionCount(byteCount);
    if (regionCount >= activeRegionCount) {
      return;
    }
    long endAddress = (long) regionCount * regionBytes;
    for (int i = regionCount; i < activeRegionCount; i++) {
      releasePages(regions[i]);
    }
    if (emptyRegion.address >= endAddress) {
      emptyRegion = regions[regionCount - 1];
      releasePages(emptyRegion);
    }
    if (openRegion.address >= endAddress || openRegion.address == emptyRegion.address) {
      openRegion = regions[emptyRegion.address == 0 ? 1 : 0];
    }
    activeRegionCount = regionCount;
    // Orders the changes of generations before the release of their memory.
    VarHandle.fullFence();
    OffHeapMemory.retainPrefix(memory, endAddress);
    residentBytes = Math.min(getResidentBytes(), endAddress);
  }

  @Override
  public void setMemoryLimit(long byteCount, Consumer<StoredPage> evictPage) {
    List<StoredPage> pages;
    synchronized (this) {
      releaseMemory(byteCount);
      int regionCount = getRegionCount(byteCount);
      if (regionCount > activeRegionCount) {
        activeRegionCount = regionCount;
        OffHeapMemory.retainPrefix(memory, (long) regionCount * regionBytes);
      }
      capacityRegionCount = regionCount;
      pages = releasedPages;
      releasedPages = new ArrayList<>();
    }
    for (StoredPage page : pages) {
      // Since its release, the page may have been removed, or removed and added again.
      if (page.isCached() && page.location == NO_LOCATION) {
        evictPage.accept(page);
      }
    }
  }

  @Override
  public synchronized void addPage(StoredPage page, MemorySegment source, long offset) {
    if (activeRegionCount < capacityRegionCount) {
      // The caller has made room for a capacity that the remaining regions lack.
      releasedPages.add(page);
      return;
    }
    if (openRegion.usedBytes + page.getCachedLength() > regionBytes) {
      compactEmptiestRegion();
    }
    if (page.isEliasFano()) {
      encoder.encodePage(source, offset);
      MemorySegment.copy(encoder.getBuffer(), 0, memory, getNextAddress(), page.cachedLength);
      commitPage(page, Locations.ELIAS_FANO_FORM);
    } else {
      MemorySegment.copy(source, offset, memory, getNextAddress(), page.storedLength);
      commitPage(page, findForm(page, source, offset));
    }
  }

  @Override
  public synchronized void removePage(StoredPage page) {
    if (page.location == NO_LOCATION) {
      return;
    }
    Region region = getRegion(page);
    page.location = NO_LOCATION;
    region.liveBytes -= page.getCachedLength();
    StoredPage last = region.pages.removeLast();
    if (page.regionIndex < region.pages.size()) {
      region.pages.set(page.regionIndex, last);
      last.regionIndex = page.regionIndex;
    }
  }

  @Override
  public synchronized void movePage(StoredPage source, StoredPage target) {
    if (source.location == NO_LOCATION) {
      releasedPages.add(target);
      return;
    }
    getRegion(source).pages.set(source.regionIndex, target);
    target.regionIndex = source.regionIndex;
    target.location = source.location;
    source.location = NO_LOCATION;
  }

  @Override
  public byte probe(StoredPage page, int id) {
    for (long location; (location = page.location) != NO_LOCATION; ) {
      try {
        byte result = probeAt(location, page.firstKey, id);
        if (isIntact(location)) {
          return result;
        }
      } catch (RuntimeException failure) {
        if (isIntact(location)) {
          throw failure;
        }
      }
    }
    return NOT_CACHED;
  }

  @Override
  public boolean probeAll(
      long[] locations, int[] firstKeys, int[] ids, int start, int end, byte[] results) {
    StagedProbes probes = STAGED_PROBES.get();
    probes.groupProbes(regionBytes, locations, firstKeys, ids, start, end, results);
    try {
      probes.probePages(memory, ids, results);
    } catch (RuntimeException _) {
      // Memory was recycled. A failure with another cause recurs in the single probes.
      return false;
    }
    VarHandle.acquireFence();
    long differences = 0;
    for (int i = start; i < end; i++) {
      differences |= locations[i] == NO_LOCATION ? 0 : compareGeneration(locations[i]);
    }
    return differences == 0;
  }

  @Override
  public boolean probeChunk(StoredPage page, int[] ids, int start, int end, byte[] results) {
    long location = page.location;
    try {
      return location != NO_LOCATION
          && STAGED_PROBES
              .get()
              .chunkProbes
              .probeChunk(memory, page, getAddress(location), ids, start, end, results)
          && isIntact(location);
    } catch (RuntimeException _) {
      return false;
    }
  }

  @Override
  public boolean copyPage(StoredPage page, MemorySegment destination) {
    for (long location; (location = page.location) != NO_LOCATION; ) {
      MemorySegment target = page.isEliasFano() ? DECODERS.get().getBuffer() : destination;
      MemorySegment.copy(memory, getAddress(location), target, 0, page.cachedLength);
      if (isIntact(location)) {
        if (page.isEliasFano()) {
          DECODERS.get().decodePage(page.firstKey, page.cardinality, destination);
        }
        return true;
      }
    }
    return false;
  }

  private byte probeAt(long location, int firstKey, int id) {
    long address = getAddress(location);
    int form = Locations.getForm(location);
    if (form == Locations.ELIAS_FANO_FORM) {
      return EliasFanoProbes.contains(memory, address, firstKey, id) ? PRESENT : ABSENT;
    } else if (form == Locations.STORED_FORM) {
      return Page.contains(memory, address, id) ? PRESENT : ABSENT;
    }
    byte bits = memory.get(JAVA_BYTE, Locations.getBitmapByteAddress(address, form, firstKey, id));
    return (byte) ((bits >> (id & 7)) & 1);
  }

  /** Returns whether the bytes that were read at {@code location} were the page's. */
  private boolean isIntact(long location) {
    VarHandle.acquireFence();
    return compareGeneration(location) == 0;
  }

  private long compareGeneration(long location) {
    return Locations.compareGeneration(location, generations[Locations.getRegionIndex(location)]);
  }

  private long getAddress(long location) {
    return Locations.getAddress(location, regionBytes);
  }

  private static int findForm(StoredPage page, MemorySegment source, long offset) {
    int chunkCount = Page.getChunkCount(source, offset);
    if (chunkCount != page.lastKey - page.firstKey + 1) {
      return Locations.STORED_FORM;
    }
    int form = Locations.STORED_FORM + chunkCount;
    long firstOffset = offset + Locations.getBitmapOffset(form);
    for (int i = 0; i < chunkCount; i++) {
      if (Page.getType(source, offset, i) != ContainerType.BITMAP
          || Page.getContainerOffset(source, offset, i)
              != firstOffset + (long) i * Chunks.BITMAP_LENGTH) {
        return Locations.STORED_FORM;
      }
    }
    return form;
  }

  private int getRegionCount(long byteCount) {
    return Math.clamp(byteCount / regionBytes, 2, regions.length);
  }

  private void releasePages(Region region) {
    for (StoredPage page : region.pages) {
      page.location = NO_LOCATION;
      releasedPages.add(page);
    }
    region.startGeneration();
  }

  private Region getRegion(StoredPage page) {
    return regions[Locations.getRegionIndex(page.location)];
  }

  private long getNextAddress() {
    return openRegion.address + openRegion.usedBytes;
  }

  /** Publishes the bytes that were just written at {@link #getNextAddress} as the page's. */
  private void commitPage(StoredPage page, int form) {
    page.location =
        Locations.encode(
            generations[openRegion.index], openRegion.index, openRegion.usedBytes, form);
    page.regionIndex = openRegion.pages.size();
    openRegion.pages.add(page);
    openRegion.usedBytes += page.getCachedLength();
    openRegion.liveBytes += page.getCachedLength();
    if (getNextAddress() > residentBytes) {
      residentBytes = getNextAddress();
    }
  }

  private void compactEmptiestRegion() {
    Region source = openRegion;
    for (int i = 0; i < activeRegionCount; i++) {
      Region region = regions[i];
      if (region.liveBytes < source.liveBytes && region.address != emptyRegion.address) {
        source = region;
      }
    }
    openRegion = emptyRegion;
    emptyRegion = source;
    // Orders the earlier changes of generations before the writes that recycle their memory.
    VarHandle.storeStoreFence();
    for (StoredPage page : source.pages) {
      MemorySegment.copy(
          memory, getAddress(page.location), memory, getNextAddress(), page.getCachedLength());
      commitPage(page, Locations.getForm(page.location));
    }
    source.startGeneration();
  }
}
