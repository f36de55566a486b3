package io.roost.reader.wire;

import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Cancellation;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Produces the result pages of one connection no faster than its client reads them. Its state is
 * confined to the connection's event loop.
 *
 * <p>A page takes a slot from the start of its scan until it is written. A finished page waits on
 * the heap while the connection has a backlog, and each such wait takes a slot away, so a slow
 * client holds few pages.
 */
final class PageWindow {
  /** About as many of the largest pages as a reader scans at once. */
  static final int MAX_SLOT_COUNT = 12;

  private static final int MIN_SLOT_COUNT = 2;

  /** No page is written to a connection that has this many bytes unsent. */
  static final int MAX_BACKLOG_BYTES = 512 << 10;

  /** One PAGE request. */
  final class Page {
    private final CompletableFuture<Boolean> startPermit = new CompletableFuture<>();
    private final CompletableFuture<Boolean> writePermit = new CompletableFuture<>();
    private Budget.@Nullable Reservation heap;
    private int byteCount;
    private boolean hasSlot;
    private boolean isWriting;
    private boolean hasEnded;

    /** Runs {@code scan} in a slot, and returns its result once that may be written. */
    CompletableFuture<ResultPage> runScan(Supplier<CompletableFuture<ResultPage>> scan) {
      return Cancellation.composeStages(
          Cancellation.composeStages(startPermit, _ -> scan.get()),
          result -> {
            eventLoop.execute(() -> queueResult(result.getChunks().array().length));
            return writePermit.thenApply(_ -> result);
          });
    }

    private void queueResult(int resultBytes) {
      if (hasEnded) {
        return;
      }
      byteCount = resultBytes;
      finishedPages.add(this);
      grantWrites();
      slotCount = Math.clamp(slotCount + (isWriting ? 1L : -1L), MIN_SLOT_COUNT, MAX_SLOT_COUNT);
      if (!isWriting) {
        try {
          heap = unsentPages.reserveBytes(PageWindow.this, byteCount);
        } catch (RoostException refusal) {
          finishedPages.remove(this);
          writePermit.completeExceptionally(refusal);
        }
      }
    }

    /** Call it once, when the request has ended in any way. {@link #advance} reuses the slot. */
    void end() {
      hasEnded = true;
      waitingPages.remove(this);
      finishedPages.remove(this);
      usedSlotCount -= hasSlot ? 1 : 0;
      writingBytes -= isWriting ? byteCount : 0;
      if (heap != null) {
        heap.close();
      }
    }
  }

  private final Budget unsentPages;
  private final Executor eventLoop;
  private final LongSupplier backlogBytes;
  private final SequencedSet<Page> waitingPages = new LinkedHashSet<>();
  private final SequencedSet<Page> finishedPages = new LinkedHashSet<>();
  private int slotCount = MAX_SLOT_COUNT;
  private int usedSlotCount;

  /** The pages that may be written, and that {@link #backlogBytes} does not include yet. */
  private long writingBytes;

  PageWindow(Budget unsentPages, Executor eventLoop, LongSupplier backlogBytes) {
    this.unsentPages = unsentPages;
    this.eventLoop = eventLoop;
    this.backlogBytes = backlogBytes;
  }

  Page addPage() {
    var page = new Page();
    waitingPages.add(page);
    return page;
  }

  /** Lets the next pages start and be written. Call it after each event of the connection. */
  void advance() {
    grantWrites();
    while (!waitingPages.isEmpty() && usedSlotCount < slotCount) {
      Page page = waitingPages.removeFirst();
      page.hasSlot = true;
      usedSlotCount++;
      page.startPermit.complete(true);
    }
  }

  boolean isEmpty() {
    return usedSlotCount == 0 && waitingPages.isEmpty();
  }

  private void grantWrites() {
    while (!finishedPages.isEmpty()
        && writingBytes + backlogBytes.getAsLong() < MAX_BACKLOG_BYTES) {
      Page page = finishedPages.removeFirst();
      page.isWriting = true;
      writingBytes += page.byteCount;
      page.writePermit.complete(true);
    }
  }
}
