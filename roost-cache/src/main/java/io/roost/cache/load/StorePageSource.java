package io.roost.cache.load;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import java.util.concurrent.CompletableFuture;

/** Reads pages and directories from the object store. */
public final class StorePageSource implements PageSource {
  private final RangeFetcher fetcher;

  public StorePageSource(RangeFetcher fetcher) {
    this.fetcher = fetcher;
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    return fetcher.fetch(
        request.version().getObjectKey(),
        request.getOffset(),
        request.getLength(),
        request.priority(),
        request.expectedHits(),
        request instanceof DirectoryRequest directory
            ? directory::parseDirectory
            : request::verifyBytes);
  }
}
