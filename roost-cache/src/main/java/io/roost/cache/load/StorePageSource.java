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
  public CompletableFuture<FetchedRange> readPages(PageRequest request) {
    return fetcher.fetch(
        request.version().getObjectKey(),
        request.getOffset(),
        request.getLength(),
        request.priority(),
        request.expectedHits(),
        request::verifyPages);
  }

  @Override
  public CompletableFuture<FetchedRange> readDirectory(DirectoryRequest request) {
    return fetcher.fetch(
        request.version().getObjectKey(),
        request.getOffset(),
        request.getLength(),
        request.priority(),
        request.expectedHits(),
        request::parseDirectory);
  }
}
