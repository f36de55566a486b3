package io.roost.cache;

import io.roost.bitmap.InvertedIds;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.memory.PageStore;
import io.roost.cache.peer.RangeFutures;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the misses on a version whose derivation has not reached their pages, by deriving those at
 * once. A request that names a new version would otherwise read the store for every page that it
 * touches. {@link #readRange} and the package's methods are confined to the cache thread.
 */
final class DerivingPageSource implements PageSource {
  /**
   * A base, and the ids in which the derived version differs from it in the chunks {@code keys}.
   */
  record Change(CachedVersion base, InvertedIds ids, BitSet keys) {}

  /** A read waits 600-700 ms for its change, which covers the timeout of a change set's read. */
  private static final int MAX_WAIT_TICKS = 7;

  /** A read that waits for {@code change}, which completes with null at {@code endTick}. */
  private record WaitingRead(CompletableFuture<@Nullable Change> change, long endTick) {}

  private final PageSource source;
  private final VersionIndex index;
  private final PageStore store;
  private final DerivedPages derivedPages;
  private final Executor cacheThread;

  /** The derivations in progress. A future fails if its version turns out to have no change set. */
  final Map<SegmentVersion, CompletableFuture<Change>> changes = new HashMap<>();

  /**
   * Completes when the last derived range has been closed, so that one is on the heap at a time.
   */
  private CompletableFuture<Void> lastRange = CompletableFuture.allOf();

  private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();
  private long tick;

  DerivingPageSource(
      PageSource source,
      VersionIndex index,
      PageStore store,
      DerivedPages derivedPages,
      Executor cacheThread) {
    this.source = source;
    this.index = index;
    this.store = store;
    this.derivedPages = derivedPages;
    this.cacheThread = cacheThread;
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    CompletableFuture<Change> pending = changes.get(request.version());
    if (pending == null || !(request instanceof PageRequest pages)) {
      return source.readRange(request);
    }
    var result = new CompletableFuture<FetchedRange>();
    CompletableFuture<@Nullable Change> wait = pending.handle((change, _) -> change);
    if (!wait.isDone()) {
      waitingReads.add(new WaitingRead(wait, tick + MAX_WAIT_TICKS));
    }
    var _ =
        wait.whenCompleteAsync(
            (change, _) -> {
              CompletableFuture<Void> previous = lastRange;
              var closed = new CompletableFuture<Void>();
              lastRange = closed;
              var _ =
                  previous.thenRunAsync(
                      () -> answerRequest(pages, change, result, closed), cacheThread);
            },
            cacheThread);
    return result;
  }

  /** Sends the reads that have waited too long for their change to the source. */
  void advanceTick() {
    tick++;
    while (!waitingReads.isEmpty()
        && (waitingReads.element().endTick <= tick || waitingReads.element().change.isDone())) {
      waitingReads.remove().change.complete(null);
    }
  }

  private void answerRequest(
      PageRequest request,
      @Nullable Change change,
      CompletableFuture<FetchedRange> result,
      CompletableFuture<Void> closed) {
    boolean isAnswered = false;
    try {
      MemorySegment bytes = change == null || result.isDone() ? null : deriveRange(request, change);
      isAnswered = bytes != null && result.complete(new DerivedRange(bytes, closed));
    } finally {
      if (!isAnswered) {
        closed.complete(null);
        if (!result.isDone()) {
          RangeFutures.forwardResult(source.readRange(request), result);
        }
      }
    }
  }

  private @Nullable MemorySegment deriveRange(PageRequest request, Change change) {
    MemorySegment range = MemorySegment.ofArray(new byte[request.getLength()]);
    for (PageEntry page : request.pages()) {
      MemorySegment destination = range.asSlice(page.offset() - request.getOffset(), page.length());
      CachedPage cached = index.findPage(request.version(), page.firstKey());
      if (cached == null || !store.copyPage(cached, destination)) {
        MemorySegment derived =
            change.keys.get(page.firstKey())
                ? derivedPages.derivePage(change.base.table, change.ids, page)
                : null;
        if (derived == null) {
          return null;
        }
        destination.copyFrom(derived);
      }
    }
    return range;
  }

  @Override
  public boolean isOnDisk(RangeRequest request) {
    return source.isOnDisk(request);
  }

  private record DerivedRange(MemorySegment bytes, CompletableFuture<Void> closed)
      implements FetchedRange {
    @Override
    public MemorySegment getBytes() {
      return bytes;
    }

    @Override
    public void close() {
      closed.complete(null);
    }
  }
}
