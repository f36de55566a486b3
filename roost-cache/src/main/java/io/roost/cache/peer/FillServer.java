package io.roost.cache.peer;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.SharedStoreReads.Read;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies bytes from this reader's cache and from its store reads, which all callers share. It
 * never asks a peer, so requests cannot form a cycle, whatever the readers' assignments are.
 * Thread-safe; no method blocks on I/O.
 *
 * <p>A request is untrusted, and may name a version that this reader has not polled. Its bytes are
 * read and retained under its own descriptor, and reach the cache only once that is confirmed.
 */
public final class FillServer {
  /** The most pages in one request. */
  public static final int MAX_PAGE_COUNT = 128;

  final SharedStoreReads reads;
  private final PageSource store;
  private final LocalCache cache;
  private final Executor worker;

  /**
   * Creates a server.
   *
   * @param maxRetainedBytes limits the buffers of completed store reads that are kept for callers
   * @param worker encodes and decodes pages, on a thread that is no event loop
   */
  public FillServer(PageSource store, long maxRetainedBytes, LocalCache cache, Executor worker) {
    this.reads = new SharedStoreReads(store, maxRetainedBytes);
    this.store = store;
    this.cache = cache;
    this.worker = worker;
  }

  /**
   * Completes when {@link #copyPrefix} is worth calling, or fails like the first page's store read.
   * Call it on the worker, so that two callers cannot both start a read of one page.
   *
   * @param mayLoad whether to read all that is neither cached nor in flight from the store
   */
  public CompletableFuture<Void> prepareBytes(RangeRequest request, boolean mayLoad) {
    return prepareBytes(request, mayLoad, /* isForPeer= */ true);
  }

  private CompletableFuture<Void> prepareBytes(
      RangeRequest request, boolean mayLoad, boolean isForPeer) {
    CompletableFuture<?> firstRead = CompletableFuture.allOf();
    List<? extends RangeRequest> parts = splitRequest(request);
    var missingParts = new BitSet();
    for (int i = 0; i < parts.size(); i++) {
      // The cache admits a page before its read is released, so the reads are searched first.
      Read read = reads.acquireRead(parts.get(i));
      if (read != null) {
        read.retainBytes();
        read.release();
        firstRead = i == 0 ? read.result : firstRead;
      } else if (mayLoad && !isCached(parts.get(i)) && !store.isOnDisk(parts.get(i))) {
        missingParts.set(i);
      }
    }
    for (int start = missingParts.nextSetBit(0), end;
        start >= 0;
        start = missingParts.nextSetBit(end)) {
      end = missingParts.nextClearBit(start);
      Read read =
          reads.addRead(request instanceof PageRequest pages ? pages.slice(start, end) : request);
      read.retainBytes();
      read.start();
      var _ = (isForPeer ? cacheBytes(read) : read.result).whenComplete((_, _) -> read.release());
      firstRead = start == 0 ? read.result : firstRead;
    }
    return CompletableFuture.allOf(firstRead);
  }

  /**
   * Runs {@code copy}, during which {@link #copyPrefix} also finds the request's bytes if they are
   * on disk. Call it on the worker, where {@code copy} runs too.
   */
  public <T> CompletableFuture<T> runWithDiskBytes(RangeRequest request, Supplier<T> copy) {
    if (!store.isOnDisk(request) || isCached(request)) {
      return CompletableFuture.completedFuture(copy.get());
    }
    Read shared = reads.acquireRead(request);
    Read read = shared != null ? shared : reads.addRead(request);
    if (shared == null) {
      read.start();
    }
    return read.result
        .handleAsync((_, _) -> copy.get(), worker)
        .whenComplete((_, _) -> read.release());
  }

