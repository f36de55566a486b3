package io.roost.cache;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDeriver;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.index.ProbeBuffer;
import io.roost.cache.index.Successor;
import io.roost.cache.load.PageEntry;
import io.roost.cache.memory.PageStore;
import io.roost.cache.policy.CacheClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a version's answers and pages from the cached pages of another. Thread-safe. */
final class DerivedPages {
  private static final class Buffers {
    final PageDeriver deriver = new PageDeriver();
    final byte[] pageBytes = new byte[Page.MAX_LENGTH];
    final MemorySegment page = MemorySegment.ofArray(pageBytes);
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final PageStore store;
  private final ProbeBuffer probes;
  private final CacheClock clock;

  DerivedPages(PageStore store, ProbeBuffer probes, CacheClock clock) {
    this.store = store;
    this.probes = probes;
    this.clock = clock;
  }

  /** Probes a replaced version through its successors. It allocates nothing. */
  byte probe(CachedVersion replaced, int id) {
    boolean isInverted = false;
    for (Successor next = replaced.successor;
        next != null && next.isVerified(id >>> 16);
        next = next.version.successor) {
      isInverted ^= next.ids.contains(id);
      CachedPage page = next.version.table.findPage(id >>> 16);
      byte result = page == null ? PageStore.NOT_CACHED : store.probe(page, id);
      if (page != null && result != PageStore.NOT_CACHED) {
        probes.recordProbe(page, id);
        if (replaced.lastProbeTick != clock.getTick()) {
          replaced.lastProbeTick = clock.getTick();
        }
        return (result == PageStore.PRESENT) != isInverted ? PageStore.PRESENT : PageStore.ABSENT;
      }
    }
    return PageStore.NOT_CACHED;
  }

  /** Returns whether {@link #copyPage} is likely to succeed. */
  boolean hasPage(CachedVersion replaced, int firstKey) {
    for (Successor next = replaced.successor;
        next != null && next.isVerified(firstKey);
        next = next.version.successor) {
      if (isCached(next.version.table.findPage(firstKey))) {
        return true;
      }
    }
    return false;
  }

  /** Writes a page of a replaced version from those of a successor, or returns false. */
  boolean copyPage(CachedVersion replaced, int firstKey, MemorySegment destination) {
    PageTable table = replaced.table;
    int entry = table.findEntry(firstKey);
    if (replaced.successor == null
        || !table.isPage(entry)
        || table.getFirstKey(entry) != firstKey) {
      return false;
    }
    var expected =
        new PageEntry(
            firstKey,
            table.getLastKey(entry),
            table.getOffset(entry),
            table.getLength(entry),
            table.getChecksum(entry));
    InvertedIds ids = InvertedIds.NONE;
    for (Successor next = replaced.successor; next != null; next = next.version.successor) {
      ids =
          InvertedIds.of(
              IntStream.concat(
                  ids.streamIds(firstKey, expected.lastKey()),
                  next.ids.streamIds(firstKey, expected.lastKey())));
      MemorySegment page = derivePage(next.version.table, ids, expected);
      if (page != null) {
        destination.copyFrom(page);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the page that {@code expected} describes, valid until this thread's next call. Returns
   * null if a page of {@code source} is not cached, or if the result fails verification.
   */
  @Nullable MemorySegment derivePage(PageTable source, InvertedIds ids, PageEntry expected) {
    List<CachedPage> sourcePages = new ArrayList<>();
    for (int entry = source.findEntry(expected.firstKey());
        source.getFirstKey(entry) <= expected.lastKey();
        entry++) {
      CachedPage page = source.getPage(entry);
      if (page == null || !page.isCached()) {
        return null;
      }
      sourcePages.add(page);
    }
    Buffers buffers = BUFFERS.get();
    if (sourcePages.size() == 1
        && tryInvertInPlace(sourcePages.getFirst(), ids, expected, buffers)) {
      return buffers.page.asSlice(0, expected.length());
    }
    try {
      buffers.deriver.beginPage(expected.firstKey(), expected.lastKey(), ids);
      for (CachedPage page : sourcePages) {
        if (!store.copyPage(page, buffers.page)) {
          return null;
        }
        buffers.deriver.addSourcePage(buffers.page);
      }
      MemorySegment bytes = buffers.page.asSlice(0, buffers.deriver.finishPage(buffers.page));
      Page.verify(bytes, 0, expected.length(), expected.checksum());
      return bytes;
    } catch (CorruptDataException | IllegalArgumentException _) {
      return null;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private boolean tryInvertInPlace(
      CachedPage source, InvertedIds ids, PageEntry expected, Buffers buffers) {
    // Only a page that is cached in its stored form is likely to have bitmap containers.
    if (source.storedLength != expected.length()
        || source.firstKey != expected.firstKey()
        || source.lastKey != expected.lastKey()
        || source.getCachedLength() < source.storedLength
        || !store.copyPage(source, buffers.page)
        || !PageDeriver.tryInvertInPlace(
            buffers.pageBytes, expected.firstKey(), expected.lastKey(), ids)) {
      return false;
    }
    try {
      Page.verify(buffers.page, 0, expected.length(), expected.checksum());
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Returns whether every page of {@code table} that overlaps the key range is cached. */
  static boolean coversKeys(PageTable table, int firstKey, int lastKey) {
    for (int entry = table.findEntry(firstKey); table.getFirstKey(entry) <= lastKey; entry++) {
      if (!isCached(table.getPage(entry))) {
        return false;
      }
    }
    return true;
  }

  static boolean isCached(@Nullable CachedPage page) {
    return page != null && page.isCached();
  }
}
