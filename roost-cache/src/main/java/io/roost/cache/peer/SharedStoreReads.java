package io.roost.cache.peer;

import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The store reads of one reader that are in flight or still hold their buffer. Thread-safe.
 *
 * <p>Invariant: a read is listed exactly while it has a reference, and the last reference cancels
 * it or closes its buffer. Reads are listed under the whole {@link SegmentVersion}, so one that a
 * peer requested with another descriptor is never found for the real version.
 */
final class SharedStoreReads {
  /** At 100 ms a tick, this covers the spread of the readers' catalog polls. */
  private static final int RETENTION_TICKS = 10;

  private final PageSource store;
  private final long maxRetainedBytes;

  // Guarded by this, like the fields of each read.
  private final Map<SegmentVersion, NavigableMap<Long, Read>> readsByVersion = new HashMap<>();
  private final Queue<Read> retainedReads = new ArrayDeque<>();
  private long retainedBytes;
  private long tick;
  private int lastSequence;

  /** One store read. Whoever obtains it holds a reference until {@link #release}. */
  final class Read {
    final RangeRequest request;
    final CompletableFuture<FetchedRange> result = new CompletableFuture<>();

    /** Unique, and ordered by offset. */
    private final long key;

    private int referenceCount = 1;
    private boolean isRetained;
    private long expiryTick;

    private Read(RangeRequest request) {
      this.request = request;
      this.key = getFirstKey(request.getOffset()) + Integer.toUnsignedLong(++lastSequence);
    }

    /** Never throws, because other requests may already wait for {@link #result}. */
    void start() {
      try {
        RangeFutures.forwardResult(store.readRange(request), result);
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }

    /** Returns the bytes of {@code part}. The read must have succeeded. */
    MemorySegment getBytes(RangeRequest part) {
      return result
          .resultNow()
          .getBytes()
          .asSlice((long) part.getOffset() - request.getOffset(), part.getLength());
    }

    /** Converts the caller's reference to a future whose cancellation or range releases it. */
    CompletableFuture<FetchedRange> transferReference() {
      FetchedRange view = createView();
      release();
      CompletableFuture<FetchedRange> future = result.thenApply(_ -> view);
      var _ =
          future.exceptionally(_ -> {
            view.close();
            return view;
          });
      return future;
    }

    /** Returns a range with a reference of its own, whose bytes need the read to have succeeded. */
    FetchedRange createView() {
      synchronized (SharedStoreReads.this) {
        referenceCount++;
      }
      return FetchedRange.of(() -> result.resultNow().getBytes(), this::release);
    }

    /** Keeps the bytes after their arrival, until they expire or newer ones exceed the limit. */
    void retainBytes() {
      synchronized (SharedStoreReads.this) {
        if (isRetained) {
          return;
        }
        isRetained = true;
        referenceCount++;
      }
      var _ =
          result.whenComplete((_, failure) -> {
            if (failure != null) {
              release();
              return;
            }
            synchronized (SharedStoreReads.this) {
              expiryTick = tick + RETENTION_TICKS;
              retainedReads.add(this);
              retainedBytes += request.getLength();
            }
            releaseExpiredReads();
          });
    }

    void release() {
      synchronized (SharedStoreReads.this) {
        if (--referenceCount > 0) {
          return;
        }
        readsByVersion.computeIfPresent(
            request.version(),
            (_, reads) -> {
              reads.remove(key);
              return reads.isEmpty() ? null : reads;
            });
      }
      RangeFutures.discardResult(result);
    }

    /** A request does not wait for a read that the store's queue would start after its own. */
    private boolean isUsableFor(RangeRequest other) {
      return result.isDone()
          ? !result.isCompletedExceptionally()
          : request.expectedHits() >= other.priority().getDefaultHits();
    }
  }

  SharedStoreReads(PageSource store, long maxRetainedBytes) {
    this.store = store;
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Lists a new read, which the caller must start. */
  synchronized Read addRead(RangeRequest request) {
    var read = new Read(request);
    readsByVersion.computeIfAbsent(request.version(), _ -> new TreeMap<>()).put(read.key, read);
    return read;
  }

  /** As {@link #addRead}, but returns null if a usable read overlaps {@code request}. */
  synchronized @Nullable Read addReadIfDisjoint(RangeRequest request) {
    for (Read read : listNearbyReads(request)) {
      if (countSharedBytes(read.request, request) > 0 && read.isUsableFor(request)) {
        return null;
      }
    }
    return addRead(request);
  }

  /** Returns a usable read that covers {@code part}, preferably a complete one, or null. */
  synchronized @Nullable Read acquireRead(RangeRequest part) {
    Read found = null;
    for (Read read : listNearbyReads(part)) {
      if (countSharedBytes(read.request, part) == part.getLength()
          && read.isUsableFor(part)
          && (found == null || read.result.isDone())) {
        found = read;
      }
    }
    if (found != null) {
      found.referenceCount++;
    }
    return found;
  }

  void advanceTick() {
    synchronized (this) {
      tick++;
    }
    releaseExpiredReads();
  }

  private void releaseExpiredReads() {
    for (Read read; (read = pollExpiredRead()) != null; ) {
      read.release();
    }
  }

  private synchronized @Nullable Read pollExpiredRead() {
    Read oldest = retainedReads.peek();
    if (oldest == null || (retainedBytes <= maxRetainedBytes && oldest.expiryTick > tick)) {
      return null;
    }
    retainedBytes -= oldest.request.getLength();
    return retainedReads.remove();
  }

  /** Returns the reads whose offsets allow them to overlap {@code request}. */
  private Collection<Read> listNearbyReads(RangeRequest request) {
    long offset = request.getOffset();
    return readsByVersion
        .getOrDefault(request.version(), Collections.emptyNavigableMap())
        .subMap(
            getFirstKey(Math.max(0, offset - RangeFetcher.MAX_LENGTH)),
            getFirstKey(offset + request.getLength()))
        .values();
  }

  private static long getFirstKey(long offset) {
    return offset << Integer.SIZE;
  }

  private static int countSharedBytes(RangeRequest first, RangeRequest second) {
    return Math.min(first.getOffset() + first.getLength(), second.getOffset() + second.getLength())
        - Math.max(first.getOffset(), second.getOffset());
  }
}
