package io.roost.writer.service;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.StoreConfirmer;
import io.roost.storage.StoreIdentity;
import io.roost.storage.VirtualThreads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ties a writer's store id to the pointers that it reads and writes, because its endpoint may start
 * to lead to another store at any time. Blocking and thread-safe.
 *
 * <p>A pointer is replaced, and a request is answered, only after the id has been confirmed since
 * the last response for that pointer. The confirmation of a write runs beside its announcement.
 */
final class IdentityCheckingStore extends InterceptingObjectStore {
  private static final int MAX_POSITION_COUNT = 4096;

  private final StoreIdentity identity;
  private final StoreConfirmer confirmer;
  private final Map<String, Long> positionsByKey = new ConcurrentHashMap<>();

  IdentityCheckingStore(ObjectStore store, StoreIdentity identity) {
    super(store);
    this.identity = identity;
    StoreRetrier retrier = StorageEnvironment.SYSTEM.createRetrier();
    this.confirmer =
        new StoreConfirmer(
            () -> retrier.run(() -> identity.refreshIfChanged(store)), VirtualThreads::startThread);
  }

  /** Throws unless the responses for {@code segment}'s pointer came from store {@code storeId}. */
  void checkSegment(String segment, @Nullable String storeId) {
    confirmKey(Pointer.getKey(segment));
    identity.checkCurrentId(storeId);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    if (operation == Operation.LIST || !key.startsWith(Pointer.PREFIX)) {
      return request.get();
    }
    if (operation != Operation.PUT) {
      T response = request.get();
      var _ = markResponse(key);
      return response;
    }
    String storeId = identity.selectId(null);
    confirmKey(key);
    if (!identity.isCurrentId(storeId)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "The endpoint no longer leads to store " + storeId);
    }
    T response = request.get();
    var _ = confirmer.confirmPosition(markResponse(key));
    return response;
  }

  private long markResponse(String key) {
    if (positionsByKey.size() >= MAX_POSITION_COUNT) {
      positionsByKey.clear();
    }
    return positionsByKey.merge(key, confirmer.markPosition(), Math::max);
  }

  private void confirmKey(String key) {
    Long position = positionsByKey.get(key);
    StorageEnvironment.joinFuture(
        confirmer.confirmPosition(position == null ? confirmer.markPosition() : position));
  }
}
