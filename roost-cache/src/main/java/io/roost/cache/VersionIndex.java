package io.roost.cache;

import io.roost.bitmap.PageDirectory;
import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cached versions by segment, newest first. Any thread may look up; the cache thread writes.
 */
final class VersionIndex {
  private final ConcurrentHashMap<String, CachedVersion> newestVersions = new ConcurrentHashMap<>();
  private final CacheEnvironment environment;
  private final long budgetBytes;
  private final AtomicLong heapBytes = new AtomicLong();

  VersionIndex(CacheEnvironment environment, long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.environment = environment;
  }

  @Nullable CachedVersion findNewest(String segment) {
    return newestVersions.get(segment);
  }

  @Nullable CachedVersion findVersion(SegmentVersion version) {
    CachedVersion cached = newestVersions.get(version.segment());
    while (cached != null && !cached.matches(version)) {
      cached = cached.older;
    }
    return cached;
  }

  /** Returns the record of the page that starts at {@code firstKey}, if there is one. */
  @Nullable CachedPage findPage(SegmentVersion version, int firstKey) {
    CachedVersion cached = findVersion(version);
    if (cached == null) {
      return null;
    }
    PageTable table = cached.table;
    CachedPage page = table.getPage(table.findEntry(firstKey));
    return page != null && page.firstKey == firstKey ? page : null;
  }

  /** Returns the version's record if its table omits no page of {@code firstKey..lastKey}. */
  @Nullable CachedVersion findCovering(SegmentVersion version, int firstKey, int lastKey) {
    CachedVersion cached = findVersion(version);
    if (cached != null && firstKey <= lastKey) {
      PageTable table = cached.table;
      for (int entry = table.findEntry(firstKey), last = table.findEntry(lastKey);
          entry <= last;
          entry++) {
        if (!table.isPage(entry) && table.getFirstKey(entry) <= lastKey) {
          return null;
        }
      }
    }
    return cached;
  }

  /**
   * Creates or extends the version's record, so that its table has the pages of every owned
   * partition and of the partitions that overlap {@code firstKey..lastKey}. While the budget is
   * exhausted, only the pages of that key range are added.
   */
  CachedVersion addVersion(
      SegmentVersion version, PageDirectory directory, int firstKey, int lastKey) {
    CachedVersion cached = findCovering(version, firstKey, lastKey);
    if (cached != null) {
      return cached;
    }
    BitSet selected = selectPages(version, directory, firstKey, lastKey);
    cached = findVersion(version);
    if (cached == null) {
      cached = new CachedVersion(version, new PageTable(directory, selected), environment);
      newestVersions.put(version.segment(), insertVersion(findNewest(version.segment()), cached));
    } else {
      PageTable previous = cached.table;
      for (int entry = 0; entry < previous.getEntryCount(); entry++) {
        if (previous.isPage(entry)) {
          selected.set(directory.findPage(previous.getFirstKey(entry)));
        }
      }
      var table = new PageTable(directory, selected);
      table.adoptPages(previous);
      cached.table = table;
    }
    updateHeapBytes(cached);
    return cached;
  }

  void removeVersion(CachedVersion cached) {
    cached.isRemoved = true;
    // Queued jobs may still refer to the version, and must not keep its table alive.
    cached.table = PageTable.ALL_OMITTED;
    updateHeapBytes(cached);
    newestVersions.compute(cached.version.segment(), (_, newest) -> unlinkRemoved(newest));
  }

  /** Charges the version's current size to the metadata budget. */
  void updateHeapBytes(CachedVersion cached) {
    long currentBytes = cached.isRemoved ? 0 : cached.getHeapBytes();
    heapBytes.addAndGet(currentBytes - cached.chargedHeapBytes);
    cached.chargedHeapBytes = currentBytes;
  }

  boolean isAboveBudgetShare(double share) {
    return heapBytes.get() > share * budgetBytes;
  }

  long getHeapBytes() {
    return heapBytes.get();
  }

  List<CachedVersion> listVersions() {
    List<CachedVersion> versions = new ArrayList<>(newestVersions.size() + 16);
    for (CachedVersion newest : newestVersions.values()) {
      for (CachedVersion cached = newest; cached != null; cached = cached.older) {
        versions.add(cached);
      }
    }
    return versions;
  }

  private BitSet selectPages(
      SegmentVersion version, PageDirectory directory, int firstKey, int lastKey) {
    var selected = new BitSet();
    if (isAboveBudgetShare(1)) {
      selected.set(
          directory.findCeilingPage(firstKey),
          Math.min(directory.findCeilingPage(lastKey) + 1, directory.getPageCount()));
      return selected;
    }
    int layout = version.getLayout();
    int readerCount = environment.getReaderCount();
    int keyShift = Partitioning.getShift(layout, readerCount) - 16;
    var partitions = new BitSet();
    partitions.set(firstKey >> keyShift, (lastKey >> keyShift) + 1);
    for (int partition = 0; partition <= version.object().lastKey() >>> keyShift; partition++) {
      if (environment.ownsSlot(
          Partitioning.getSlot(
              version.segment(), layout, readerCount, partition << keyShift << 16))) {
        partitions.set(partition);
      }
    }
    for (int i = 0; i < directory.getPageCount(); i++) {
      // A page's entry also answers for the empty keys before it.
      int startKey = i == 0 ? 0 : directory.getLastKey(i - 1) + 1;
      int partition = partitions.nextSetBit(startKey >>> keyShift);
      selected.set(i, partition >= 0 && partition <= directory.getLastKey(i) >>> keyShift);
    }
    return selected;
  }

  private static CachedVersion insertVersion(@Nullable CachedVersion newest, CachedVersion added) {
    if (newest == null || newest.version.version() <= added.version.version()) {
      added.older = newest;
      return added;
    }
    newest.older = insertVersion(newest.older, added);
    return newest;
  }

  private static @Nullable CachedVersion unlinkRemoved(@Nullable CachedVersion newest) {
    if (newest == null || newest.isRemoved) {
      return newest == null ? null : newest.older;
    }
    newest.older = unlinkRemoved(newest.older);
    return newest;
  }
}
