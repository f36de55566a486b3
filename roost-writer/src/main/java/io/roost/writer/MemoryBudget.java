package io.roost.writer;

import io.roost.bitmap.Chunks;
import io.roost.storage.SegmentVersion;
import io.roost.storage.publish.CommittedBase;
import io.roost.writer.input.ReadListener;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of concurrent loads, whose sizes become known only while they are read.
 *
 * <p>Each size class has a fixed number of permits, and a load waits when it outgrows its class.
 * Invariant: a load waits only for a larger class than the one it holds, and the largest class
 * never waits. So waiting cannot deadlock.
 *
 * <p>The base object and upload buffers of an update have a separate budget, so that an addition
 * never waits for a large load. It is reserved last, and its holder waits for no class.
 */
final class MemoryBudget {
  /** The upper bounds of all classes but the largest. The smallest needs no permit. */
  private static final long[] CLASS_LIMITS = {2L << 20, 8L << 20, 32L << 20, 192L << 20};

  /** A full base object, a full set under construction and the upload buffers. */
  private static final long MAX_LOAD_BYTES = 1280L << 20;

  private static final int MAX_UPLOAD_BUFFER_BYTES = 125 << 20;

  /** The largest object and its upload buffers. */
  private static final int MAX_REWRITE_BYTES = 640 << 20;

  /**
   * A rewrite is mostly waits for the store, but too many at once starve the event loop and the
   * compiler. So each is charged at least this, which allows 32 for each core.
   */
  private static final int MIN_REWRITE_BYTES =
      MAX_REWRITE_BYTES / (32 * Runtime.getRuntime().availableProcessors());

  private final Semaphore[] permits = new Semaphore[CLASS_LIMITS.length + 1];

  private final Semaphore rewriteBytes = new Semaphore(MAX_REWRITE_BYTES, true);
  private final Duration timeout;

  /**
   * Creates a budget that refuses a load with {@code overloaded} after a wait of {@code timeout}.
   */
  MemoryBudget(long heapBytes, Duration timeout) {
    this.timeout = timeout;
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
    private int reservedRewriteBytes;

    /**
     * Reserves the memory to download {@code source} and to upload a changed copy. Call it once.
     */
    void reserveRewrite(@Nullable SegmentVersion source) {
      reserveRewrite(source, Duration.ZERO);
    }

    /** As above, for a load that has used {@code waited} of its timeout. */
    synchronized void reserveRewrite(@Nullable SegmentVersion source, Duration waited) {
      int length = source == null ? 0 : source.object().length();
      int byteCount = computeRewriteBytes(length, length);
      Permits.acquirePermits(
          rewriteBytes, byteCount, timeout.minus(waited), byteCount + " bytes of memory");
      reservedRewriteBytes += byteCount;
    }

    /**
     * Gives {@code successor} the memory of this rewrite, and what else it needs to build on {@code
     * base}. Returns false, without waiting, if that is not free or another load waits for memory.
     */
    boolean tryTransferRewrite(Reservation successor, CommittedBase base) {
      int byteCount = computeRewriteBytes(base.getMemoryBytes(), base.getObjectLength());
      synchronized (this) {
        int missingBytes = byteCount - reservedRewriteBytes;
        if (rewriteBytes.hasQueuedThreads()
            || !rewriteBytes.tryAcquire(Math.max(0, missingBytes))) {
          return false;
        }
        rewriteBytes.release(Math.max(0, -missingBytes));
        reservedRewriteBytes = 0;
      }
      synchronized (successor) {
        successor.reservedRewriteBytes += byteCount;
      }
      return true;
    }

    private static int computeRewriteBytes(long objectBytes, int uploadLength) {
      return Math.clamp(
          objectBytes + Math.min(uploadLength, MAX_UPLOAD_BUFFER_BYTES),
          MIN_REWRITE_BYTES,
          MAX_REWRITE_BYTES);
    }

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
        Permits.acquirePermits(permits[requiredIndex], 1, timeout, bytes + " bytes of memory");
        releaseClass();
        classIndex = requiredIndex;
      }
    }

    @Override
    public synchronized void close() {
      releaseClass();
      rewriteBytes.release(reservedRewriteBytes);
      reservedRewriteBytes = 0;
    }

    private void releaseClass() {
      if (classIndex > 0) {
        permits[classIndex].release();
        classIndex = 0;
      }
    }
  }
}
