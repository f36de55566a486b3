package io.roost.query.scan.result;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Receives an export. Calls are sequential and never come from an event loop. */
public interface ExportSink {
  /**
   * Copies {@code bytes}, at most 64 KiB, without blocking.
   *
   * @return a future that completes when the sink can take more, and fails if it is closed. The
   *     export waits for it before the next call.
   */
  CompletableFuture<Void> write(ByteBuffer bytes);
}
