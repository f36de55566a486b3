package io.roost.cache.load;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import java.util.concurrent.CompletableFuture;

/**
 * Supplies the bytes of everything that the cache loads. Thread-safe; no method blocks.
 *
 * <p>A future holds the object's bytes at the request's offset and length, and the caller closes
 * them. It fails as one of {@link RangeFetcher#fetch} does. Cancelling it drops the request.
 */
public interface PageSource {
  /** Returns verified bytes, except for the pages of a {@link DirectoryRequest}. */
  CompletableFuture<FetchedRange> readRange(RangeRequest request);

  /** Returns whether a read of {@code request} is expected to need only a local disk. */
  default boolean isOnDisk(RangeRequest request) {
    return false;
  }

  /** Returns the disk that this source reads first. */
  default LocalDisk getDisk() {
    return LocalDisk.NONE;
  }
}
