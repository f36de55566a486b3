package io.roost.storage;

import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an operation on many segments one retry timeout for an outage. Thread-safe.
 *
 * <p>The circuit opens when a key has failed for the retry timeout and the store fails a probe too.
 * Every later request then fails at once. Unreadable keys in a store that answers the probe leave
 * it closed, so that the operation continues with other segments. They use up the retry timeout
 * too: later keys get only a few quick attempts.
 *
 * <p>A top-level directory, which may be on a shard of its own, has such a circuit too. It opens
 * only if no key in it has answered for the retry timeout, and reads of unused keys in it fail as
 * well.
 */
public final class CircuitBreakerStore extends InterceptingObjectStore {
  private static final int MAX_QUICK_ATTEMPT_COUNT = 4;
  private static final Duration QUICK_RETRY_TIMEOUT = Duration.ofSeconds(1);

  /** The keys of one directory may be spread over several shards. */
  private static final int DIRECTORY_PROBE_COUNT = 3;

  /** Consecutive transient failures of one key, and the start of their first request. */
  private record FailureSeries(long startNanos, int failureCount) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;

  private final Map<String, FailureSeries> failuresByKey = new ConcurrentHashMap<>();
  private final Map<String, Long> responseNanosByDirectory = new ConcurrentHashMap<>();
  private final Map<String, StoreException> outagesByDirectory = new ConcurrentHashMap<>();
  private volatile long lastResponseNanos;
  private volatile boolean isRetryTimeoutSpent;
  private volatile @Nullable StoreException outage;

  public CircuitBreakerStore(ObjectStore store, StorageEnvironment environment) {
    super(store);
    this.store = store;
    this.environment = environment;
  }

  /** Runs the only operation that uses this store now, and then closes the circuit. */
  public <T> T runOperation(Supplier<T> operation) {
    return runOperation(operation, _ -> false);
  }

  /** As above, but returns a result that satisfies {@code hasFindings} even after an outage. */
  public <T> T runOperation(Supplier<T> operation, Predicate<T> hasFindings) {
    try {
      T result = operation.get();
      if (outage != null && !hasFindings.test(result)) {
        checkCircuit(outage);
      }
      return result;
    } finally {
      failuresByKey.clear();
      responseNanosByDirectory.clear();
      outagesByDirectory.clear();
      isRetryTimeoutSpent = false;
      outage = null;
    }
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    checkCircuit(outage);
    checkCircuit(outagesByDirectory.get(getDirectory(key)));
    long startNanos = environment.time().nanoTime();
    try {
      T result = request.get();
      recordResponse(key);
      return result;
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        recordResponse(key);
      } else {
        recordFailure(key, startNanos, failure);
      }
      throw failure;
    }
  }

  private void recordResponse(String key) {
    failuresByKey.remove(key);
    lastResponseNanos = environment.time().nanoTime();
    responseNanosByDirectory.put(getDirectory(key), lastResponseNanos);
  }

  private void recordFailure(String key, long startNanos, StoreException failure) {
    FailureSeries series =
        failuresByKey.merge(
            key,
            new FailureSeries(startNanos, 1),
            (earlier, _) -> new FailureSeries(earlier.startNanos, earlier.failureCount + 1));
    Duration timeout = environment.retryTimeout();
    if (hasElapsed(series.startNanos, timeout)
        || (isRetryTimeoutSpent && hasElapsed(lastResponseNanos, timeout))) {
      isRetryTimeoutSpent = true;
      if (isUnavailable(HeadGuard.KEY)) {
        outage = failure.markRetriesExhausted();
      } else if (isDirectoryUnavailable(getDirectory(key))) {
        outagesByDirectory.put(getDirectory(key), failure.markRetriesExhausted());
      }
    }
    if (isRetryTimeoutSpent
        && (series.failureCount >= MAX_QUICK_ATTEMPT_COUNT
            || (series.failureCount > 1 && hasElapsed(series.startNanos, QUICK_RETRY_TIMEOUT)))) {
      failure.markRetriesExhausted();
    }
  }

  private static void checkCircuit(@Nullable StoreException failure) {
    if (failure != null) {
      throw new StoreException(failure.getKind(), failure.getMessage(), failure)
          .markRetriesExhausted();
    }
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return environment.time().nanoTime() - startNanos >= duration.toNanos();
  }

  private static String getDirectory(String key) {
    return key.substring(0, key.indexOf('/') + 1);
  }

  private boolean isDirectoryUnavailable(String directory) {
    Long responseNanos = responseNanosByDirectory.get(directory);
    return !directory.isEmpty()
        && (responseNanos == null || hasElapsed(responseNanos, environment.retryTimeout()))
        && IntStream.range(0, DIRECTORY_PROBE_COUNT)
            .allMatch(index -> isUnavailable(directory + "_probe-" + index));
  }

  private boolean isUnavailable(String key) {
    try {
      var _ = store.get(key);
      recordResponse(key);
      return false;
    } catch (StoreException failure) {
      return failure.isTransient();
    }
  }
}
