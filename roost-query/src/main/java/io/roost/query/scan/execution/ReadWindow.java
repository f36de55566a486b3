package io.roost.query.scan.execution;

import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.QueueRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Starts the store reads of one pass in key order, as far ahead as memory allows.
 *
 * <p>Invariant: the window always holds a reservation for the largest read of every operand. The
 * reads that a key needs are at most one per operand, and they start before any later read, so the
 * pass can always advance without more memory. Read-ahead uses only memory that no scan waits for,
 * up to an equal share for each running scan.
 *
 * <p>A pass without a read-ahead limit also sends the GETs that follow the window, so that their
 * wait for the first byte takes no memory.
 */
final class ReadWindow implements AutoCloseable {
  /** How far a pass reads ahead. */
  enum ReadAhead {
    /** In proportion to the bytes already consumed, for a consumer that may be slow. */
    GRADUAL,
    /** As far as the window allows. */
    WINDOW,
    /** Also sends the GETs that follow the window, for a pass that will use all its reads. */
    UNLIMITED
  }

  /** Limits read-ahead when reads are small, so that one scan cannot fill the fetcher's queue. */
  private static final int MAX_READ_AHEAD_COUNT = 96;

  private static final int GRADUAL_GROWTH_FACTOR = 3;

  private final ScanExecutor executor;
  private final List<PageRead> reads = new ArrayList<>();
  private final Reservation reservation;
  private final int minimumBytes;
  private final ReadAhead readAhead;
  private long consumedBytes;
  private int heldBytes;
  private int dueCount;
  private int bufferedCount;
  private int startedCount;

  /** Waits for the minimum reservation. */
  ReadWindow(ScanExecutor executor, List<List<PageRead>> readsByOperand, ReadAhead readAhead)
      throws InterruptedException {
    this.executor = executor;
    this.readAhead = readAhead;
    int requiredBytes = 0;
    for (List<PageRead> operandReads : readsByOperand) {
      reads.addAll(operandReads);
      requiredBytes += operandReads.stream().mapToInt(PageRead::getBufferBytes).max().orElse(0);
    }
    reads.sort(Comparator.comparingInt(read -> read.firstKey));
    minimumBytes = requiredBytes;
    reservation =
        reads.isEmpty()
            ? executor.windows.getBudget().reserveBytes(this, 0)
            : executor.windows.awaitAdmission(
                this, new QueueRequest(minimumBytes, minimumBytes, QueueRequest.UNLIMITED_DELAY));
  }

  /** Starts the reads that {@code key} needs. All reads that end before it must be released. */
  void startReads(int key) {
    while (dueCount < reads.size() && reads.get(dueCount).firstKey <= key) {
      dueCount++;
    }
    long shareBytes = executor.getWindowShareBytes();
    if (readAhead == ReadAhead.GRADUAL) {
      shareBytes = Math.min(shareBytes, minimumBytes + GRADUAL_GROWTH_FACTOR * consumedBytes);
    }
    int endIndex = Math.min(reads.size(), dueCount + MAX_READ_AHEAD_COUNT);
    while (bufferedCount < endIndex) {
      PageRead read = reads.get(bufferedCount);
      if (read.isReleased()) {
        bufferedCount++;
        continue;
      }
      int newHeldBytes = heldBytes + read.getBufferBytes();
      if (newHeldBytes > minimumBytes
          && (newHeldBytes > shareBytes
              || executor.windows.getWaiterCount() > 0
              || !reservation.tryResize(newHeldBytes))) {
        break;
      }
      heldBytes = newHeldBytes;
      bufferedCount++;
      read.requestBuffer(executor.fetcher);
    }
    startedCount = Math.max(startedCount, bufferedCount);
    while (readAhead == ReadAhead.UNLIMITED && startedCount < endIndex) {
      PageRead read = reads.get(startedCount++);
      if (!read.isReleased()) {
        read.startDeferredFetch(executor.fetcher);
      }
    }
  }

  /** Ends {@code read}. If the pass skipped it before it started, it never starts. */
  void releaseRead(PageRead read) {
    if (read.hasRequestedBuffer()) {
      heldBytes -= read.getBufferBytes();
      consumedBytes += read.getBufferBytes();
    }
    read.releaseBuffer();
    reservation.tryResize(Math.max(heldBytes, minimumBytes));
  }

  @Override
  public void close() {
    // Last first, so that a released buffer or connection does not start a later read.
    reads.reversed().forEach(PageRead::releaseBuffer);
    reservation.close();
  }
}
