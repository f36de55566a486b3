package io.roost.writer.service;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A request body that an event loop fills and a blocking thread reads.
 *
 * <p>Invariant: a read returns -1 only after the HTTP decoder has seen the body's last byte. A
 * closed connection, a framing error or a timeout is an {@link IOException}, so a truncated upload
 * never looks like a complete one. The socket is read only while the buffer is under its limit.
 */
final class RequestBody extends InputStream {
  private static final int READ_AHEAD_BYTES = 1 << 20;

  /**
   * A whole upload may take this many timeouts, so a client that sends a byte per timeout ends too.
   */
  private static final int MAX_TIMEOUT_COUNT = 120;

  private final long startNanos = System.nanoTime();
  private final Queue<ByteBuffer> buffers = new ArrayDeque<>();
  private final Runnable demand;
  private final Duration timeout;
  private long bufferedBytes;
  private boolean hasPendingDemand;
  private boolean isComplete;
  private @Nullable String failure;

  /** Creates a body that runs {@code demand} to request more bytes. */
  RequestBody(Runnable demand, Duration timeout) {
    this.demand = demand;
    this.timeout = timeout;
  }

  synchronized void appendBytes(byte[] bytes) {
    if (failure == null) {
      buffers.add(ByteBuffer.wrap(bytes));
      bufferedBytes += bytes.length;
      hasPendingDemand = false;
      notifyAll();
    }
  }

  /** Ends the body after the appended bytes, unless it has been aborted. */
  synchronized void completeUpload() {
    if (failure == null) {
      isComplete = true;
      notifyAll();
    }
  }

  /** Fails later reads and discards later bytes, unless the body is already complete. */
  synchronized void abortUpload(String reason) {
    if (!isComplete && failure == null) {
      failure = reason;
      notifyAll();
    }
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public synchronized int read(byte[] destination, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    awaitBytes();
    if (bufferedBytes == 0) {
      return -1;
    }
    while (!buffers.element().hasRemaining()) {
      buffers.remove();
    }
    int count = Math.min(length, buffers.element().remaining());
    buffers.element().get(destination, offset, count);
    bufferedBytes -= count;
    return count;
  }

  private void demandBytes() {
    if (!hasPendingDemand && bufferedBytes < READ_AHEAD_BYTES) {
      hasPendingDemand = true;
      demand.run();
    }
  }

  private void awaitBytes() throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!isComplete) {
      if (failure != null) {
        throw new IOException(failure);
      }
      demandBytes();
      if (bufferedBytes > 0) {
        return;
      }
      long remainingNanos = deadline - System.nanoTime();
      if (remainingNanos <= 0) {
        abortUpload("no bytes arrived for " + timeout.toMillis() + " ms");
      } else if (System.nanoTime() - startNanos > MAX_TIMEOUT_COUNT * timeout.toNanos()) {
        abortUpload("the upload took over " + MAX_TIMEOUT_COUNT * timeout.toMillis() + " ms");
        continue;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        abortUpload("the read was interrupted");
      }
    }
  }
}
