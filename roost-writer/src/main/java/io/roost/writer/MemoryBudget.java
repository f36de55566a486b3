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
 * <p>Each size class has its own share of the heap. A load that is reading holds its class's upper
 * bound, and waits when it outgrows that. Afterwards it keeps only what it needs, because the
 * store's round trips take far longer than most reads. Invariant: a load waits only for a larger
 * class than the one it holds, and the largest class never waits. So waiting cannot deadlock.
 *
 * <p>The base object and upload buffers of an update have a separate budget, so that an addition
 * never waits for a large load. It is reserved last, and its holder waits for no class.
 */
final class MemoryBudget {
  /**
   * The upper bounds of the classes in MiB. The smallest class has no share. The largest holds a
   * full base object, a full set under construction and the upload buffers.
   */
  private static final int[] CLASS_LIMITS = {2, 8, 32, 192, 1280};

  private static final int LARGEST_CLASS_INDEX = CLASS_LIMITS.length - 1;

  private static final int MAX_UPLOAD_BUFFER_BYTES = 125 << 20;

  /** The largest object and its upload buffers. */
  private static final int MAX_REWRITE_BYTES = 640 << 20;

  /**
   * A rewrite is mostly waits for the store, but too many at once starve the event loop and the
   * compiler. So each is charged at least this, which allows 32 for each core.
   */
  private static final int MIN_REWRITE_BYTES =
      MAX_REWRITE_BYTES / (32 * Runtime.getRuntime().availableProcessors());

  /** By class, in MiB. */
  private final Semaphore[] permits = new Semaphore[CLASS_LIMITS.length];

  private final Semaphore rewriteBytes = new Semaphore(MAX_REWRITE_BYTES, true);
  private final Duration timeout;

  /**
   * Creates a budget that refuses a load with {@code overloaded} after a wait of {@code timeout}.
   */
  MemoryBudget(long heapBytes, Duration timeout) {
    this.timeout = timeout;
    for (int index = 1; index < permits.length; index++) {
      long shareMebibytes = (heapBytes >> 20) / (index < LARGEST_CLASS_INDEX ? 8 : 2);
      permits[index] =
          new Semaphore(Math.clamp(shareMebibytes, CLASS_LIMITS[index], Integer.MAX_VALUE), true);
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
    private int heldMebibytes = CLASS_LIMITS[0];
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

    /**
     * A dense chunk is a bitmap: in the set, in the upload's buffer and its copy, and in the base.
     */
    @Override
    public void addChunk(long rowCount) {
      addBuffers(BYTES_PER_CHUNK + Math.min(rowCount * BYTES_PER_ROW, 4L * Chunks.BITMAP_LENGTH));
    }

    @Override
    public synchronized void addBuffers(long byteCount) {
      bufferBytes += byteCount;
      acquirePermit();
    }

    /** Returns what the load holds beyond its estimate. Call it when the input has been read. */
    synchronized void releaseSurplus() {
      if (classIndex > 0 && classIndex < LARGEST_CLASS_INDEX) {
        int surplusMebibytes = Math.max(0, heldMebibytes - estimateMebibytes());
        permits[classIndex].release(surplusMebibytes);
        heldMebibytes -= surplusMebibytes;
      }
    }

    private int estimateMebibytes() {
      long bytes =
          bufferBytes
              + Math.min(totalRowCount, Chunks.KEY_COUNT) * BYTES_PER_CHUNK
              + totalRowCount * BYTES_PER_ROW;
      return Math.clamp(Math.ceilDiv(bytes, 1 << 20), 0, CLASS_LIMITS[LARGEST_CLASS_INDEX]);
    }

    private void acquirePermit() {
      int mebibytes = estimateMebibytes();
      if (mebibytes <= heldMebibytes) {
        return;
      }
      // A load that has released its surplus must not wait for its own class.
      if (mebibytes <= CLASS_LIMITS[classIndex]
          && permits[classIndex].tryAcquire(mebibytes - heldMebibytes)) {
        heldMebibytes = mebibytes;
        return;
      }
      int requiredIndex = classIndex + 1;
      while (mebibytes > CLASS_LIMITS[requiredIndex]) {
        requiredIndex++;
      }
      Permits.acquirePermits(
          permits[requiredIndex],
          CLASS_LIMITS[requiredIndex],
          timeout,
          ((long) mebibytes << 20) + " bytes of memory");
      releaseClass();
      classIndex = requiredIndex;
      heldMebibytes = CLASS_LIMITS[requiredIndex];
    }

    @Override
    public synchronized void close() {
      releaseClass();
      rewriteBytes.release(reservedRewriteBytes);
      reservedRewriteBytes = 0;
    }

    private void releaseClass() {
      if (classIndex > 0) {
        permits[classIndex].release(heldMebibytes);
        classIndex = 0;
        heldMebibytes = CLASS_LIMITS[0];
      }
    }
  }
}
