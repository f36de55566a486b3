package io.roost.reader.service;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.RoostException;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms that replaced versions are still in the store. A scan could otherwise answer for a
 * collected version from its history record or from cached pages.
 */
final class RetentionProbe {
  private static final Duration RESULT_LIFETIME = Duration.ofSeconds(2);
  private static final int MAX_RESULT_COUNT = 1024;

  private final VersionResolver resolver;
  private final AsyncLoadingCache<String, Optional<RoostException>> failureByObjectKey;

  RetentionProbe(VersionResolver resolver, RangeFetcher fetcher) {
    this.resolver = resolver;
    failureByObjectKey =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_RESULT_COUNT)
            .expireAfter(
                Expiry.<String, Optional<RoostException>>writing(
                    (_, failure) -> failure.isEmpty() ? RESULT_LIFETIME : Duration.ZERO))
            .buildAsync((key, _) -> readFirstByte(fetcher, key));
  }

  /** Returns a future that fails with {@code version_expired} if a version was collected. */
  CompletableFuture<Void> checkVersions(List<SegmentVersion> versions) {
    return CompletableFuture.allOf(
        versions.stream()
            .filter(version -> !version.equals(resolver.findLatestVersion(version.segment())))
            .map(version ->
                failureByObjectKey
                    .get(version.getObjectKey())
                    .thenAccept(failure -> {
                      if (failure.isPresent()) {
                        throw failure.get();
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Optional<RoostException>> readFirstByte(
      RangeFetcher fetcher, String key) {
    return fetcher
        .fetch(key, 0, 1, RangeFetcher.Priority.BATCH, _ -> {})
        .thenAccept(RangeFetcher.FetchedRange::close)
        .handle((_, failure) -> Optional.ofNullable(failure).map(RoostException::from));
  }
}
