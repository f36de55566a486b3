package io.roost.storage.backup;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Keeps the requests of nested parallel loops below the size of a store's connection pool. */
final class ThrottledStore extends InterceptingObjectStore {
  private static final int MAX_REQUEST_COUNT = 256;

  private final Semaphore permits = new Semaphore(MAX_REQUEST_COUNT, true);

  ThrottledStore(ObjectStore store) {
    super(store);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    permits.acquireUninterruptibly();
    try {
      return request.get();
    } finally {
      permits.release();
    }
  }
}
