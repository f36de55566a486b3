package io.roost.query.fetch;

import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads byte ranges for scans, whose GETs may be sent before they have a buffer. Thread-safe. */
public interface ScanFetcher {
  /**
   * Like {@link RangeFetcher#fetch} at scan priority, except that the read takes no buffer and
   * cannot time out until {@code bufferRequest} completes. Buffers are granted in request order.
   */
  CompletableFuture<FetchedRange> fetchDeferred(
      String objectKey,
      long offset,
      int length,
      CompletableFuture<?> bufferRequest,
      Consumer<MemorySegment> verifier);

  /** Reads whole pages in that way. An implementation may take them from other readers. */
  default CompletableFuture<FetchedRange> fetchPages(
      PageRequest request, CompletableFuture<?> bufferRequest) {
    return fetchDeferred(
        request.version().getObjectKey(),
        request.getOffset(),
        request.getLength(),
        bufferRequest,
        request::verifyPages);
  }
}
