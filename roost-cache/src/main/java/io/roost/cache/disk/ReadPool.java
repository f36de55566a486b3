package io.roost.cache.disk;

import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * A bounded queue of disk reads, which worker threads read and verify. Thread-safe.
 *
 * <p>Invariant: nothing touches a read's destination once its future is complete. A system call
 * cannot be cancelled, so it fills the worker's own buffer, and the copy shares a lock with the
 * timeout. A disk that hangs therefore holds only the workers.
 */
final class ReadPool {
  /** After a timeout, reads skip the disk for this long instead of queueing behind it. */
  static final Duration BYPASS_DURATION = Duration.ofMillis(250);

  private static final int MAX_QUEUED_READS = 512;

  private final ExtentFiles files;
  private final LongSupplier nanoClock;
  private final Duration timeout;
  private final BlockingQueue<Read> queue = new ArrayBlockingQueue<>(MAX_QUEUED_READS);
  private final Set<Read> pendingReads = ConcurrentHashMap.newKeySet();
  private volatile long bypassEndNanos;
  private volatile boolean isClosed;

  ReadPool(ExtentFiles files, LongSupplier nanoClock, Duration timeout) {
    this.files = files;
    this.nanoClock = nanoClock;
    this.timeout = timeout;
    bypassEndNanos = nanoClock.getAsLong();
  }

  boolean isBypassed() {
    return nanoClock.getAsLong() - bypassEndNanos < 0;
  }

  /** Writes the request's verified bytes to {@code destination}, or fails. */
  CompletableFuture<Void> submitRead(
      RangeRequest request, List<Extent> extents, MemorySegment destination) {
    var read = new Read(request, extents, destination);
    pendingReads.add(read);
    if (isClosed || !queue.offer(read)) {
      read.completeRead(false);
    }
    return read.result;
  }

  /** Serves reads until the thread is interrupted. */
  void runWorker(int bufferBytes) {
    MemorySegment buffer = ExtentFiles.allocateBuffer(bufferBytes);
    try {
      while (!isClosed) {
        Read read = queue.take();
        read.completeRead(read.copyExtents(buffer) && read.verifyBytes());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void applyTimeouts() {
    long now = nanoClock.getAsLong();
    for (Read read : pendingReads) {
      if (now - read.startNanos > timeout.toNanos()) {
        bypassEndNanos = now + BYPASS_DURATION.toNanos();
        files.failures.recordFailure(
            DiskFailure.TIMEOUT, "a read took over " + timeout.toMillis() + " ms");
        read.completeRead(false);
      }
    }
  }

  void close() {
    isClosed = true;
    pendingReads.forEach(read -> read.completeRead(false));
  }

  private final class Read {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    final long startNanos = nanoClock.getAsLong();
    private final RangeRequest request;
    private final List<Extent> extents;
    private final MemorySegment destination;

    Read(RangeRequest request, List<Extent> extents, MemorySegment destination) {
      this.request = request;
      this.extents = extents;
      this.destination = destination;
    }

    void completeRead(boolean isVerified) {
      synchronized (this) {
        pendingReads.remove(this);
      }
      if (isVerified) {
        result.complete(null);
      } else {
        result.completeExceptionally(
            new RoostException(
                ErrorCode.READER_UNAVAILABLE,
                "the disk did not supply the bytes at offset " + request.getOffset()));
      }
    }

    boolean copyExtents(MemorySegment buffer) {
      int offset = request.getOffset();
      int endOffset = offset + request.getLength();
      for (Extent extent : extents) {
        try {
          while (offset < Math.min(endOffset, extent.getEndOffset()) && !result.isDone()) {
            MemorySegment bytes = files.readBytes(extent, offset, endOffset, buffer);
            copyBytes(bytes, offset - request.getOffset());
            offset += (int) bytes.byteSize();
          }
        } catch (IOException | RuntimeException failure) {
          if (!isClosed) {
            files.markDamaged(extent, DiskFailure.READ, failure);
          }
          return false;
        }
      }
      return true;
    }

    synchronized boolean verifyBytes() {
      if (!pendingReads.contains(this)) {
        return false;
      }
      try {
        request.verifyBytes(destination);
        return true;
      } catch (RuntimeException failure) {
        extents.forEach(extent -> files.markDamaged(extent, DiskFailure.CORRUPT, failure));
        return false;
      }
    }

    private synchronized void copyBytes(MemorySegment bytes, int position) {
      if (pendingReads.contains(this)) {
        destination.asSlice(position).copyFrom(bytes);
      }
    }
  }
}
