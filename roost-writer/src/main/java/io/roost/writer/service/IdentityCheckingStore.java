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
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ties a writer's store id to the pointers that it reads and writes, because its endpoint may start
 * to lead to another store at any time. Blocking and thread-safe.
 *
 * <p>A pointer is replaced, and a request is answered, only after the id has been confirmed since
 * the last response for that pointer. The confirmation of a write runs beside its announcement.
 *
 * <p>A read needs no confirmation of its own if it returns what this writer has just written, or
 * has just read with the same modification time, because no copy of the keys can have that.
 * Otherwise the reads of a stream of updates would make every swap and response wait for one.
 */
final class IdentityCheckingStore extends InterceptingObjectStore {
  private static final int MAX_POSITION_COUNT = 4096;

  /** After longer, a known pointer may be in a new copy or snapshot of the store. */
  private static final long MAX_KNOWN_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier nanoClock;
  private final StoreIdentity identity;
  private final StoreConfirmer confirmer;
  private final Map<String, Long> positionsByKey = new ConcurrentHashMap<>();

  /** A write is known by its ETag, and a read by its ETag and modification time. */
  private final Map<String, Long> markNanosByResponse = new ConcurrentHashMap<>();

  IdentityCheckingStore(ObjectStore store, StoreIdentity identity, LongSupplier nanoClock) {
    super(store);
    this.nanoClock = nanoClock;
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
      if (response instanceof Optional<?> read
          && read.orElse(null) instanceof StoredObject pointer) {
        markRead(key, pointer);
      } else {
        var _ = markResponse(key);
      }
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
    rememberResponse((String) response);
    return response;
  }

  private void markRead(String key, StoredObject pointer) {
    String response = pointer.etag() + pointer.lastModified();
    if (!isKnownResponse(pointer.etag()) && !isKnownResponse(response)) {
      var _ = markResponse(key);
      rememberResponse(response);
    }
  }

  /** Must follow {@link #markResponse}, whose position then stands for the equal responses. */
  private void rememberResponse(String response) {
    if (markNanosByResponse.size() >= MAX_POSITION_COUNT) {
      markNanosByResponse.clear();
    }
    markNanosByResponse.put(response, nanoClock.getAsLong());
  }

  private boolean isKnownResponse(String response) {
    Long markNanos = markNanosByResponse.get(response);
    return markNanos != null && nanoClock.getAsLong() - markNanos < MAX_KNOWN_AGE_NANOS;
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
