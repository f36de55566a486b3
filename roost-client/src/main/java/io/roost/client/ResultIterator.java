package io.roost.client;

import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The ids of a query result in ascending order, all from the same segment versions. Not
 * thread-safe.
 *
 * <p>It reads up to 24 pages of 512 KiB ahead, from different readers, and a page that a reader
 * cannot deliver is requested from another. If that fails, {@link #hasNext} throws a {@link
 * RoostException} from then on: it returns false only after the result's last id.
 *
 * <p>Invariant: the current page, the requested ranges in order, and {@code unrequestedId..lastId}
 * cover the remaining ids without gap or overlap.
 */
public final class ResultIterator implements PrimitiveIterator.OfLong, AutoCloseable {
  /** The first page is short, since it only fixes the versions and samples the result's density. */
  static final int FIRST_PAGE_BYTES = 128 << 10;

  /** Enough to hide the store's latency when no page is cached. */
  private static final int MAX_PENDING_PAGES = 24;

  /** Below the limit of a page, so that a range seldom needs a second request. */
  private static final long TARGET_PAGE_BYTES = ResultPage.MAX_REQUEST_BYTES * 3L / 4;

  /** Requests pages on the versions of the first page. */
  interface PageSource {
    CompletableFuture<QueryResult<ResultPage>> fetchPage(IdRange range);
  }

  private record PendingPage(IdRange range, CompletableFuture<QueryResult<ResultPage>> reply) {}

  private final PageSource source;
  private final Function<CompletableFuture<QueryResult<ResultPage>>, QueryResult<ResultPage>>
      waiter;
  private final Deque<PendingPage> pendingPages = new ArrayDeque<>();
  private final long lastId;
  private ResultPage currentPage;
  private PrimitiveIterator.OfLong pageIds;
  private long unrequestedId;
  private long keysPerPage;
  private boolean hasReadId;
  private boolean isNextPageAwaited;
  private boolean closed;

  ResultIterator(
      IdRange range,
      ResultPage firstPage,
      PageSource source,
      Function<CompletableFuture<QueryResult<ResultPage>>, QueryResult<ResultPage>> waiter) {
    this.source = source;
    this.waiter = waiter;
    this.lastId = range.to();
    this.unrequestedId = lastId + 1;
    startPage(range, firstPage);
  }

  @Override
  public boolean hasNext() {
    return pageIds.hasNext() || awaitNonEmptyPage();
  }

  @Override
  public long nextLong() {
    if (!hasNext()) {
      throw new NoSuchElementException("the result has no more ids");
    }
    hasReadId = true;
    return pageIds.nextLong();
  }

  /**
   * Passes the whole result to {@code action} in ascending pages, which is faster than iterating
   * ids. Afterwards the iterator is at its end.
   *
   * @throws IllegalStateException if an id has already been read
   */
  public void forEachPage(Consumer<ResultPage> action) {
    if (hasReadId) {
      throw new IllegalStateException("forEachPage must be called before the first id is read");
    }
    while (hasNext()) {
      pageIds = LongStream.empty().iterator();
      action.accept(currentPage);
    }
  }

  /** Cancels the requests in flight. Needed only if iteration stops before the end. */
  @Override
  public void close() {
    closed = true;
    cancelPendingPages();
  }

  private boolean awaitNonEmptyPage() {
    if (closed) {
      throw new IllegalStateException("the result iterator is closed");
    }
    while (!pageIds.hasNext() && !pendingPages.isEmpty()) {
      if (!isNextPageAwaited) {
        isNextPageAwaited = true;
        // Read-ahead may have failed long ago, in an outage that has ended.
        if (pendingPages.getFirst().reply().isCompletedExceptionally()) {
          pendingPages.addFirst(requestPage(pendingPages.removeFirst().range()));
        }
      }
      ResultPage page = waiter.apply(pendingPages.getFirst().reply()).getValue();
      isNextPageAwaited = false;
      startPage(pendingPages.removeFirst().range(), page);
    }
    return pageIds.hasNext();
  }

  private void startPage(IdRange range, ResultPage page) {
    currentPage = page;
    pageIds = page.iterator();
    boolean isComplete = page.getNextId() == ResultPage.NO_NEXT_ID;
    long keyCount = ((isComplete ? range.to() : page.getNextId()) >>> 16) - range.getFirstKey() + 1;
    long pageBytes = Math.max(page.getChunks().remaining(), TARGET_PAGE_BYTES / 8);
    keysPerPage = Math.max(1, keyCount * TARGET_PAGE_BYTES / pageBytes);
    if (!isComplete) {
      var rest = new IdRange(page.getNextId(), range.to());
      if (rest.getLastKey() - rest.getFirstKey() < 2 * keysPerPage) {
        pendingPages.addFirst(requestPage(rest));
      } else {
        // The result is much denser here than the requested ranges assume.
        cancelPendingPages();
        unrequestedId = rest.from();
      }
    }
    while (pendingPages.size() < MAX_PENDING_PAGES && unrequestedId <= lastId) {
      long firstKey = unrequestedId >>> 16;
      IdRange next =
          new IdRange(unrequestedId, lastId).clipToKeys(firstKey, firstKey + keysPerPage - 1);
      pendingPages.addLast(requestPage(next));
      unrequestedId = next.to() + 1;
    }
  }

  /** A request that cannot start fails in its turn, so that its range is never skipped. */
  private PendingPage requestPage(IdRange range) {
    try {
      return new PendingPage(range, source.fetchPage(range));
    } catch (RuntimeException failure) {
      return new PendingPage(range, CompletableFuture.failedFuture(failure));
    }
  }

  private void cancelPendingPages() {
    pendingPages.forEach(pending -> pending.reply().cancel(false));
    pendingPages.clear();
  }
}
