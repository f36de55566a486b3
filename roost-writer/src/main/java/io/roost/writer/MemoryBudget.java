package io.roost.writer;

import io.roost.bitmap.Chunks;
import io.roost.writer.input.ReadListener;
import java.util.concurrent.Semaphore;

/**
 * Bounds the heap of concurrent loads, whose sizes become known only while they are read.
 *
 * <p>Each size class has a fixed number of permits, and a load waits when it outgrows its class.
 * Invariant: a load waits only for a larger class than the one it holds, and the largest class
 * never waits. So waiting cannot deadlock.
 */
final class MemoryBudget {
  /** The upper bounds of all classes but the largest. The smallest needs no permit. */
  private static final long[] CLASS_LIMITS = {2L << 20, 8L << 20, 32L << 20, 192L << 20};

  /** A full base object, a full set under construction and the upload buffers. */
  private static final long MAX_LOAD_BYTES = 1280L << 20;

  private final Semaphore[] permits = new Semaphore[CLASS_LIMITS.length + 1];

  MemoryBudget(long heapBytes) {
    for (int index = 1; index < permits.length; index++) {
      long permitCount =
          index < CLASS_LIMITS.length
              ? heapBytes / 8 / CLASS_LIMITS[index]
              : heapBytes / 2 / MAX_LOAD_BYTES;
      permits[index] = new Semaphore(Math.clamp(permitCount, 1, Integer.MAX_VALUE), true);
    }
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The estimated memory of one load. Thread-safe. */
  final class Reservation implements ReadListener, AutoCloseable {
    private static final long BYTES_PER_CHUNK = 64;
    private static final long BYTES_PER_ROW = 8;

    private long bufferBytes = 1 << 20;
    private long totalRowCount;
    private int classIndex;

    @Override
    public synchronized void addRows(long rowCount) {
      totalRowCount += rowCount;
      acquirePermit();
    }

    @Override
    public synchronized void addBuffers(long byteCount) {
      bufferBytes += byteCount;
      acquirePermit();
    }

    private void acquirePermit() {
      long bytes =
          bufferBytes
              + Math.min(totalRowCount, Chunks.KEY_COUNT) * BYTES_PER_CHUNK
              + totalRowCount * BYTES_PER_ROW;
      int requiredIndex = classIndex;
      while (requiredIndex < CLASS_LIMITS.length && bytes > CLASS_LIMITS[requiredIndex]) {
        requiredIndex++;
      }
      if (requiredIndex > classIndex) {
        permits[requiredIndex].acquireUninterruptibly();
        close();
        classIndex = requiredIndex;
      }
    }

    @Override
    public synchronized void close() {
      if (classIndex > 0) {
        permits[classIndex].release();
        classIndex = 0;
      }
    }
  }
}
