package io.roost.query.scan;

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
 */
final class ReadWindow implements AutoCloseable {
  /** Limits read-ahead when reads are small, so that one scan cannot fill the fetcher's queue. */
  private static final int MAX_READ_AHEAD_COUNT = 96;

  private final ScanExecutor executor;
  private final List<PageRead> reads = new ArrayList<>();
  private final ByteBudget.Reservation reservation;
  private final int minimumBytes;
  private final int maximumBytes;
  private int heldBytes;
  private int dueCount;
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
    while (startedCount < Math.min(reads.size(), dueCount + MAX_READ_AHEAD_COUNT)) {
      PageRead read = reads.get(startedCount);
      int newHeldBytes = heldBytes + read.getBufferBytes();
      if (newHeldBytes > minimumBytes
          && (newHeldBytes > shareBytes || !reservation.tryResize(newHeldBytes))) {
        return;
      }
      heldBytes = newHeldBytes;
      startedCount++;
      read.startFetch(executor.fetcher);
    }
  }

  void releaseRead(PageRead read) {
    read.releaseBuffer();
    heldBytes -= read.getBufferBytes();
    reservation.tryResize(Math.max(heldBytes, minimumBytes));
  }

  @Override
  public void close() {
    reads.forEach(PageRead::releaseBuffer);
    reservation.close();
  }
}
