package io.roost.query.scan.execution;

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
  /** The {@code maximumBytes} of a pass that will use all its reads. */
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** Limits read-ahead when reads are small, so that one scan cannot fill the fetcher's queue. */
  private static final int MAX_READ_AHEAD_COUNT = 96;

  private final ScanExecutor executor;
  private final List<PageRead> reads = new ArrayList<>();
  private final ByteBudget.Reservation reservation;
  private final int minimumBytes;
  private final int maximumBytes;
  private int heldBytes;
  private int dueCount;
  private int bufferedCount;
  private int startedCount;

  /** Waits for the minimum reservation. {@code maximumBytes} limits only read-ahead. */
  ReadWindow(ScanExecutor executor, List<List<PageRead>> readsByOperand, int maximumBytes)
      throws InterruptedException {
    this.executor = executor;
    this.maximumBytes = maximumBytes;
    int requiredBytes = 0;
    for (List<PageRead> operandReads : readsByOperand) {
      reads.addAll(operandReads);
      requiredBytes += operandReads.stream().mapToInt(PageRead::getBufferBytes).max().orElse(0);
    }
    reads.sort(Comparator.comparingInt(read -> read.firstKey));
    minimumBytes = requiredBytes;
    ByteBudget budget = executor.windowBudget;
    reservation = reads.isEmpty() ? budget.reserveNow(0) : budget.awaitReservation(minimumBytes);
  }

  /** Starts the reads that {@code key} needs. All reads that end before it must be released. */
  void startReads(int key) {
    while (dueCount < reads.size() && reads.get(dueCount).firstKey <= key) {
      dueCount++;
    }
    int shareBytes =
        Math.min(
            maximumBytes, executor.windowBudget.getCapacityBytes() / executor.getActiveCount());
    int endIndex = Math.min(reads.size(), dueCount + MAX_READ_AHEAD_COUNT);
    while (bufferedCount < endIndex) {
      PageRead read = reads.get(bufferedCount);
      int newHeldBytes = heldBytes + read.getBufferBytes();
      if (newHeldBytes > minimumBytes
          && (newHeldBytes > shareBytes || !reservation.tryResize(newHeldBytes))) {
        break;
      }
      heldBytes = newHeldBytes;
      bufferedCount++;
      read.requestBuffer(executor.fetcher);
    }
    startedCount = Math.max(startedCount, bufferedCount);
    while (maximumBytes == UNLIMITED && startedCount < endIndex) {
      reads.get(startedCount++).startDeferredFetch(executor.fetcher);
    }
  }

  void releaseRead(PageRead read) {
    read.releaseBuffer();
    heldBytes -= read.getBufferBytes();
    reservation.tryResize(Math.max(heldBytes, minimumBytes));
  }

  @Override
  public void close() {
    // Last first, so that a released buffer or connection does not start a later read.
    reads.reversed().forEach(PageRead::releaseBuffer);
    reservation.close();
  }
}
