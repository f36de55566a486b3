package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;

/**
 * The limits of the fetches of one priority.
 *
 * @param maxActiveCount bounds those that are waiting, in flight or in backoff
 * @param startTimeout how long a fetch may wait for its first request
 * @param totalTimeout how long a fetch may take in all
 * @param refusal the error of every refused fetch, so that a refusal formats no message
 */
record FetchLimits(
    int maxActiveCount, Duration startTimeout, Duration totalTimeout, RoostException refusal) {
  private static final FetchLimits CHECK = new FetchLimits(2048, 1, 3);
  private static final FetchLimits BATCH = new FetchLimits(4096, 3, 3);
  private static final FetchLimits PREFETCH = new FetchLimits(1024, 3, 5);
  private static final FetchLimits SCAN = new FetchLimits(2048, 10, 12);

  private FetchLimits(int maxActiveCount, int startSeconds, int totalSeconds) {
    this(
        maxActiveCount,
        Duration.ofSeconds(startSeconds),
        Duration.ofSeconds(totalSeconds),
        new RoostException(
            ErrorCode.OVERLOADED,
            "a store read cannot start within %d s, or %d are already pending"
                .formatted(startSeconds, maxActiveCount)));
  }

  static FetchLimits of(Priority priority) {
    return switch (priority) {
      case CHECK -> CHECK;
      case BATCH -> BATCH;
      case PREFETCH -> PREFETCH;
      case SCAN -> SCAN;
    };
  }
}
