package io.roost.query.scan.result;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.RoaringEncoder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.query.scan.execution.LocalScan;
import io.roost.query.scan.execution.ScanExecutor;
import io.roost.query.scan.plan.ScanQuery;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Streams one result to a sink at the sink's speed.
 *
 * <p>An export is a sequence of scans. One ends early when the sink stalls or other scans wait, and
 * the next resumes at the following chunk, so a slow client holds no thread and no fetch buffer. At
 * most one write is incomplete, so it holds at most 64 KiB of the connection buffers.
 */
public final class Exporter {
  /** The encoder's buffers and the chunk cardinalities. */
  public static final int HEAP_BYTES = 384 << 10;

  /** A scan keeps its resources for this long, even if the sink stalls or other scans wait. */
  private static final long MIN_SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Continues a chunk with at most one write. Returns false if the chunk was complete. */
  private interface ChunkRemainder {
    boolean encodeNextPart() throws IOException;
  }

  private final ScanExecutor executor;
  private final ScanQuery query;
  private final IdRange range;
  private final OutputStream output;
  private Future<?> writable = CompletableFuture.allOf();
  private ChunkRemainder remainder = () -> false;
  private int nextKey;

  public Exporter(ScanExecutor executor, ScanQuery query, IdRange range, ExportSink sink) {
    this.executor = executor;
    this.query = query;
    this.range = range;
    this.nextKey = range.getFirstKey();
    this.output =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
              // This waits only outside a scan. A failed write must fail the export.
              writable.get();
            } catch (ExecutionException failure) {
              throw RoostException.from(failure);
            } catch (InterruptedException _) {
              Thread.currentThread().interrupt();
              throw new InterruptedIOException("the export was cancelled");
            }
            if (length > 0) {
              writable = sink.write(ByteBuffer.wrap(bytes, offset, length));
            }
          }
        };
  }

  public void exportText() throws InterruptedException, ExecutionException, IOException {
    var encoder = new TextEncoder(output);
    remainder = encoder::encodePendingIds;
    writeChunks(encoder);
    encoder.flushBuffer();
    writable.get();
  }

  public void exportRoaring(int[] cardinalityByKey)
      throws InterruptedException, ExecutionException, IOException {
    var encoder = new RoaringEncoder(output, cardinalityByKey);
    writeChunks(encoder);
    encoder.finish();
    writable.get();
  }

  private void writeChunks(ChunkSink encoder)
      throws InterruptedException, ExecutionException, IOException {
    while (nextKey <= range.getLastKey()) {
      writable.get();
      try {
        if (executor.runScan(
            query,
            range.getLastKey() + 1L - nextKey,
            0,
            scan -> writeRemainingChunks(scan, encoder))) {
          return;
        }
      } catch (RoostException | ExecutionException failure) {
        // A client cannot resume a stream, so an export that has begun waits for overload to end.
        RoostException error = RoostException.from(failure);
        if (error.getCode() != ErrorCode.OVERLOADED || nextKey == range.getFirstKey()) {
          throw error;
        }
        Thread.sleep(error.getRetryAfterMillis());
      }
      while (remainder.encodeNextPart()) {
        writable.get();
      }
    }
  }

  /** Returns false if the scan ended early. */
  private boolean writeRemainingChunks(LocalScan scan, ChunkSink encoder)
      throws InterruptedException, ExecutionException, IOException {
    long startNanos = System.nanoTime();
    scan.limitReadAhead();
    return scan.visitChunks(
        List.of(range.clipToKeys(nextKey, range.getLastKey())),
        chunk -> {
          chunk.writeIds(range, encoder);
          nextKey = chunk.getKey() + 1;
          while (!(System.nanoTime() - startNanos > MIN_SCAN_NANOS && executor.hasWaiters())
              && awaitWritable(scan)) {
            scan.acquireCpu();
            if (!remainder.encodeNextPart()) {
              return true;
            }
          }
          return false;
        });
  }

  private boolean awaitWritable(LocalScan scan) throws InterruptedException, ExecutionException {
    if (!writable.isDone()) {
      scan.releaseCpu();
    }
    try {
      writable.get(MIN_SCAN_NANOS, TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }
}