  /**
   * Writes the longest available prefix of {@code request}, and returns its length. Call it on the
   * worker.
   *
   * @throws RuntimeException if the request's entries do not describe the bytes
   */
  public int copyPrefix(RangeRequest request, MemorySegment destination) {
    int length = 0;
    for (RangeRequest part : splitRequest(request)) {
      MemorySegment bytes = destination.asSlice(length, part.getLength());
      if (!copyFromRead(part, bytes) && !copyFromCache(part, bytes)) {
        break;
      }
      // A length above the page's own would otherwise expose the buffer's earlier content.
      part.verifyBytes(bytes);
      length += part.getLength();
    }
    return length;
  }

  /** Releases expired buffers. Call it every 100 ms. */
  public void runMaintenance() {
    reads.advanceTick();
  }

  /** Serves this reader itself, as {@link PeerTransport#readPrefix} would. */
  CompletableFuture<Integer> readPrefix(
      RangeRequest request, boolean mayLoad, MemorySegment destination) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> prepareBytes(request, mayLoad, /* isForPeer= */ false), worker)
        .thenComposeAsync(
            _ -> runWithDiskBytes(request, () -> copyPrefix(request, destination)), worker);
  }

  /** Offers a peer's read to the disk, and to memory unless the disk suffices. */
  private CompletableFuture<Void> cacheBytes(Read read) {
    RangeRequest request = read.request;
    LocalDisk disk = store.getDisk();
    CompletableFuture<Void> written =
        read.result.thenRun(() -> disk.writeThrough(request, read.createView()).close());
    boolean isWholeObject = request instanceof DirectoryRequest whole && whole.includesPages();
    if (request.priority() == Priority.SCAN || (isWholeObject && !disk.equals(LocalDisk.NONE))) {
      return written;
    }
    return written
        .thenCombine(cache.confirmVersion(request.version()), (_, isConfirmed) -> isConfirmed)
        .thenCompose(isConfirmed ->
            isConfirmed
                ? cache.offerBytes(request, read.getBytes(request))
                : CompletableFuture.allOf());
  }

  private boolean copyFromRead(RangeRequest part, MemorySegment destination) {
    Read read = reads.acquireRead(part);
    if (read == null) {
      return false;
    }
    try {
      boolean isComplete = read.result.state() == Future.State.SUCCESS;
      if (isComplete) {
        destination.copyFrom(read.getBytes(part));
      }
      return isComplete;
    } finally {
      read.release();
    }
  }

  /** The disk's fill asks for pages that memory already has. */
  boolean isCached(RangeRequest part) {
    List<PageEntry> pages = findPages(part);
    return pages != null
        && pages.stream().allMatch(page -> cache.hasPage(part.version(), page.firstKey()));
  }

  private boolean copyFromCache(RangeRequest part, MemorySegment destination) {
    if (part instanceof DirectoryRequest) {
      PageDirectory directory = cache.findDirectory(part.version());
      if (directory == null) {
        return false;
      }
      directory.writeMetadata(part.getOffset(), destination);
    }
    List<PageEntry> pages = findPages(part);
    return pages != null
        && pages.stream()
            .allMatch(page ->
                cache.copyPage(
                    part.version(),
                    page.firstKey(),
                    destination.asSlice((long) page.offset() - part.getOffset())));
  }

  /**
   * Returns the pages within {@code part}, or null if that needs a directory that is not cached.
   */
  private @Nullable List<PageEntry> findPages(RangeRequest part) {
    if (part instanceof PageRequest request) {
      return request.pages();
    }
    PageDirectory directory = cache.findDirectory(part.version());
    return directory == null
        ? null
        : PageEntry.listEntries(directory, 0, part.getOffset() == 0 ? directory.getPageCount() : 0);
  }

  /** Returns the smallest verifiable parts. */
  private static List<? extends RangeRequest> splitRequest(RangeRequest request) {
    return request instanceof PageRequest pages
        ? IntStream.range(0, pages.pages().size()).mapToObj(i -> pages.slice(i, i + 1)).toList()
        : List.of(request);
  }
}
