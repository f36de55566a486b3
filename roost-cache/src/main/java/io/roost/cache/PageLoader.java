package io.roost.cache;

import io.roost.bitmap.Page;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads runs of adjacent pages, verifies them and answers the checks that wait for them. A waiter
 * is answered from the fetched bytes, whether or not the page is then cached, and no waiter can
 * cancel the read. Confined to the cache thread.
 */
final class PageLoader {
  /** Receives each verified page. The bytes are valid only during the call. */
  interface PageConsumer {
    void acceptPage(CachedVersion version, CachedPage page, MemorySegment source, long offset);
  }

  private record Waiter(
      int id,
      @Nullable ObjLongConsumer<MemorySegment> pageVisitor,
      CompletableFuture<Boolean> result) {}

  /** A page at {@code offset} in a read. */
  private record PagePart(CachedPage page, int offset, int checksum) {}

  /** One read in flight. It refers to no table, since tables are replaced as they grow. */
  static final class Fetch {
    final Priority priority;
    final int startTick;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final CachedVersion version;
    private final List<PagePart> parts = new ArrayList<>();
    private final List<Waiter> waiters = new ArrayList<>();

    private Fetch(
        CachedVersion version, int firstEntry, int lastEntry, Priority priority, int startTick) {
      this.startTick = startTick;
      this.version = version;
      this.priority = priority;
      PageTable table = version.table;
      for (int entry = firstEntry; entry <= lastEntry; entry++) {
        parts.add(
            new PagePart(
                table.getOrCreatePage(entry),
                table.getOffset(entry) - table.getOffset(firstEntry),
                table.getChecksum(entry)));
      }
    }

    void addWaiter(
        int id,
        @Nullable ObjLongConsumer<MemorySegment> pageVisitor,
        CompletableFuture<Boolean> result) {
      waiters.add(new Waiter(id, pageVisitor, result));
    }

    private PagePart findPart(int id) {
      return parts.stream()
          .filter(part -> id >>> 16 <= part.page.lastKey)
          .findFirst()
          .orElseThrow();
    }
  }

  private final PageSource pageSource;
  private final Executor cacheThread;
  private final IntSupplier clock;
  private final PageConsumer consumer;
  private final AtomicLong prefetchedBytes = new AtomicLong();

  PageLoader(
      PageSource pageSource, Executor cacheThread, IntSupplier clock, PageConsumer consumer) {
    this.clock = clock;
    this.pageSource = pageSource;
    this.cacheThread = cacheThread;
    this.consumer = consumer;
  }

  long getPrefetchedBytes() {
    return prefetchedBytes.get();
  }

  /** Starts one read of the entries {@code firstEntry..lastEntry} of the version's table. */
  Fetch fetchPages(CachedVersion version, int firstEntry, int lastEntry, Priority priority) {
    var fetch = new Fetch(version, firstEntry, lastEntry, priority, clock.getAsInt());
    PageTable table = version.table;
    List<PageEntry> entries =
        IntStream.rangeClosed(firstEntry, lastEntry)
            .mapToObj(entry ->
                new PageEntry(
                    table.getFirstKey(entry),
                    table.getLastKey(entry),
                    table.getOffset(entry),
                    table.getLength(entry),
                    table.getChecksum(entry)))
            .toList();
    version.pendingReadCount++;
    var _ =
        pageSource
            .readPages(new PageRequest(version.version, entries, priority))
            .whenCompleteAsync((range, failure) -> finishFetch(fetch, range, failure), cacheThread);
    fetch.parts.forEach(part -> part.page.fetch = fetch);
    return fetch;
  }

  private void finishFetch(Fetch fetch, @Nullable FetchedRange range, @Nullable Throwable failure) {
    fetch.version.pendingReadCount--;
    for (PagePart part : fetch.parts) {
      if (fetch.equals(part.page.fetch)) {
        part.page.fetch = null;
      }
    }
    if (failure != null) {
      failFetch(fetch, RoostException.from(failure));
      return;
    }
    try (FetchedRange fetched = Objects.requireNonNull(range)) {
      MemorySegment bytes = fetched.getBytes();
      prefetchedBytes.addAndGet(fetch.priority == Priority.PREFETCH ? bytes.byteSize() : 0);
      for (PagePart part : fetch.parts) {
        consumer.acceptPage(fetch.version, part.page, bytes, part.offset);
      }
      for (Waiter waiter : fetch.waiters) {
        long offset = fetch.findPart(waiter.id).offset;
        if (waiter.pageVisitor != null) {
          waiter.pageVisitor.accept(bytes, offset);
        }
        waiter.result.complete(Page.contains(bytes, offset, waiter.id));
      }
    } catch (RuntimeException error) {
      failFetch(fetch, RoostException.from(error));
    }
    fetch.completion.complete(null);
  }

  /**
   * A check must not fail because a prefetch was refused or a neighbouring page is corrupt, so its
   * own page is then read again.
   */
  private void failFetch(Fetch fetch, RoostException failure) {
    boolean mayBlameNeighbour =
        fetch.parts.size() > 1 && failure.getCode() == ErrorCode.CORRUPT_DATA;
    for (Waiter waiter : fetch.waiters) {
      if (fetch.priority == Priority.CHECK && !mayBlameNeighbour) {
        waiter.result.completeExceptionally(failure);
        continue;
      }
      int entry = fetch.version.table.findEntry(waiter.id >>> 16);
      Fetch retry = fetch.version.table.getOrCreatePage(entry).fetch;
      (retry != null ? retry : fetchPages(fetch.version, entry, entry, Priority.CHECK))
          .waiters.add(waiter);
    }
    fetch.completion.completeExceptionally(failure);
  }
}
