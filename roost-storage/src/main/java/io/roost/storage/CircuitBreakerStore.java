package io.roost.storage;

import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives an operation on many segments one retry timeout for an outage. Thread-safe.
 *
 * <p>The circuit opens when a key has failed for the retry timeout and the store fails a probe too.
 * Every later request then fails at once. Unreadable keys in a store that answers the probe leave
 * it closed, so that the operation continues with other segments.
 */
public final class CircuitBreakerStore extends InterceptingObjectStore {
  private final ObjectStore store;
  private final StorageEnvironment environment;

  /** By key, the start of the first request in its current series of transient failures. */
  private final Map<String, Long> failureStartNanos = new ConcurrentHashMap<>();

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
        checkCircuit();
      }
      return result;
    } finally {
      failureStartNanos.clear();
      outage = null;
    }
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    checkCircuit();
    long startNanos = environment.time().nanoTime();
    try {
      T result = request.get();
      failureStartNanos.remove(key);
      return result;
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        failureStartNanos.remove(key);
      } else if (hasTimedOut(failureStartNanos.computeIfAbsent(key, _ -> startNanos))
          && isOutage()) {
        outage = failure.markRetriesExhausted();
      }
      throw failure;
    }
  }

  private void checkCircuit() {
    StoreException failure = outage;
    if (failure != null) {
      throw new StoreException(failure.getKind(), failure.getMessage(), failure)
          .markRetriesExhausted();
    }
  }

  private boolean hasTimedOut(long startNanos) {
    return environment.time().nanoTime() - startNanos >= environment.retryTimeout().toNanos();
  }

  private boolean isOutage() {
    try {
      var _ = store.get(HeadGuard.KEY);
      return false;
    } catch (StoreException failure) {
      return failure.isTransient();
    }
  }
}
