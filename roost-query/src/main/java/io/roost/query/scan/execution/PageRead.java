package io.roost.query.scan.execution;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.scan.plan.ScanOperand;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One ranged store read of consecutive pages. Confined to its scan's thread. */
final class PageRead {
  /** Unneeded bytes between two needed pages are read if that saves a request. */
  private static final int MAX_GAP_BYTES = 4 * Page.MAX_LENGTH;

  /** The unit in which the fetcher allocates buffers. */
  private static final int BUFFER_ALIGNMENT = 4096;

  private final ScanOperand operand;
  private final int firstPage;
  private final int lastPage;

  /** The first and last keys at which the scan uses this read. */
  final int firstKey;

  final int lastKey;

  private @Nullable CompletableFuture<FetchedRange> fetch;
  private @Nullable CompletableFuture<Boolean> bufferRequest;
  private boolean isReleased;

  private PageRead(ScanOperand operand, int firstPage, int lastPage) {
    this.operand = operand;
    this.firstPage = firstPage;
    this.lastPage = lastPage;
    firstKey = operand.neededKeys().nextSetBit(operand.directory().getFirstKey(firstPage));
    lastKey = operand.neededKeys().previousSetBit(operand.directory().getLastKey(lastPage));
  }

  /** Covers {@code pages} with reads of at most {@code maxLength} bytes or one page. */
  static List<PageRead> mergePages(ScanOperand operand, BitSet pages, long maxLength) {
    PageDirectory directory = operand.directory();
    var reads = new ArrayList<PageRead>();
    int next = pages.nextSetBit(0);
    while (next >= 0) {
      int first = next;
      int last;
      do {
        last = next;
        next = pages.nextSetBit(last + 1);
      } while (next >= 0
          && directory.getOffset(next) - directory.getOffset(last + 1) <= MAX_GAP_BYTES
          && directory.getOffset(next + 1) - directory.getOffset(first) <= maxLength);
      reads.add(new PageRead(operand, first, last));
    }
    return reads;
  }

  /** Returns the memory that this read occupies in the fetcher's pool. */
  int getBufferBytes() {
    return Math.ceilDiv(getPageOffset(lastPage + 1), BUFFER_ALIGNMENT) * BUFFER_ALIGNMENT;
  }

  /** Returns the offset of a page from the start of this read. */
  int getPageOffset(int page) {
    return operand.directory().getOffset(page) - operand.directory().getOffset(firstPage);
  }

  /** Starts the fetch if needed, and lets it take a buffer. */
  void requestBuffer(ScanFetcher fetcher) {
    if (bufferRequest == null) {
      startFetch(fetcher, CompletableFuture.completedFuture(true));
    } else {
      bufferRequest.complete(true);
    }
  }

  /** Lets the GET be sent ahead of {@link #requestBuffer}. */
  void startDeferredFetch(ScanFetcher fetcher) {
    bufferRequest = new CompletableFuture<>();
    startFetch(fetcher, bufferRequest);
  }

  private void startFetch(ScanFetcher fetcher, CompletableFuture<?> request) {
    List<PageEntry> pages = PageEntry.listEntries(operand.directory(), firstPage, lastPage + 1);
    fetch = fetcher.fetchPages(new PageRequest(operand.version(), pages, Priority.SCAN), request);
  }

  /** Returns the verified bytes, which stay valid until {@link #releaseBuffer}. */
  MemorySegment awaitBytes(CpuLease cpu) throws InterruptedException, ExecutionException {
    return cpu.awaitResult(Objects.requireNonNull(fetch, "the read is not started")).getBytes();
  }

  /** Cancels the fetch, or returns its buffer if it has completed. Idempotent. */
  void releaseBuffer() {
    if (fetch != null && !fetch.cancel(false) && fetch.state() == Future.State.SUCCESS) {
      fetch.resultNow().close();
    }
    fetch = null;
    bufferRequest = null;
    isReleased = true;
  }

  boolean isReleased() {
    return isReleased;
  }

  /** Returns whether this read is between {@link #requestBuffer} and {@link #releaseBuffer}. */
  boolean hasRequestedBuffer() {
    return fetch != null && (bufferRequest == null || bufferRequest.isDone());
  }
}
