package io.roost.bench.driver;

import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.store.StoreLocation;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the content that the oracle expects under the version number that a load gets.
 * Thread-safe, but concurrent loads of one segment conflict.
 */
public interface SegmentWriter extends AutoCloseable {
  /**
   * Returns the new version once it is acknowledged.
   *
   * @param prefersUpdate whether to send only the changed ids, if all are added or all removed
   * @param afterLastByte runs when the input has been consumed
   */
  long publishNextVersion(SyntheticSegment segment, boolean prefersUpdate, Runnable afterLastByte);

  default long publishNextVersion(SyntheticSegment segment) {
    return publishNextVersion(segment, false, () -> {});
  }

  @Override
  void close();

  /** Publishes through {@code writers}, or straight to {@code store} if there are none. */
  static SegmentWriter open(StoreLocation store, List<URI> writers, @Nullable String token) {
    return writers.isEmpty()
        ? new LibrarySegmentWriter(store)
        : new HttpSegmentWriter(writers, token);
  }
}
