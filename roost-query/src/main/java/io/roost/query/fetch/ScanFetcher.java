package io.roost.query.fetch;

import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
        request::verifyBytes);
  }

  /** Returns a fetcher that asks {@code tier} for whole pages before it asks this one. */
  default ScanFetcher withTier(Tier tier) {
    ScanFetcher next = this;
    return new ScanFetcher() {
      @Override
      public CompletableFuture<FetchedRange> fetchDeferred(
          String objectKey,
          long offset,
          int length,
          CompletableFuture<?> bufferRequest,
          Consumer<MemorySegment> verifier) {
        return next.fetchDeferred(objectKey, offset, length, bufferRequest, verifier);
      }

      @Override
      public CompletableFuture<FetchedRange> fetchPages(
          PageRequest request, CompletableFuture<?> bufferRequest) {
        return tier.readPages(
            request, bufferRequest, () -> next.fetchPages(request, bufferRequest));
      }
    };
  }

  /** A source of pages that calls {@code fallback} for those that it lacks. */
  interface Tier {
    CompletableFuture<FetchedRange> readPages(
        PageRequest request,
        CompletableFuture<?> bufferRequest,
        Supplier<CompletableFuture<FetchedRange>> fallback);
  }
}
