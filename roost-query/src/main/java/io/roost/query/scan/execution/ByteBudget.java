package io.roost.query.scan.execution;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** A number of bytes that threads reserve in arrival order. Thread-safe. */
public final class ByteBudget {
  private static final int RETRY_AFTER_MILLIS = 500;
  private static final long WAIT_TIMEOUT_MILLIS = 2000;

  private final String purpose;
  private final int capacityBytes;
  private final Semaphore freeBytes;
  private final LongAdder refusedCount = new LongAdder();

  /** Bytes that are returned by the first call of {@link #close}. */
  public final class Reservation implements AutoCloseable {
    private final AtomicInteger byteCount;

    private Reservation(int byteCount) {
      this.byteCount = new AtomicInteger(byteCount);
    }

    /** Changes the size without waiting. Growth fails if bytes are short or a thread waits. */
    boolean tryResize(int newByteCount) {
      int growth = newByteCount - byteCount.get();
      if (growth <= 0) {
        freeBytes.release(-growth);
      } else if (freeBytes.hasQueuedThreads() || !freeBytes.tryAcquire(growth)) {
        return false;
      }
      byteCount.set(newByteCount);
      return true;
    }

    @Override
    public void close() {
      freeBytes.release(byteCount.getAndSet(0));
    }
  }

  public ByteBudget(String purpose, long capacityBytes) {
    this.purpose = purpose;
    this.capacityBytes = Math.toIntExact(capacityBytes);
    this.freeBytes = new Semaphore(this.capacityBytes, true);
  }

  /** Reserves {@code byteCount} bytes, or throws {@code overloaded} at once. */
  public Reservation reserveNow(long byteCount) {
    if (!freeBytes.tryAcquire(Math.toIntExact(byteCount))) {
      throw recordRefusal(byteCount);
    }
    return new Reservation((int) byteCount);
  }

  /** Reserves {@code byteCount} bytes, or throws {@code overloaded} after a bounded wait. */
  public Reservation awaitReservation(long byteCount) throws InterruptedException {
    if (!freeBytes.tryAcquire(
        Math.toIntExact(byteCount), WAIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      throw recordRefusal(byteCount);
    }
    return new Reservation((int) byteCount);
  }

  public int getCapacityBytes() {
    return capacityBytes;
  }

  public int getReservedBytes() {
    return capacityBytes - freeBytes.availablePermits();
  }

  public int getWaiterCount() {
    return freeBytes.getQueueLength();
  }

  public long getRefusedCount() {
    return refusedCount.sum();
  }

  private RoostException recordRefusal(long byteCount) {
    refusedCount.increment();
    String message =
        "too many scans: %d bytes are needed for %s, and %d of %d are free"
            .formatted(byteCount, purpose, freeBytes.availablePermits(), capacityBytes);
    return new RoostException(ErrorCode.OVERLOADED, message, RETRY_AFTER_MILLIS, Map.of(), null);
  }
}
