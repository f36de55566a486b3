package io.roost.query.cache;

import io.roost.bitmap.Page;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.RangeFetcher;
import io.roost.query.fetch.RangeFetcher.FetchedRange;
import io.roost.query.fetch.RangeFetcher.Priority;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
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

  private record Waiter(int id, CompletableFuture<Boolean> result) {}

  /** One read in flight. */
  static final class Fetch {
    final Priority priority;
    final int startTick;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final CachedVersion version;
    private final PageTable table;
    private final int firstEntry;
    private final int lastEntry;
    private final List<Waiter> waiters = new ArrayList<>();

    private Fetch(
        CachedVersion version, int firstEntry, int lastEntry, Priority priority, int startTick) {
      this.startTick = startTick;
      this.version = version;
      this.table = version.table;
      this.firstEntry = firstEntry;
      this.lastEntry = lastEntry;
      this.priority = priority;
    }

    void addWaiter(int id, CompletableFuture<Boolean> result) {
      waiters.add(new Waiter(id, result));
    }

    /** Looks in the version's current table, which may have grown since the read began. */
    private CachedPage getPage(int entry) {
      return version.table.getOrCreatePage(version.table.findEntry(table.getFirstKey(entry)));
    }

    private int getPageOffset(int entry) {
      return table.getOffset(entry) - table.getOffset(firstEntry);
    }

    private void verifyPages(MemorySegment bytes) {
      for (int entry = firstEntry; entry <= lastEntry; entry++) {
        Page.verify(bytes, getPageOffset(entry), table.getLength(entry), table.getChecksum(entry));
      }
    }
  }

  private final RangeFetcher fetcher;
  private final Executor cacheThread;
  private final IntSupplier clock;
  private final PageConsumer consumer;
  private final AtomicLong prefetchedBytes = new AtomicLong();

  PageLoader(RangeFetcher fetcher, Executor cacheThread, IntSupplier clock, PageConsumer consumer) {
    this.clock = clock;
    this.fetcher = fetcher;
    this.cacheThread = cacheThread;
    this.consumer = consumer;
  }

  long getPrefetchedBytes() {
    return prefetchedBytes.get();
  }

  /** Starts one read of the entries {@code firstEntry..lastEntry} of the version's table. */
  Fetch fetchPages(CachedVersion version, int firstEntry, int lastEntry, Priority priority) {
    var fetch = new Fetch(version, firstEntry, lastEntry, priority, clock.getAsInt());
    PageTable table = fetch.table;
    var _ =
        fetcher
            .fetch(
                version.version.getObjectKey(),
                table.getOffset(firstEntry),
                table.getRangeLength(firstEntry, lastEntry),
                priority,
                fetch::verifyPages)
            .whenCompleteAsync((range, failure) -> finishFetch(fetch, range, failure), cacheThread);
    for (int entry = firstEntry; entry <= lastEntry; entry++) {
      table.getOrCreatePage(entry).fetch = fetch;
    }
    return fetch;
  }

  private void finishFetch(Fetch fetch, @Nullable FetchedRange range, @Nullable Throwable failure) {
    for (int entry = fetch.firstEntry; entry <= fetch.lastEntry; entry++) {
      CachedPage page = fetch.getPage(entry);
      if (fetch.equals(page.fetch)) {
        page.fetch = null;
      }
    }
    if (failure != null) {
      failFetch(fetch, RoostException.from(failure));
      return;
    }
    try (FetchedRange fetched = Objects.requireNonNull(range)) {
      MemorySegment bytes = fetched.getBytes();
      prefetchedBytes.addAndGet(fetch.priority == Priority.PREFETCH ? bytes.byteSize() : 0);
      for (int entry = fetch.firstEntry; entry <= fetch.lastEntry; entry++) {
        consumer.acceptPage(fetch.version, fetch.getPage(entry), bytes, fetch.getPageOffset(entry));
      }
      for (Waiter waiter : fetch.waiters) {
        long offset = fetch.getPageOffset(fetch.table.findEntry(waiter.id >>> 16));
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
        fetch.firstEntry < fetch.lastEntry && failure.getCode() == ErrorCode.CORRUPT_DATA;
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
