package io.roost.writer.input;

import java.util.concurrent.Semaphore;

/**
 * Limits the buffers of one kind that the parts of one read hold at a time, and reports their peak
 * to the read's listener. Thread-safe.
 */
final class BufferLimit {
  /** Close it once, after its buffers are released. */
  interface Lease extends AutoCloseable {
    @Override
    void close();
  }

  private final int capacity;
  private final Semaphore permits;
  private final ReadListener listener;
  private long leasedBytes;
  private long peakBytes;

  BufferLimit(int capacity, ReadListener listener) {
    this.capacity = capacity;
    this.permits = new Semaphore(capacity, true);
    this.listener = listener;
  }

  /**
   * Waits until {@code byteCount} more bytes fit or, if they exceed the capacity, until no lease
   * remains. The caller must hold no other lease of this limit.
   */
  Lease acquireLease(long byteCount) {
    int permitCount = Math.clamp(byteCount, 0, capacity);
    permits.acquireUninterruptibly(permitCount);
    try {
      addLeasedBytes(byteCount);
    } catch (RuntimeException | Error failure) {
      permits.release(permitCount);
      throw failure;
    }
    return () -> {
      addLeasedBytes(-byteCount);
      permits.release(permitCount);
    };
  }

  private synchronized void addLeasedBytes(long byteCount) {
    long total = leasedBytes + byteCount;
    if (total > peakBytes) {
      listener.addBuffers(total - peakBytes);
      peakBytes = total;
    }
    leasedBytes = total;
  }
}
