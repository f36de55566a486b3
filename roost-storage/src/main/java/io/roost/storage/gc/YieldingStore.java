package io.roost.storage.gc;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Limits a collector's concurrent requests, so that it leaves a throttling store to the readers. A
 * throttled request halves the limit, and successes raise it by one in four round trips.
 * Thread-safe. See journal/decisions/million-segments.md.
 */
final class YieldingStore extends InterceptingObjectStore {
  static final int MIN_LIMIT = 8;
  static final int INITIAL_LIMIT = 64;
  static final int MAX_LIMIT = 256;
  private static final int ROUND_TRIPS_PER_INCREASE = 4;

  private final Semaphore permits = new Semaphore(INITIAL_LIMIT, true);

  // Guarded by this.
  private int limit = INITIAL_LIMIT;
  private int successCount;
  private long decreaseCount;

  /** The permits above {@code limit}, which their requests do not return. */
  private int excessCount;

  YieldingStore(ObjectStore store) {
    super(store);
  }

  synchronized int getLimit() {
    return limit;
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    permits.acquireUninterruptibly();
    long startDecreaseCount = getDecreaseCount();
    try {
      T result = request.get();
      recordSuccess();
      return result;
    } catch (StoreException failure) {
      if (failure.getKind() == StoreException.Kind.THROTTLED) {
        decreaseLimit(startDecreaseCount);
      }
      throw failure;
    } finally {
      releasePermit();
    }
  }

  private synchronized long getDecreaseCount() {
    return decreaseCount;
  }

  private synchronized void recordSuccess() {
    if (limit < MAX_LIMIT && ++successCount >= ROUND_TRIPS_PER_INCREASE * limit) {
      successCount = 0;
      limit++;
      releasePermit();
    }
  }

  /** A request that was sent before the last decrease says nothing about the new limit. */
  private synchronized void decreaseLimit(long startDecreaseCount) {
    if (startDecreaseCount == decreaseCount) {
      int nextLimit = Math.max(MIN_LIMIT, limit / 2);
      excessCount += limit - nextLimit;
      while (excessCount > 0 && permits.tryAcquire()) {
        excessCount--;
      }
      limit = nextLimit;
      successCount = 0;
      decreaseCount++;
    }
  }

  private synchronized void releasePermit() {
    if (excessCount > 0) {
      excessCount--;
    } else {
      permits.release();
    }
  }
}
