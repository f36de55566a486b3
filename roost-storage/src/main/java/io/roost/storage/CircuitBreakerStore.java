package io.roost.storage;

import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives an operation on many segments one retry timeout for an outage. Thread-safe.
 *
 * <p>The circuit opens when a key has failed for the retry timeout, and either the store fails a
 * probe too or several other keys have failed as long. Every later request then fails at once. A
 * single unreadable key leaves it closed, so that the operation continues with other segments.
 */
public final class CircuitBreakerStore extends InterceptingObjectStore {
  private static final int OUTAGE_KEY_COUNT = 8;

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
    try {
      T result = operation.get();
      checkCircuit();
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
    if (failureStartNanos.values().stream().filter(this::hasTimedOut).count() >= OUTAGE_KEY_COUNT) {
      return true;
    }
    try {
      var _ = store.get(HeadGuard.KEY);
      return false;
    } catch (StoreException failure) {
      return failure.isTransient();
    }
  }
}
