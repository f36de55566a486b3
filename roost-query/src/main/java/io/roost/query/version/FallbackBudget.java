package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.TimeSource;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.function.Supplier;

/**
 * Limits the pointer reads that replace a stale catalog. Thread-safe.
 *
 * <p>These reads compete with the work that makes them unnecessary: with this reader's snapshot
 * load for CPU time, and with all snapshot loads and a rebuild for the store's request rate. So the
 * budget is small during a load, and halves when the store throttles. A read beyond it is refused
 * and not queued, which gives the next token to a segment in proportion to its request rate.
 */
final class FallbackBudget {
  private static final double MAX_READS_PER_SECOND = 200;
  private static final double LOADING_READS_PER_SECOND = 10;
  private static final double MIN_READS_PER_SECOND = 1;
  private static final double RATE_INCREASE_PER_SECOND = 5;

  /** Reads that were sent before a decrease are throttled for about this long after it. */
  private static final long DECREASE_INTERVAL_MILLIS = 200;

  private final TimeSource time;

  // Guarded by the monitor.
  private double readsPerSecond = MAX_READS_PER_SECOND;
  private double tokenCount = Double.MAX_VALUE;
  private Timestamp refilledAt;
  private Timestamp decreasedAt = Timestamp.NEVER;

  FallbackBudget(TimeSource time) {
    this.time = time;
    this.refilledAt = Timestamp.read(time);
  }

  /** Takes the token for one pointer read, or throws {@code overloaded}. */
  synchronized void acquireToken(CatalogPoller.Phase phase) {
    if (phase == CatalogPoller.Phase.STARTING) {
      throw new RoostException(
          ErrorCode.OVERLOADED, "the reader is loading its first catalog snapshot");
    }
    refillTokens(
        phase == CatalogPoller.Phase.LOADING ? LOADING_READS_PER_SECOND : MAX_READS_PER_SECOND);
    if (tokenCount < 1) {
      throw new RoostException(
          ErrorCode.OVERLOADED,
          "the catalog is stale, and the budget for pointer reads is used up");
    }
    tokenCount--;
  }

  /** Returns a view of {@code store} whose throttled requests lower this budget. */
  ObjectStore observeStore(ObjectStore store) {
    return new InterceptingObjectStore(store) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        try {
          return request.get();
        } catch (StoreException failure) {
          recordFailure(failure);
          throw failure;
        }
      }
    };
  }

  private synchronized void recordFailure(StoreException failure) {
    if (failure.getKind() == StoreException.Kind.THROTTLED
        && !decreasedAt.isYoungerThan(DECREASE_INTERVAL_MILLIS, Timestamp.read(time))) {
      refillTokens(MAX_READS_PER_SECOND);
      readsPerSecond = Math.max(MIN_READS_PER_SECOND, readsPerSecond / 2);
      decreasedAt = refilledAt;
    }
  }

  /** The bucket holds the reads of one freshness period, so every segment can expire at once. */
  private void refillTokens(double maxReadsPerSecond) {
    Timestamp now = Timestamp.read(time);
    double elapsedSeconds = (now.nanos() - refilledAt.nanos()) / 1e9;
    refilledAt = now;
    readsPerSecond =
        Math.min(MAX_READS_PER_SECOND, readsPerSecond + elapsedSeconds * RATE_INCREASE_PER_SECOND);
    double rate = Math.min(readsPerSecond, maxReadsPerSecond);
    tokenCount =
        Math.min(tokenCount + elapsedSeconds * rate, rate * CatalogState.FRESHNESS_MILLIS / 1000);
  }
}
