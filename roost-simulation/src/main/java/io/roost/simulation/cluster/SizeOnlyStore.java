package io.roost.simulation.cluster;

import io.roost.cache.memory.PageStore;
import io.roost.cache.memory.StoredPage;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** A page store that holds no bytes, so that terabytes of cache can be simulated. */
record SizeOnlyStore(long capacityBytes) implements PageStore {
  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getResidentBytes() {
    return 0;
  }

  @Override
  public void setMemoryLimit(long byteCount, Consumer<StoredPage> evictPage) {}

  @Override
  public void addPage(StoredPage page, MemorySegment source, long offset) {}

  @Override
  public void removePage(StoredPage page) {}

  @Override
  public void movePage(StoredPage source, StoredPage target) {}

  @Override
  public byte probe(StoredPage page, int id) {
    return page.isCached() ? ABSENT : NOT_CACHED;
  }

  @Override
  public boolean copyPage(StoredPage page, MemorySegment destination) {
    return false;
  }
}
